package store

import "sync"

// Nearly every pack that a list reads has no key for its page, and would have none for the next page either.
// So a segment remembers, for each slot, the last gap that a list has found in it.

// A gap has no key from from on, and below until.
type gap struct{ from, until string }

// longestGap bounds the bytes of one that is remembered.
const longestGap = 192

type gaps struct {
	mu     sync.Mutex
	bySlot map[slot]gap
}

// cover reports whether the slot surely has neither key, nor any between them.
func (g *gaps) cover(slot slot, from, through string) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	known := g.bySlot[slot]
	return known.from <= from && through < known.until
}

func (g *gaps) note(in slot, found gap) {
	if len(found.from)+len(found.until) > longestGap {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.bySlot == nil {
		g.bySlot = map[slot]gap{}
	}
	if known := g.bySlot[in]; known.from <= found.until && found.from <= known.until {
		found = gap{min(known.from, found.from), max(known.until, found.until)}
	}
	g.bySlot[in] = found
}
