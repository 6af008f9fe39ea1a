package raftlog

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/storage/longlog"
)

// usualEntry is the size that an entry is guessed to have.
const usualEntry = 256

// oldFetch is the part of a fetch that is for the long log.
type oldFetch struct {
	at                longlog.Cursor
	to                uint64
	maxCount, maxSize int
	// first is where the long log goes on, if it lacks the entries.
	first uint64
}

// FetchOld is Fetch from an entry that is not recent. The replica is of the given generation.
func (l *Log) FetchOld(generation, from, to uint64, limits *limit.Table) *Fetch {
	old := &oldFetch{
		at:       longlog.Cursor{Shard: l.Shard, Generation: generation, Next: from},
		to:       to,
		maxCount: int(min(to+1-from, uint64(limits.Of(limit.FetchEntries)))),
		maxSize:  limits.Of(limit.MessageBytes),
	}
	l.fetch = &Fetch{log: l, old: old, Size: min(old.maxCount*usualEntry, old.maxSize), passable: limits.Of(limit.FetchEntries)}
	return l.fetch
}

// IsOld reports whether the fetch needs ReadOld, and not Read.
func (f *Fetch) IsOld() bool { return f.old != nil }

// LeavesOld reports whether ReadOld has found some of the entries that were wanted, but not the last.
func (f *Fetch) LeavesOld() bool {
	return f.old != nil && len(f.entries) > 0 && f.entries[len(f.entries)-1].Index < f.old.to
}

// ReadOld waits for the disk, and may run on any goroutine.
func (f *Fetch) ReadOld(long *longlog.Log) {
	old := f.old
	// A member sends no entry from before the one that added it. That is how a follower tells it from a member of a fork.
	if old.first = long.Base(old.at.Shard) + 1; old.at.Next < old.first {
		f.Size = 0
		return
	}
	run := long.Read([]longlog.Cursor{old.at}, old.maxSize)[0]
	f.before, f.Size, old.first = EntryID{Index: run.Before.Index, Term: run.Before.Term}, 0, max(run.First, old.at.Next+1)
	f.entries = make([]Entry, min(len(run.Entries), old.maxCount))
	for i, e := range run.Entries[:len(f.entries)] {
		f.entries[i] = Entry{EntryID: EntryID{Index: e.Index, Term: e.Term}, Type: pb.EntryType(e.Stored[0]), Data: e.Stored[1:]}
		f.Size += len(e.Stored)
	}
}
