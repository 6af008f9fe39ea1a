package store

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"sync"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A shortlist has all the deadlines that it was given below until. It lowers that to keep to its room.
// A node has hundreds of thousands of them, so they have no pointers for the collector to follow.
type shortlist struct {
	deadlines []listed
	keys      []byte
	until     state.Deadline
	room      int
}

// listed is a deadline, with where its key is in keys.
type listed struct {
	at  uint64
	key int
}

func isBelow(key []byte, at uint64, until state.Deadline) bool {
	return at != 0 && (at < until.At || at == until.At && string(key) < until.Key)
}

func (l *shortlist) key(d listed) []byte {
	r := codec.NewReader(l.keys[d.key:])
	return r.Bytes()
}

func (l *shortlist) deadline(d listed) state.Deadline {
	return state.Deadline{At: d.at, Key: string(l.key(d))}
}

func (l *shortlist) compare(a, b listed) int {
	if a.at != b.at {
		return cmp.Compare(a.at, b.at)
	}
	return bytes.Compare(l.key(a), l.key(b))
}

// put reports whether the list is due to be trimmed.
func (l *shortlist) put(key []byte, at uint64) (overfull bool) {
	l.deadlines = append(l.deadlines, listed{at, len(l.keys)})
	l.keys = codec.AppendBytes(l.keys, key)
	return len(l.deadlines) > 2*l.room
}

func (l *shortlist) add(key []byte, at uint64) {
	if isBelow(key, at, l.until) && l.put(key, at) {
		l.trim()
	}
}

// trim sorts the list, cuts it down to its room, and frees the rest.
func (l *shortlist) trim() {
	old := *l
	slices.SortFunc(old.deadlines, old.compare)
	kept := slices.CompactFunc(old.deadlines, func(a, b listed) bool { return old.compare(a, b) == 0 })
	if len(kept) > l.room {
		l.until, kept = old.deadline(kept[l.room]), kept[:l.room]
	}
	size := 0
	for _, d := range kept {
		size += 1 + len(old.key(d))
	}
	l.deadlines, l.keys = make([]listed, 0, len(kept)), make([]byte, 0, size)
	for _, d := range kept {
		l.put(old.key(d), d.at)
	}
}

// An agenda has a shard's next deadlines, as of the last checkpoint.
type agenda struct {
	// unasked counts checkpoints. It is guarded by agendas.mu.
	unasked int

	mu sync.Mutex
	// The list has some that have gone or moved since. present has the others, by their keys' hashes.
	// Should two of those ever collide, the next search finds the one that was lost.
	shortlist
	present  map[uint64]uint64
	unsorted bool
	// searching is set from when a search is called for.
	searching bool
	// meanwhile is set during a search. It has the deadlines, or 0, of the records that were written since that began.
	meanwhile map[string]uint64
}

// note takes the deadline that a write has left a record with. The caller holds a.mu.
func (a *agenda) note(key []byte, at uint64) {
	if a.meanwhile != nil {
		a.meanwhile[string(key)] = at
	}
	if !isBelow(key, at, a.until) {
		delete(a.present, hashBytes(key))
		return
	}
	if a.present[hashBytes(key)], a.unsorted = at, true; a.put(key, at) {
		a.sort()
	}
}

func (a *agenda) isGone(d listed) bool { return a.present[hashBytes(a.key(d))] != d.at }

// sort also cuts the agenda down to its room.
func (a *agenda) sort() {
	a.deadlines = slices.DeleteFunc(a.deadlines, a.isGone)
	a.fill(a.shortlist)
}

func (a *agenda) fill(list shortlist) {
	list.trim()
	a.shortlist, a.unsorted, a.present = list, false, make(map[uint64]uint64, len(list.deadlines))
	for _, d := range a.deadlines {
		a.present[hashBytes(a.key(d))] = d.at
	}
}

// needsSearch reports whether the caller must fill the agenda anew, as it has run out.
func (a *agenda) needsSearch(now uint64, room int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.searching || a.until.At > now || 2*len(a.present) > room {
		return false
	}
	a.searching, a.room = true, room
	return true
}

// beginSearch comes before the search takes its view, so each checkpoint is in that view or is noted later.
func (a *agenda) beginSearch(until uint64) shortlist {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.meanwhile = map[string]uint64{}
	return shortlist{room: a.room, until: state.Deadline{At: until}}
}

func (a *agenda) endSearch(found shortlist, whole bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	written := a.meanwhile
	if a.meanwhile, a.searching = nil, false; whole {
		a.fill(found)
		for key, at := range written {
			a.note(codec.View(key), at)
		}
	}
}

func (a *agenda) due(after state.Deadline, now uint64, limit int) (due []state.Deadline) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.unsorted {
		a.sort()
	}
	for len(a.deadlines) > 0 && a.isGone(a.deadlines[0]) {
		a.deadlines = a.deadlines[1:]
	}
	for _, d := range a.deadlines[sort.Search(len(a.deadlines), func(i int) bool { return a.deadline(a.deadlines[i]).Compare(after) > 0 }):] {
		if d.at > now || len(due) == limit {
			break
		}
		if !a.isGone(d) {
			due = append(due, a.deadline(d))
		}
	}
	return due
}
