package store

// borders share a merge's output out among the cells of its level, and make new cells between those.
type borders struct {
	// cells are those that the output has not reached yet.
	cells level
	// inside is the last that it has reached, and bound is set if the open segment overlaps that.
	inside *cell
	bound  bool
	// under are the bottom cells that it has not reached. The open segment has passed the starts of some, and may pass width.
	under         level
	passed, width int
	// weight is the most that a segment may have.
	weight int
	// staged are slots whose snapshots may be writing to the level. No segment may reach across one.
	staged []slot
}

// before reports whether the open segment, which has some weight and ends in a slot, must end before p.
func (b *borders) before(p *point, last slot, weight int) (ends bool) {
	reached, passed := 0, b.passed
	for ; len(b.cells) > 0 && b.cells[0].start.compare(*p) <= 0; reached++ {
		b.inside, b.cells = b.cells[0], b.cells[1:]
	}
	for ; len(b.under) > 0 && b.under[0].start.compare(*p) <= 0; b.passed++ {
		b.under = b.under[1:]
	}
	if reached == 0 && b.passed == passed && p.slot == last && weight < b.weight {
		return false
	}
	within := b.inside != nil && b.inside.has(*p)
	joinsCells := reached > 1 || reached == 1 && b.bound
	tooWide := b.passed > passed && b.passed >= b.width && !(within && b.bound)
	ends = weight == 0 || weight >= b.weight || joinsCells || tooWide || anyBetween(b.staged, last+1, p.slot-1)
	if b.bound = b.bound || reached > 0; ends {
		b.bound, b.passed = within, 0
	}
	return ends
}
