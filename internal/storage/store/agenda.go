package store

import (
	"slices"
	"sort"
	"sync"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A shortlist has all the deadlines that it was given below until. It lowers that to keep to its room.
type shortlist struct {
	deadlines []state.Deadline
	until     state.Deadline
	room      int
}

func isBelow(key []byte, at uint64, until state.Deadline) bool {
	return at != 0 && (at < until.At || at == until.At && string(key) < until.Key)
}

func (l *shortlist) add(key []byte, at uint64) {
	if isBelow(key, at, l.until) {
		if l.deadlines = append(l.deadlines, state.Deadline{At: at, Key: string(key)}); len(l.deadlines) > 2*l.room {
			l.trim()
		}
	}
}

func (l *shortlist) trim() {
	if slices.SortFunc(l.deadlines, state.Deadline.Compare); len(l.deadlines) > l.room {
		l.until = l.deadlines[l.room]
		l.deadlines = slices.Delete(l.deadlines, l.room, len(l.deadlines))
	}
}

// An agenda has a shard's next deadlines, as of the last checkpoint.
type agenda struct {
	// unasked counts checkpoints. It is guarded by agendas.mu.
	unasked int

	mu sync.Mutex
	// deadlines has, by key, all that are below until.
	deadlines map[string]uint64
	until     state.Deadline
	room      int
	// inOrder lists them, with some that have gone since. It is nil if one was added.
	inOrder []state.Deadline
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
		delete(a.deadlines, codec.ViewString(key))
		return
	}
	if a.deadlines[string(key)], a.inOrder = at, nil; len(a.deadlines) > 2*a.room {
		a.sort()
	}
}

// sort also cuts the agenda down to its room.
func (a *agenda) sort() {
	list := shortlist{until: a.until, room: a.room}
	for key, at := range a.deadlines {
		list.deadlines = append(list.deadlines, state.Deadline{At: at, Key: key})
	}
	a.fill(list)
}

func (a *agenda) fill(list shortlist) {
	list.trim()
	a.inOrder, a.until, a.deadlines = list.deadlines, list.until, make(map[string]uint64, len(list.deadlines))
	for _, d := range list.deadlines {
		a.deadlines[d.Key] = d.At
	}
}

// needsSearch reports whether the caller must fill the agenda anew, as it has run out.
func (a *agenda) needsSearch(now uint64, room int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.searching || a.until.At > now || 2*len(a.deadlines) > room {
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
	if a.inOrder == nil {
		a.sort()
	}
	for len(a.inOrder) > 0 && a.deadlines[a.inOrder[0].Key] != a.inOrder[0].At {
		a.inOrder = a.inOrder[1:]
	}
	for _, d := range a.inOrder[sort.Search(len(a.inOrder), func(i int) bool { return a.inOrder[i].Compare(after) > 0 }):] {
		if d.At > now || len(due) == limit {
			break
		}
		if a.deadlines[d.Key] == d.At {
			due = append(due, d)
		}
	}
	return due
}
