// Package raftlog keeps each replica's Raft log inside the node's one shared log.
//
// Entries stay in memory until they are applied (chunk.go). After that only their places
// in the shared log are kept, to read them back for a follower that lags. Older ones come from the long log (fetch.go).
package raftlog

import (
	"hash/crc32"
	"slices"
	"unsafe"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/prefetch"
	"github.com/parcelwise/waybill/internal/model/compact"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// HardState is what Raft must not forget.
type HardState struct {
	Term, Vote, Commit uint64
}

// A ballot is the part of a HardState that seldom changes.
type ballot struct{ term, vote uint64 }

// Log is one replica's log. The fields that each append needs come first.
type Log struct {
	Shard   uint32
	Replica uint64
	Hard    HardState

	// last is the last entry, and lastAt its position. They spare a look at the arrays below, which is likely to miss the cache.
	last     EntryID
	lastAt   uint64
	lastPage page
	// tail has the entries that are not yet applied.
	tail []Entry
	// lastTermFrom is the first index of the last entry's term that is in terms.
	lastTermFrom uint64
	// logged is the ballot in the latest header of the log, if that had entries. It is zero otherwise.
	logged ballot
	// fetch is the one under way, if any.
	fetch *Fetch
	// lastDictionary is the last of dictionaries, if any.
	lastDictionary *compact.Dictionary

	// terms has the first entry of each term. It starts with the base: the
	// entry before the first that is kept.
	terms []EntryID
	// pages has the place of every entry after the base.
	pages []page
	// dictionaries has those that the places need, oldest first.
	dictionaries dictionaryUses
	// longFrom is an index before which the long log was found to lack an entry.
	longFrom uint64
}

// BusyBytes is how much of a Log an append and a release use.
const BusyBytes = unsafe.Offsetof(Log{}.terms)

// New returns an empty log that follows base.
func New(shard uint32, replica uint64, base EntryID) *Log {
	l := &Log{Shard: shard, Replica: replica}
	l.Restart(base)
	return l
}

// Restart drops all entries, because the store holds the state up to base.
func (l *Log) Restart(base EntryID) {
	*l = Log{Shard: l.Shard, Replica: l.Replica, Hard: l.Hard, last: base, lastTermFrom: base.Index, terms: []EntryID{base}}
	l.tail = make([]Entry, 0, 8) // A smaller array would share its cache lines with other lanes'.
	if l.Hard.Term < base.Term {
		l.Hard.Term, l.Hard.Vote = base.Term, raft.None
	}
	l.Hard.Commit = base.Index
}

func (l *Log) base() uint64 { return l.terms[0].Index }

// Last returns the last entry's id.
func (l *Log) Last() EntryID { return l.last }

// Synced returns the last index that is on disk, if the shared log is synced to a position.
func (l *Log) Synced(position uint64) uint64 {
	index := l.last.Index
	if l.lastAt < position {
		return index
	}
	// The first test only spares a look at the base.
	for (index > l.lastTermFrom || index > l.base()) && l.place(index).position >= position {
		index--
	}
	return index
}

// Applied returns the index of the last applied entry.
func (l *Log) Applied() uint64 { return l.last.Index - uint64(len(l.tail)) }

// Unapplied returns the entries that are not yet applied.
func (l *Log) Unapplied() []Entry { return l.tail }

// Contains reports whether the log has the given entry, or has it as its base.
func (l *Log) Contains(id EntryID) bool {
	term, err := l.Term(id.Index)
	return err == nil && term == id.Term
}

// Term implements raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	if index > l.last.Index {
		return 0, raft.ErrUnavailable
	}
	if index >= l.lastTermFrom {
		return l.last.Term, nil
	}
	for _, first := range slices.Backward(l.terms) {
		if index >= first.Index {
			return first.Term, nil
		}
	}
	switch f := l.fetch; {
	case !l.OffersFetch():
	case index == f.before.Index:
		return f.before.Term, nil
	case f.from(index) != nil:
		return f.from(index)[0].Term, nil
	}
	return 0, raft.ErrCompacted
}

