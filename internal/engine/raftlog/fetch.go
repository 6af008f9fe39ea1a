package raftlog

import (
	"fmt"
	"hash/crc32"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/storage/wal"
)

// Fetch reads applied entries back from the shared log, for a follower that lags.
type Fetch struct {
	log    *Log
	ids    []EntryID
	places []place
	// Size is the number of bytes to read.
	Size int

	entries []Entry
	err     error
}

// Has reports whether the log can still supply the entries from index on, if
// the shared log starts at position first.
func (l *Log) Has(index, first uint64) bool {
	if index > l.Applied() {
		return true
	}
	return index > l.base() && l.places[index-l.base()-1].position >= first
}

// Position returns where an applied entry lies in the shared log, if it is still kept.
func (l *Log) Position(index uint64) (position uint64, kept bool) {
	if index <= l.base() || index > l.Applied() {
		return 0, false
	}
	return l.places[index-l.base()-1].position, true
}

// Fetch plans to read a message's worth of entries, from one that is applied
// and that the log has. A log allows one fetch at a time, which must be finished.
func (l *Log) Fetch(from uint64, limits *limit.Table) *Fetch {
	f := &Fetch{log: l}
	for index := from; index <= l.Applied() && !limits.Reached(limit.MessageBytes, f.Size) && !limits.Reached(limit.FetchEntries, len(f.ids)); index++ {
		term, _ := l.Term(index)
		at := l.places[index-l.base()-1]
		f.ids = append(f.ids, EntryID{Index: index, Term: term})
		f.places = append(f.places, at)
		f.Size += int(at.size)
	}
	l.passable = limits.Of(limit.FetchEntries)
	return f
}

// Reader is the shared log.
type Reader interface {
	ReadAt(p []byte, position uint64) error
}

// Read waits for the disk, and may run on any goroutine.
func (f *Fetch) Read(shared Reader) {
	buf := make([]byte, f.Size)
	for i, at := range f.places {
		stored := buf[:at.size:at.size]
		buf = buf[at.size:]
		err := shared.ReadAt(stored, at.position)
		if err == nil && crc32.Checksum(stored, castagnoli) != at.checksum {
			err = wal.ErrDamaged
		}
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
	passed := l.passed
	l.passable, l.passed = 0, nil
	if f.places[0].position < first {
		// The bytes may have been dropped under the read, so a failure means nothing.
		return nil
	}
	if f.err != nil {
		return fmt.Errorf("shard %d: %w", l.Shard, f.err)
	}
	l.fetched = f.entries
	if len(passed) > 0 && passed[0].Index == f.ids[len(f.ids)-1].Index+1 {
		l.fetched = append(l.fetched, passed...)
	}
	if last := l.fetched[len(l.fetched)-1]; last.Index == l.Applied() {
		l.fetched = append(l.fetched, l.tail...)
	}
	use()
	l.fetched = nil
	return nil
}
