package core

import (
	"cmp"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/storage/state"
)

const (
	// maxSending bounds a node's snapshots, from their export until they are installed.
	// Each waits for a dozen of the receiver's syncs, so on a slow disk this sets the rate.
	// As many again may be urgent, so that those never wait for the others to end.
	maxSending = 128
	// An overloaded node sends fewer. The budget for background work covers only reading
	// them, and each also costs its receiver, and three changes of members.
	overloadedSending = 16
	// The long log may be short of room. So the shared log keeps what a member will need after its snapshot, while that is at most
	// this many times the bytes sent so far, or a checkpoint. So a snapshot of any size is enough, unless it crawls.
	snapshotRetention = 4
)

// snapshots are those that this node's leaders want to send.
type snapshots struct {
	wishes []rankedWish
	// urgent and other count those on their way.
	urgent, other int
	sent          uint64
	// streams last from a snapshot's export until it is installed, or has failed.
	streams []*stream
	// patience is that of the next stream to a receiver, from when one was abandoned until it has had all.
	patience map[cluster.NodeID]time.Duration
	// repairs last from a snapshot's export until its member has caught up from the log.
	repairs []*repair
}

// rankedWish is a SnapshotWish, with its Spare as of the last beat.
type rankedWish struct {
	shard.SnapshotWish
	spare int
}

type stream struct {
	Stream
	wish  shard.SnapshotWish
	bytes *atomic.Uint64
	// contactAt is when its receiver was last in contact, and patience how long it may be out of it.
	contactAt, patience time.Duration
}

// A repair is the store's snapshot and then the long log up to there. It counts what is sent of them.
type repair struct {
	state.Snapshot
	exportLog func(io.Writer) error
	wish      shard.SnapshotWish
	shard     uint32
	// index is the last entry in the snapshot.
	index     uint64
	bytes     atomic.Uint64
	installed bool
}

func (s *snapshots) add(wishes []shard.SnapshotWish) {
	for _, w := range wishes {
		s.wishes = append(s.wishes, rankedWish{w, w.Spare()})
	}
}

// sendSnapshots begins with the shards that can least afford to lose another replica.
func (c *Core) sendSnapshots() {
	s := &c.snapshots
	if c.round.beat {
		c.tendStreams()
		for i := range s.wishes {
			s.wishes[i].spare = s.wishes[i].Spare()
		}
		slices.SortStableFunc(s.wishes, func(a, b rankedWish) int { return cmp.Compare(a.spare, b.spare) })
	}
	for len(s.wishes) > 0 && *s.sending(s.wishes[0]) < c.sendingLimit(s.wishes[0]) {
		next := s.wishes[0]
		s.wishes = slices.Delete(s.wishes, 0, 1)
		if summary, needed := next.Summary(); needed {
			c.sendSnapshot(next, summary)
		} else {
			next.Done(0)
		}
	}
}

// tendStreams follows what has changed since each stream began. Places for streams are few, and one whose
// receiver is away would keep its own for long: after a cut, until TCP next tries, which is ever more rarely.
func (c *Core) tendStreams() {
	held := c.peers.Streams(c.snapshots.other > 0)
	for _, s := range c.snapshots.streams {
		s.Hold(held)
		if c.peers.InContact(s.wish.To.Node()) {
			s.contactAt = c.now.Mono
		}
		if c.now.Mono-s.contactAt >= max(s.patience, timeout.Absence(s.bytes.Load())) {
			c.snapshots.abandon(s)
		} else if s.wish.Spare() < 0 {
			s.Hurry()
		}
	}
}

// abandon gives the next try twice the patience. It starts from nothing, and absences that recur would let none end.
func (s *snapshots) abandon(out *stream) {
	if s.patience == nil {
		s.patience = make(map[cluster.NodeID]time.Duration)
	}
	to := out.wish.To.Node()
	s.patience[to] = max(s.patience[to], 2*out.patience)
	out.Abandon()
}

// copies counts, by receiver, those that are on their way or wait to be.
func (s *snapshots) copies() map[cluster.NodeID]cluster.Copies {
	all := map[cluster.NodeID]cluster.Copies{}
	count := func(w shard.SnapshotWish) { all[w.To.Node()] = all[w.To.Node()].Plus(cluster.Copies{Shards: 1}) }
	for _, w := range s.wishes {
		count(w.SnapshotWish)
	}
	for _, out := range s.streams {
		count(out.wish)
	}
	return all
}

// urgent reports whether the shard has no majority without the member.
func (w rankedWish) urgent() bool { return w.spare < 0 }

func (c *Core) sendingLimit(w rankedWish) int {
	if c.round.overloaded && !w.urgent() {
		return overloadedSending
	}
	return maxSending
}

// sending returns the count that a wish belongs to.
func (s *snapshots) sending(w rankedWish) *int {
	if w.urgent() {
		return &s.urgent
	}
	return &s.other
}

func (c *Core) sendSnapshot(w rankedWish, summary shard.Summary) {
	s := &c.snapshots
	sending := s.sending(w)
	*sending++
	r := &repair{Snapshot: c.config.Store.Export(summary.Shard), wish: w.SnapshotWish, shard: summary.Shard, index: summary.Applied.Index}
	r.exportLog = func(to io.Writer) error { return c.ExportLog(to, summary) }
	s.repairs = append(s.repairs, r)
	to := w.To.Node()
	out := &stream{wish: w.SnapshotWish, bytes: &r.bytes, contactAt: c.now.Mono, patience: max(timeout.Abandon, s.patience[to])}
	s.streams = append(s.streams, out)
	out.Stream = c.host.SendSnapshot(to, summary.Encode(), r, w.urgent(), func(installed bool) {
		*sending--
		s.streams = slices.DeleteFunc(s.streams, func(other *stream) bool { return other == out })
		r.installed = installed
		if installed {
			s.sent++
			if !slices.ContainsFunc(s.streams, func(other *stream) bool { return other.wish.To.Node() == to }) {
				delete(s.patience, to)
			}
			w.Done(r.index)
		} else {
			s.repairs = slices.DeleteFunc(s.repairs, func(other *repair) bool { return other == r })
			w.Done(0)
		}
		c.slots[r.shard].touch()
	})
}

// WriteTo implements state.Snapshot.
func (r *repair) WriteTo(w io.Writer) (int64, error) {
	counted, before := countingWriter{w, &r.bytes}, r.bytes.Load()
	_, err := r.Snapshot.WriteTo(counted)
	if err == nil {
		err = r.exportLog(counted)
	}
	return int64(r.bytes.Load() - before), err
}

type countingWriter struct {
	io.Writer
	bytes *atomic.Uint64
}

func (w countingWriter) Write(p []byte) (int, error) {
	w.bytes.Add(uint64(len(p)))
	return w.Writer.Write(p)
}

// keptForRepairs returns, by shard, where the log must start for the repairs that need more than the rest keep from first on.
func (c *Core) keptForRepairs(first uint64) map[uint32]uint64 {
	kept := make(map[uint32]uint64)
	c.snapshots.repairs = slices.DeleteFunc(c.snapshots.repairs, func(r *repair) (over bool) {
		position, lags := r.wish.Awaited(r.index)
		if !lags || position >= first {
			return r.installed
		}
		if c.log.End()-position > snapshotRetention*max(min(c.config.LongLog.MaxBytes, uint64(c.config.CheckpointSize)), r.bytes.Load()) {
			return true
		}
		if other, ok := kept[r.shard]; !ok || position < other {
			kept[r.shard] = position
		}
		return false
	})
	return kept
}