// FirstIndex implements raft.Storage. It goes back for the moment that a fetch from the long log is on offer.
func (l *Log) FirstIndex() (uint64, error) {
	if l.OffersFetch() {
		return min(l.base(), l.fetch.before.Index) + 1, nil
	}
	return l.base() + 1, nil
}

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) { return l.last.Index, nil }

// add appends an entry, in place of any from its index on. It keeps stored, which is the entry's type and data.
func (l *Log) add(id EntryID, stored []byte, position uint64, in *chunk) {
	if replaced := int(l.last.Index + 1 - id.Index); replaced > 0 {
		l.lastPage = nil
		letGo(l.tail[len(l.tail)-replaced:])
		l.tail = slices.Delete(l.tail, len(l.tail)-replaced, len(l.tail))
		l.terms = slices.DeleteFunc(l.terms, func(first EntryID) bool { return first.Index >= id.Index })
		kept := l.terms[len(l.terms)-1]
		l.last.Term, l.lastTermFrom = kept.Term, kept.Index
	}
	if id.Term != l.last.Term {
		l.terms, l.lastTermFrom = append(l.terms, id), id.Index
	}
	if l.lastPage == nil || id.Index%pageSize == 0 {
		l.turnPage(id.Index)
	}
	l.last, l.lastAt = id, position
	*l.place(id.Index) = place{position: position, size: uint32(len(stored)), checksum: crc32.Checksum(stored, castagnoli)}
	l.tail = append(l.tail, Entry{})
	e := &l.tail[len(l.tail)-1]
	e.EntryID, e.Type, e.Data, e.chunk = id, pb.EntryType(stored[0]), stored[1:], in
}

// Release lets go of the entries up to index, which are applied.
func (l *Log) Release(index uint64) {
	count := int(index - l.Applied())
	if l.fetch != nil {
		l.fetch.pass(l.tail[:count])
	}
	letGo(l.tail[:count])
	l.tail = slices.Delete(l.tail, 0, count)
}

// GoOnFrom is for a store that has got the state up to one of the log's entries by other means than applying them.
func (l *Log) GoOnFrom(index uint64) {
	l.Release(index)
	l.Hard.Commit = max(l.Hard.Commit, index)
}

// Trim forgets the applied entries that lie before a position in the shared log.
func (l *Log) Trim(position uint64) {
	index := l.base()
	for _, step := range [...]uint64{pageSize, 1} {
		for index+step <= l.Applied() && l.place(index+step).position < position {
			index += step
		}
	}
	if index == l.base() {
		return
	}
	term, _ := l.Term(index)
	l.dropPages(l.pageOf(index + 1))
	l.terms = slices.DeleteFunc(l.terms, func(first EntryID) bool { return first.Index <= index })
	l.terms = slices.Insert(l.terms, 0, EntryID{Index: index, Term: term})
	l.lastTermFrom = max(l.lastTermFrom, index)
	l.trimDictionaries()
}

// Entries returns as many of the entries in [lo, hi) as fit maxSize, and at least
// one, or none if entry lo is not in memory. They are good until the log next changes.
func (l *Log) Entries(lo, hi, maxSize uint64) []Entry {
	var entries []Entry
	if applied := l.Applied(); lo > applied {
		entries = l.tail[lo-applied-1:]
	} else if l.fetch != nil {
		entries = l.fetch.from(lo)
	}
	entries = entries[:min(uint64(len(entries)), hi-lo)]
	size := uint64(0)
	for i := range entries {
		if size += uint64(len(entries[i].Data)); size > maxSize && i > 0 {
			return entries[:i]
		}
	}
	return entries
}

// PrefetchEnd fetches the first unapplied entries, less their data, and where the next one goes.
func (l *Log) PrefetchEnd() {
	if l.lastPage != nil {
		prefetch.Object(&l.lastPage[(l.last.Index+1)%pageSize])
	}
	prefetch.Slice(l.tail[:min(len(l.tail)+1, cap(l.tail))])
}
