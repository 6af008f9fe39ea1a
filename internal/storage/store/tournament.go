package store

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
)

// A cursor walks the items of one segment.
type cursor interface {
	next() bool
	err() error
	// rank sets what the present item is sorted by.
	rank(*rank)
}

// A rank is an item's order as one long number, so that comparing takes no
// branch. The processor would guess half of those wrong.
type rank struct {
	// group has the slot, and the name's length if shorter ones come first.
	group uint64
	start [rankedBytes / 8]uint64
	tie   uint64
	// rest is what start has no room for.
	rest []byte
}

const rankedBytes = 32

// finished is the group of a cursor that has no more items.
const finished = math.MaxUint64

func (r *rank) set(slot slot, length int, name []byte, tie uint64) {
	var padded [rankedBytes]byte
	r.group, r.tie, r.rest = uint64(slot)<<32|uint64(length), tie, name[copy(padded[:], name):]
	for i := range r.start {
		r.start[i] = binary.BigEndian.Uint64(padded[8*i:])
	}
}

// before returns 1 or 0.
func (r *rank) before(other *rank) uint64 {
	_, borrow := bits.Sub64(r.tie, other.tie, 0)
	if len(r.rest)|len(other.rest) > 0 {
		if order := bytes.Compare(r.rest, other.rest); order != 0 {
			borrow = uint64(order) >> 63
		}
	}
	_, borrow = bits.Sub64(r.start[3], other.start[3], borrow)
	_, borrow = bits.Sub64(r.start[2], other.start[2], borrow)
	_, borrow = bits.Sub64(r.start[1], other.start[1], borrow)
	_, borrow = bits.Sub64(r.start[0], other.start[0], borrow)
	_, borrow = bits.Sub64(r.group, other.group, borrow)
	return borrow
}

// A tournament merges cursors. It is a tree of losers: the cursors are its
// leaves, and each inner node has the one that lost the match there.
type tournament[C cursor] struct {
	cursors []C
	ranks   []rank
	// Node n has the children 2n and 2n+1, and cursor i is node len(cursors)+i.
	losers []int
	winner int
}

// newTournament takes cursors that are each at an item.
func newTournament[C cursor](cursors []C) *tournament[C] {
	t := &tournament[C]{cursors: cursors, ranks: make([]rank, len(cursors)), losers: make([]int, len(cursors))}
	for i, c := range cursors {
		c.rank(&t.ranks[i])
	}
	if len(cursors) > 0 {
		t.winner = t.play(1)
	}
	return t
}

// play returns the winner below a node.
func (t *tournament[C]) play(node int) int {
	if node >= len(t.cursors) {
		return node - len(t.cursors)
	}
	winner, loser := t.play(2*node), t.play(2*node+1)
	if t.ranks[loser].before(&t.ranks[winner]) == 1 {
		winner, loser = loser, winner
	}
	t.losers[node] = loser
	return winner
}

// more reports whether there is a first item, in a slot up to last.
func (t *tournament[C]) more(last slot) bool {
	return len(t.ranks) > 0 && t.ranks[t.winner].group != finished && t.ranks[t.winner].group>>32 <= uint64(last)
}

func (t *tournament[C]) first() C { return t.cursors[t.winner] }

// advance moves the first cursor on, and plays its matches again.
func (t *tournament[C]) advance() error {
	winner := t.winner
	if c := t.cursors[winner]; c.next() {
		c.rank(&t.ranks[winner])
	} else if err := c.err(); err != nil {
		return err
	} else {
		t.ranks[winner] = rank{group: finished}
	}
	for node := (len(t.cursors) + winner) / 2; node > 0; node /= 2 {
		rival := t.losers[node]
		swap := (winner ^ rival) & -int(t.ranks[rival].before(&t.ranks[winner]))
		winner, t.losers[node] = winner^swap, rival^swap
	}
	t.winner = winner
	return nil
}
