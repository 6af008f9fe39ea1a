package store

import (
	"cmp"
	"slices"
	"sort"
)

const (
	// Checkpoints write to the top level. The levels between it and the bottom are used as the store grows.
	topLevel, bottomLevel = 0, 7
	// recordsLevel is the list of completion records, which is no part of the tree.
	recordsLevel = bottomLevel + 1
	// oldLevel has the records that are not converted yet.
	oldLevel = recordsLevel + 1
	// eventsLevel is the list of event files, which is no part of the tree either.
	eventsLevel = oldLevel + 1
)

// A cell is segments of one level that overlap each other, oldest first. Nothing
// is stored of it, so no bound outlives the record whose key it was.
type cell struct {
	span
	segments []*segment
	// recurs is the result of recurring, once that has been called.
	recurs []float64
}

// A level is its cells, in order. It is never changed in place.
type level []*cell

// from returns the place of the first cell that ends after p.
func (l level) from(p point) int {
	return sort.Search(len(l), func(i int) bool { return p.compare(l[i].end) < 0 })
}

func (l level) bounds(s span) (from, to int) {
	from = l.from(s.start)
	return from, from + sort.Search(len(l)-from, func(i int) bool { return l[from+i].start.compare(s.end) >= 0 })
}

func (l level) within(s span) level {
	from, to := l.bounds(s)
	return l[from:to]
}

// with returns the level after a change.
func (l level) with(added, removed []*segment) level {
	if len(added)+len(removed) == 0 {
		return l
	}
	from, to := l.bounds(hull(slices.Concat(added, removed)))
	segments := slices.Clone(added)
	for _, c := range l[from:to] {
		segments = append(segments, without(c.segments, removed)...)
	}
	return slices.Concat(l[:from], cellsOf(segments), l[to:])
}

func without(segments, removed []*segment) []*segment {
	gone := make(map[*segment]bool, len(removed))
	for _, s := range removed {
		gone[s] = true
	}
	return those(segments, func(s *segment) bool { return !gone[s] })
}

func those(segments []*segment, wanted func(*segment) bool) (found []*segment) {
	for _, s := range segments {
		if wanted(s) {
			found = append(found, s)
		}
	}
	return found
}

func cellsOf(segments []*segment) (cells level) {
	slices.SortFunc(segments, func(a, b *segment) int { return a.start.compare(b.start) })
	for _, s := range segments {
		if len(cells) == 0 || !cells[len(cells)-1].overlaps(s.span) {
			cells = append(cells, &cell{span: s.span})
		}
		c := cells[len(cells)-1]
		c.span, c.segments = c.join(s.span), append(c.segments, s)
	}
	for _, c := range cells {
		sortByAge(c.segments)
	}
	return cells
}

// sortByAge puts the oldest first. Segments of one rank do not overlap.
func sortByAge(segments []*segment) {
	slices.SortFunc(segments, func(a, b *segment) int { return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.id, b.id)) })
}

// mayHaveBelow reports whether a record may be under a level, or on it in a segment that is older than some.
// It asks the oldest first, as those have most records.
func (v *view) mayHaveBelow(p point, level int, newer []*segment) bool {
	hash := p.hash()
	for _, l := range slices.Backward(v.levels[level:]) {
		if at := l.from(p); at < len(l) {
			for _, s := range l[at].segments {
				if len(newer) > 0 && s.level == level && s.rank > newer[0].rank {
					break
				}
				if (s.level > level || !slices.Contains(newer, s)) && s.mayHave(p, hash) {
					return true
				}
			}
		}
	}
	return v.old != nil && v.old.mayHave(p, hash)
}
