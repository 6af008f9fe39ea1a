package sim

import (
	"bytes"
	"math"

	"github.com/parcelwise/waybill/internal/storage/longlog"
)

// WholeLog is the promise of the long log.
const WholeLog Property = "each replica's long log has the shard's entries, for as long as they are kept"

// What the long logs did.
var (
	CaughtUpFromLongLog = mark("a follower was sent entries from the long log")
	LongLogCopied       = mark("a replica had entries from before its snapshot")
	LongLogAged         = mark("entries aged out of a long log")
)

// roomyLog is a size that no drawn run's long log comes near.
const roomyLog = 1 << 20

// checkLongLog reads all of a node's long log, and compares it with the ledgers.
func (w *world) checkLongLog(m *machine) {
	for _, l := range w.ledgers {
		replica := m.process.core.Replica(l.shard)
		if replica == nil || l.disowns(replica.Summary().Replica) || m.disk.foreign[l.shard] {
			continue
		}
		applied := replica.Summary().Applied.Index
		at := longlog.Cursor{Shard: l.shard, Generation: replica.Summary().Replica.Generation(), Next: 1}
		for at.Next <= applied {
			run := m.process.core.LongLog().Read([]longlog.Cursor{at}, math.MaxInt)[0]
			switch {
			case run.Last != applied:
				w.violate(WholeLog, "%v has applied entry %d of shard %d, and its long log ends at %d", m, applied, l.shard, run.Last)
			case run.Status == longlog.Gone && run.First > at.Next:
				w.checkMayLack(m, l, at.Next, run.First)
				at.Next, at.Follows = run.First, 0
			case run.Status != longlog.Found || len(run.Entries) == 0:
				w.violate(WholeLog, "%v reads %+v from %+v", m, run, at)
			}
			for _, e := range run.Entries {
				w.checkLogged(m, l, at.Next, e)
				at.Next, at.Follows = at.Next+1, e.Checksum()
			}
		}
	}
}

func (w *world) checkLogged(m *machine, l *ledger, index uint64, e longlog.Entry) {
	known := l.entries[index]
	if known == nil { // The ledger leaves out Raft's own.
		known = &loggedEntry{term: e.Term}
	}
	if e.Index != index || e.Term != known.term || !bytes.Equal(e.Writes(), known.data) {
		w.violate(WholeLog, "the long log of %v has another entry %d of shard %d than was applied", m, index, l.shard)
	}
	if index <= m.disk.installed[l.shard] {
		w.reach(LongLogCopied)
	}
}

// checkMayLack demands that the entries of a gap are old enough, unless logs are short of room.
func (w *world) checkMayLack(m *machine, l *ledger, from, end uint64) {
	if w.shape.retainedLog < roomyLog {
		return
	}
	keep := w.layout().KeepLog
	for _, layout := range w.layouts {
		keep = min(keep, layout.KeepLog)
	}
	for index := from; index < end; index++ {
		if e := l.entries[index]; e != nil && w.mostCounted(w.now-e.applied) < keep {
			w.violate(WholeLog, "the long log of %v lacks entry %d of shard %d, which is %v old", m, index, l.shard, w.now-e.applied)
		} else if e != nil {
			w.reach(LongLogAged)
		}
	}
}
