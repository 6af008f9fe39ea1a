package shard

import (
	"bytes"
	"fmt"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// Formats 2 to 4 have summaries of oldVersion.
const oldVersion, summaryVersion = 1, 2

// privateWithLocks is stored in place of the flag Private, if Locking is set.
const privateWithLocks = 2

// Summary is a replica's applied state, less its data. It is stored with the
// data and travels with it in a snapshot.
type Summary struct {
	Shard   uint32
	Replica membership.ReplicaID
	Applied raftlog.EntryID
	Times   entry.Times
	// Highest is the highest seq ever recorded.
	Highest uint64
	// Expiring is set once any record has had a time to live.
	Expiring bool
	// Private is set once the shard has a private record, which only follow-ups and locks give it.
	Private bool
	// Locking is set once it has had a lock or has queued the end of one, which takes format 9. Private is then set too.
	Locking bool
	// Parent is the lineage that this generation was founded from, or 0 if that is not known.
	Parent uint64
	Group  membership.Group
	terms  pastTerms
	// archived is the last index of the latest page of terms, or 0. There is none before format 9.
	archived uint64
}

// Founding returns the state that a founding member of a shard starts from.
func Founding(shard uint32, group membership.Group, replica membership.ReplicaID) Summary {
	return Summary{Shard: shard, Replica: replica, Applied: raftlog.EntryID{Index: 1, Term: 1}, Group: group}
}

// Tombstone returns what stays of a removed replica. It keeps a late snapshot
// from bringing the replica back without its votes.
func Tombstone(shard uint32, replica membership.ReplicaID) Summary {
	return Summary{Shard: shard, Replica: replica}
}

// Moment places the state among the shard's notes: those in it are at or below, and all later ones above.
func (s *Summary) Moment() uint64 { return max(s.Times.Time, s.Highest) }

// IsTombstone reports whether the summary is of a removed replica.
func (s *Summary) IsTombstone() bool { return s.Applied.Index == 0 }

// Take adds a committed entry of writes to the summary. W is scratch space.
func (s *Summary) Take(data []byte, w *entry.Write) error {
	var reader entry.Reader
	reader.Start(data)
	for reader.Next(w) {
		s.Highest = max(s.Highest, w.Seq)
		s.Expiring = s.Expiring || record.Marked(w.Head)
		if entry.IsPrivate(w.Key) {
			lockSlots := followup.LockSlotsKey()
			s.Private, s.Locking = true, s.Locking || bytes.Equal(w.Key, lockSlots[:])
			s.notePage(w.Key)
		}
	}
	s.Times = reader.Times
	return reader.Err()
}

// Encode returns the summary as the store keeps it.
func (s *Summary) Encode() state.Summary {
	buf := append(make([]byte, 0, 144+10*len(s.terms)), summaryVersion)
	buf = codec.AppendUints(buf, uint64(s.Shard), uint64(s.Replica), s.Applied.Index, s.Applied.Term, s.Highest, s.Parent)
	if buf = codec.AppendBool(buf, s.Expiring); s.Locking {
		buf = codec.AppendUint(buf, privateWithLocks)
	} else {
		buf = codec.AppendBool(buf, s.Private)
	}
	buf = s.terms.append(s.Group.Append(entry.AppendTimes(buf, s.Times)))
	if s.archived != 0 {
		buf = codec.AppendUint(buf, s.archived)
	}
	return state.Summary{Shard: s.Shard, KeptFrom: s.Times.KeptFrom, Data: buf}
}

// DecodeSummary reads the Data of what Encode returned.
func DecodeSummary(data []byte) (Summary, error) {
	r := codec.NewReader(data)
	switch version := r.Uint(); version {
	case summaryVersion:
	case oldVersion:
		return decodeOldSummary(&r)
	default:
		return Summary{}, fmt.Errorf("a shard's summary has version %d, and this node reads only up to %d", version, summaryVersion)
	}
	s := Summary{
		Shard:   uint32(r.Uint()),
		Replica: membership.ReplicaID(r.Uint()),
		Applied: raftlog.EntryID{Index: r.Uint(), Term: r.Uint()},
		Highest: r.Uint(), Parent: r.Uint(), Expiring: r.Bool(),
	}
	private := r.Uint()
	s.Private, s.Locking = private != 0, private == privateWithLocks
	s.Times.Read(&r)
	s.Group = membership.ReadGroup(&r)
	if r.More() { // Format 5 has no terms.
		s.terms = readTerms(&r)
	}
	if r.More() {
		s.archived = r.Uint()
	}
	return s, r.Err()
}

func decodeOldSummary(r *codec.Reader) (Summary, error) {
	s := Summary{
		Shard:   uint32(r.Uint()),
		Replica: membership.ReplicaID(r.Uint()),
		Applied: raftlog.EntryID{Index: r.Uint(), Term: r.Uint()},
		Times:   entry.Times{Time: r.Uint(), Horizon: r.Uint(), KeptFrom: r.Uint(), Unmetered: true},
		Highest: r.Uint(),
		Group:   membership.ReadGroup(r),
	}
	if s.Expiring = r.More() && r.Bool(); r.More() {
		s.Times.Fence, s.Times.Lost = r.Uint(), r.Uint()
	}
	s.Private = r.More() && r.Bool()
	if r.More() {
		s.Parent = r.Uint()
	}
	return s, r.Err()
}
