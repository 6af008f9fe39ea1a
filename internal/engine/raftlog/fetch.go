package raftlog

import (
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/limit"
)

// Fetch reads applied entries back for a follower that lags, from the shared log or else from the long log.
type Fetch struct {
	log *Log
	// before is the entry before the first.
	before       EntryID
	ids          []EntryID
	places       []place
	dictionaries dictionaryUses
	// old is set if the shared log no longer has the entries.
	old *oldFetch
	// Size is the number of bytes to read. For the long log it is a guess until they are read.
	Size int

	entries []Entry
	err     error

	// passed has the entries applied meanwhile, without which a follower of a busy shard
	// would stay one fetch behind for ever. passable is about how many may be kept.
	passed   []Entry
	passable int
	// ready has all the entries that are on offer, for the moment that they are needed.
	ready []Entry
}

// MayHave reports whether the log may be able to supply the entries from index on, if
// the shared log starts at position first. Only a fetch shows what the long log lacks.
func (l *Log) MayHave(index, first uint64) bool { return l.Has(index, first) || index >= l.longFrom }

// Has reports whether it can do so without the long log.
func (l *Log) Has(index, first uint64) bool {
	if index > l.Applied() {
		return true
	}
	return index > l.base() && l.place(index).position >= first
}

// Position returns where an applied entry lies in the shared log, if it is still kept.
func (l *Log) Position(index uint64) (position uint64, kept bool) {
	if index <= l.base() || index > l.Applied() {
		return 0, false
	}
	return l.place(index).position, true
}

// Fetch plans to read a message's worth of entries, from a recent one up to at most
// another. Both must be applied and synced. A log allows one fetch at a time, which must be finished.
func (l *Log) Fetch(from, to uint64, limits *limit.Table) *Fetch {
	f := &Fetch{log: l, passable: limits.Of(limit.FetchEntries)}
	f.before.Index = from - 1
	f.before.Term, _ = l.Term(from - 1)
	full := func() bool {
		return limits.Reached(limit.MessageBytes, f.Size) || limits.Reached(limit.FetchEntries, len(f.ids))
	}
	f.dictionaries = l.dictionaries.clone()
	for index := from; index <= to && !full(); index++ {
		term, _ := l.Term(index)
		at := *l.place(index)
		f.ids = append(f.ids, EntryID{Index: index, Term: term})
		f.places = append(f.places, at)
		f.Size += int(at.size)
	}
	l.fetch = f
	return f
}

func (f *Fetch) pass(applied []Entry) {
	if len(f.passed) < f.passable {
		for _, e := range applied {
			f.passed = append(f.passed, e.Clone())
		}
	}
}

// OffersFetch reports whether a fetch is being finished.
func (l *Log) OffersFetch() bool { return l.fetch != nil && l.fetch.ready != nil }

// from returns the entries on offer from an index on.
func (f *Fetch) from(index uint64) []Entry {
	if len(f.ready) == 0 || index-f.ready[0].Index >= uint64(len(f.ready)) {
		return nil
	}
	return f.ready[index-f.ready[0].Index:]
}

// Reader is the shared log.
type Reader interface {
	ReadAt(p []byte, position uint64) error
}

// Read waits for the disk, and may run on any goroutine.
func (f *Fetch) Read(shared Reader) {
	for i, at := range f.places {
		stored, err := at.read(shared, f.dictionaries)
		if err != nil {
			f.err = fmt.Errorf("read back entry %d: %w", f.ids[i].Index, err)
			return
		}
		f.entries = append(f.entries, Entry{EntryID: f.ids[i], Type: pb.EntryType(stored[0]), Data: stored[1:]})
	}
}

// Finish calls use, during which the log's Entries include those that were read.
// First is where the shared log starts now.
func (f *Fetch) Finish(first uint64, use func()) error {
	l := f.log
	defer func() { l.fetch = nil }()
	if f.old != nil && len(f.entries) == 0 {
		l.longFrom = max(l.longFrom, f.old.first)
		return nil
	}
	if f.old == nil && f.places[0].position < first {
		// The bytes may have been dropped under the read, so a failure means nothing.
		return nil
	}
	if f.err != nil {
		return fmt.Errorf("shard %d: %w", l.Shard, f.err)
	}
	f.ready = f.entries
	if len(f.passed) > 0 && f.passed[0].Index == f.ready[len(f.ready)-1].Index+1 {
		f.ready = append(f.ready, f.passed...)
	}
	if last := f.ready[len(f.ready)-1]; last.Index == l.Applied() {
		f.ready = append(f.ready, l.tail...)
	}
	use()
	return nil
}
