// Package feed is how shards' data passes between nodes and the verbs backup, restore, export and recover.
//
// Each request goes to one node, about replicas that it holds itself. Each names the
// cluster, because another may since have taken over the node's address.
package feed

import (
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// The paths under the operator's API. Their answers, and the request to Load, are streams.
const (
	Prefix = "data/"
	// ImagePath answers with an ImageHead and the shard's snapshot.
	ImagePath = Prefix + "image"
	// Fresh in its query has the shard log the time first. So the image has all that was committed, and ends with an entry that no other history has.
	Fresh = "fresh"
	// Began in its query says how long ago the backup began. The image then lacks what was erased before that.
	Began = "began"
	// LogPath takes Cursors. It answers with a LogHead, and a message of Runs.
	LogPath = Prefix + "log"
	// LoadPath takes a summary as a message, its snapshot, and each later entry as a message.
	LoadPath = Prefix + "load"
	// RecordsPath answers with a message for each record: a line of JSON.
	RecordsPath = Prefix + "records"
	// EventsPath is RecordsPath with the records' events. Each line ends with a line break, and may take several messages.
	EventsPath = Prefix + "events"
	// ImportPath takes an api.Import. It answers with a message, which is an api.Response with the shard's mark.
	ImportPath = Prefix + "import"
	// DeskPath takes a desk.Request, and answers with a desk.Answer. Neither is a stream.
	DeskPath = Prefix + "desk"
	// RemainsPath answers with Held.
	RemainsPath = Prefix + "remains"
	// HolesPath answers with a Hole for each that the node's replica has, in order.
	HolesPath = Prefix + "holes"
	// RevivePath founds a generation from the node's own replica. Its answer is whole if that is done.
	RevivePath = Prefix + "revive"
	// Committed in its query is the last index that is not in doubt. Without it, all that the replica has not applied is.
	Committed = "committed"
	// DropAfter in its query is an index. The replica's later entries are then left out.
	DropAfter = "drop-after"
	// WasAhead in its query is the operator's word for how far the lost time was ahead of the wall clocks, in nanoseconds.
	WasAhead = "was-ahead"
	// OldEventsChoice in its query is an OldEvents.
	OldEventsChoice = "old-events"
)

// Protocol in a query is the verb's peer.Protocol. A node answers no other, except at RecordsPath, as an export is the same in all formats.
const Protocol = "protocol"

// AskWasAhead ends the refusal of a recovery or a restore that needs that word.
const AskWasAhead = "Set all clocks right, and run this again with --was-ahead: the most that they were ever fast, or 0s if they were only slow"

// Held is all of a node's replicas, as of a revision of the map.
type Held struct {
	// Run is the one that answers, and Lineage and Revision are of the map that it acts on.
	Run      cluster.RunID   `json:"run"`
	Lineage  string          `json:"lineage"`
	Revision uint64          `json:"revision"`
	Replicas []shard.Remains `json:"replicas"`
	// Terms are those that the node has witnessed, by shard. There are none before format 9.
	Terms map[uint32]shard.TermStarts `json:"terms,omitempty"`
	// EndedRuns has the nonces of the runs that the node's machine has seen end since it was booted.
	// PeerRuns has the latest run that the node has met of each disk of its peers.
	EndedRuns []uint64                         `json:"ended_runs,omitempty"`
	PeerRuns  map[cluster.DiskID]identity.Boot `json:"peer_runs,omitempty"`
	// SetAside is as in the node's report.
	SetAside *bool `json:"set_aside,omitempty"`
	// FoundingDisk is as in the map.
	FoundingDisk cluster.DiskID `json:"founding_disk,omitempty"`
	// Disk is the one that the node runs on, and Keepers and Trust are as in the map.
	Disk    cluster.DiskID    `json:"disk,omitempty"`
	Keepers cluster.Keepers   `json:"keepers,omitzero"`
	Trust   cluster.DiskTrust `json:"trust,omitzero"`
}

// A Hole is some consecutive events that a damaged replica lacks.
type Hole struct {
	Key   string `json:"key"`
	Field string `json:"field"`
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
	// InDoubt means that another copy has events at these positions, which may be those of an earlier history of that name.
	// Client and Seq are then the id of the first.
	InDoubt bool   `json:"in_doubt,omitempty"`
	Client  string `json:"client,omitempty"`
	Seq     uint64 `json:"seq,omitempty"`
}

// OldEvents is what a recovery does with the events in doubt. While it is empty, no shard that has some is revived.
type OldEvents string

// These are the operator's choices.
const (
	KeepOldEvents OldEvents = "keep"
	DropOldEvents OldEvents = "drop"
)

// AskOldEvents ends the refusal of a recovery that needs that choice.
const AskOldEvents = "an old or damaged copy has the events in doubt, but nothing shows whether their histories were deleted and begun again since. " +
	"Give --old-events keep if clients never do that, or reuse the key of a record that has expired. Otherwise give --old-events drop"

// ImageHead says which state of a shard a snapshot holds.
type ImageHead struct {
	// Format is no older than that of anything in it.
	Format     cluster.Format `json:"format"`
	Generation uint64         `json:"generation"`
	// Index is that of the last entry in it, and Time its shard time.
	Index uint64 `json:"index"`
	Time  uint64 `json:"time"`
	// Last is that entry's checksum, or 0.
	Last uint32 `json:"last,omitempty"`
	// Summary belongs to the engine.
	Summary []byte `json:"summary"`
}

// Cursor is a place in a shard's log.
type Cursor struct {
	Shard      uint32 `json:"shard"`
	Generation uint64 `json:"generation,omitempty"`
	Next       uint64 `json:"next"`
	// Follows is the checksum of the entry before, or 0. If all of a cluster's disks
	// are put back to an earlier day, its logs go on from there with other entries.
	Follows uint32 `json:"follows,omitempty"`
	// Outran is 1 more than the ms by which the shard's time had outrun the stopwatch by then. It is 0 after an image, which may have been taken in a leap.
	Outran uint64 `json:"outran,omitempty"`
}

// LogHead has a Progress for each Cursor. No entry in the answer has a later format than Format.
type LogHead struct {
	Format   cluster.Format `json:"format"`
	Progress []Progress     `json:"progress"`
}

// Progress is what a node could do for a Cursor.
type Progress struct {
	// Gone means that this replica will never supply the next entry.
	Gone bool `json:"gone,omitempty"`
	// WentBack means that this is because the shard has lost entries before the cursor, and not in a forced recovery.
	WentBack bool `json:"went_back,omitempty"`
	// Count is how many entries follow, and Time the latest shard time among them, or 0.
	Count int    `json:"count,omitempty"`
	Time  uint64 `json:"time,omitempty"`
	// Last is the last one's checksum.
	Last uint32 `json:"last,omitempty"`
	// Outran is for the cursor after them, and Leaps are those that they show.
	Outran uint64 `json:"outran,omitempty"`
	Leaps  Leaps  `json:"leaps,omitempty"`
	// More means that they are not all that the replica could give now.
	More bool `json:"more,omitempty"`
	// Current means that they include every write that was acknowledged before the request was sent.
	Current bool `json:"current,omitempty"`
}

// Run is committed entries of one shard, from a cursor on.
type Run struct {
	Cursor
	Entries []Entry
}

// Entry is a log entry. One that changes no data, such as a change of members, has neither field.
type Entry struct {
	Time uint64
	Data []byte
}

// End returns the index after the run's last entry.
func (r *Run) End() uint64 { return r.Next + uint64(len(r.Entries)) }

// Contradicts reports whether the run shows that the shard had another time than this, as of the entry at an index.
func (r *Run) Contradicts(index, time uint64) bool {
	for ; r.Next <= index && index < r.End(); index-- {
		if e := r.Entries[index-r.Next]; len(e.Data) > 0 {
			return e.Time != time
		}
	}
	return false
}

// GoesBack reports whether some entry from an index on was logged before a shard time.
func (r *Run) GoesBack(index, time uint64) bool {
	for index = max(index, r.Next); index < r.End(); index++ {
		if e := r.Entries[index-r.Next]; len(e.Data) > 0 && e.Time < time {
			return true
		}
	}
	return false
}

// Append appends the run's encoding. Runs may be joined end to end.
func (r *Run) Append(buf []byte) []byte {
	for _, n := range [...]uint64{uint64(r.Shard), r.Generation, r.Next, uint64(len(r.Entries))} {
		buf = codec.AppendUint(buf, n)
	}
	var time uint64
	for _, e := range r.Entries {
		if buf = codec.AppendBytes(buf, e.Data); len(e.Data) > 0 {
			buf, time = codec.AppendUint(buf, e.Time-time), e.Time
		}
	}
	return buf
}

// EachRun visits the runs in data. Each is good until the next.
func EachRun(data []byte, visit func(*Run) error) error {
	var run Run
	for r := codec.NewReader(data); r.More(); {
		run.Cursor = Cursor{Shard: uint32(r.Uint()), Generation: r.Uint(), Next: r.Uint()}
		run.Entries = run.Entries[:0]
		var time uint64
		for range r.Count() {
			e := Entry{Data: r.Bytes()}
			if len(e.Data) > 0 {
				time += r.Uint()
				e.Time = time
			}
			run.Entries = append(run.Entries, e)
		}
		if err := r.Err(); err != nil {
			return err
		}
		if err := visit(&run); err != nil {
			return err
		}
	}
	return nil
}
