package fair

import (
	"slices"

	"github.com/parcelwise/waybill/internal/model/call"
)

// Lines has what waits for a place, in one line for each sender. The next place goes to the
// sender that holds the fewest, so long work earns no more than short. Equals take turns.
//
// The zero Lines is empty. It is for one goroutine, and its order depends on nothing but the calls to it.
type Lines[T comparable] struct {
	bySender map[call.Sender]*line[T]
	// order has the lines in which something waits, the longest without a turn first.
	order []*line[T]
	count int
}

type line[T any] struct {
	sender  call.Sender
	waiting []T
	held    int
}

// Len counts what waits.
func (ls *Lines[T]) Len() int { return ls.count }

// Push adds to the end of a sender's line.
func (ls *Lines[T]) Push(sender call.Sender, item T) {
	l := ls.bySender[sender]
	if l == nil {
		if ls.bySender == nil {
			ls.bySender = map[call.Sender]*line[T]{}
		}
		l = &line[T]{sender: sender}
		ls.bySender[sender] = l
	}
	if len(l.waiting) == 0 {
		ls.order = append(ls.order, l)
	}
	l.waiting, ls.count = append(l.waiting, item), ls.count+1
}

// Pop removes the item whose turn it is, of at least one. Its sender holds a place until Done.
func (ls *Lines[T]) Pop() T {
	at := ls.next()
	l := ls.order[at]
	item := l.waiting[0]
	l.waiting, l.held, ls.count = without(l.waiting, 0), l.held+1, ls.count-1
	if ls.order = without(ls.order, at); len(l.waiting) > 0 {
		ls.order = append(ls.order, l)
	}
	return item
}

func (ls *Lines[T]) next() (at int) {
	for i := 1; i < len(ls.order) && ls.order[at].held > 0; i++ {
		if ls.order[i].held < ls.order[at].held {
			at = i
		}
	}
	return at
}

// Done gives a place back.
func (ls *Lines[T]) Done(sender call.Sender) {
	l := ls.bySender[sender]
	l.held--
	ls.forgetIfIdle(l)
}

// Remove takes an item out of its line, and reports whether it was there.
func (ls *Lines[T]) Remove(sender call.Sender, item T) bool {
	l := ls.bySender[sender]
	if l == nil || !slices.Contains(l.waiting, item) {
		return false
	}
	if l.waiting, ls.count = without(l.waiting, slices.Index(l.waiting, item)), ls.count-1; len(l.waiting) == 0 {
		ls.order = without(ls.order, slices.Index(ls.order, l))
	}
	ls.forgetIfIdle(l)
	return true
}

func (ls *Lines[T]) forgetIfIdle(l *line[T]) {
	if l.held == 0 && len(l.waiting) == 0 {
		delete(ls.bySender, l.sender)
	}
}

// without moves the front of a list and not its end, as it is mostly the first that goes.
func without[T any](list []T, at int) []T {
	copy(list[1:], list[:at])
	clear(list[:1])
	return list[1:]
}
