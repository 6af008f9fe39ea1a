package clock

import (
	"cmp"
	"slices"

	"github.com/parcelwise/waybill/internal/base/codec"
)

// A gap is one that the mark has waited at, and not crossed: it stood at from when the clocks last showed to.
// The tokens that end in it were refused then. If the clocks go back, they were fast or are now slow, and nothing tells which.
// So those tokens stay ended, and only ones that may have been issued since are given the benefit of the doubt.
type gap struct{ from, to uint64 }

// Gaps has them latest first, and then zeros. Nodes log them and pass them on, as they do the mark.
// One would not do: an old gap of years, joined to that of each later outage, would end all tokens each time.
type Gaps [4]gap

// IssuedBy returns the time of issue up to which a token with this end has been seen ended, or 0 if no gap has that end.
func (gs *Gaps) IssuedBy(end uint64) uint64 {
	for _, g := range gs {
		if end <= g.to {
			return g.from
		}
	}
	return 0
}

// add joins g to another view of the same gap, if there is one. Otherwise it takes the last place, along with what is there.
func (gs *Gaps) add(g gap) {
	at := slices.IndexFunc(gs[:], func(old gap) bool { return max(old.to, g.to)-min(old.to, g.to) <= uint64(maxLeap.Microseconds()) })
	if at < 0 {
		at = len(gs) - 1
	}
	if gs.IssuedBy(g.to) < g.from {
		gs[at] = gap{max(gs[at].from, g.from), max(gs[at].to, g.to)}
		slices.SortFunc(gs[:], func(a, b gap) int { return cmp.Compare(b.from, a.from) })
	}
}

// drop forgets those that a mark has crossed.
func (gs *Gaps) drop(mark uint64) {
	_ = slices.DeleteFunc(gs[:], func(g gap) bool { return g.to <= mark }) // It leaves zeros at the end.
}

func (gs *Gaps) append(buf []byte) []byte {
	for _, g := range gs {
		if g.to != 0 {
			buf = codec.AppendUints(buf, g.to, g.from)
		}
	}
	return codec.AppendUint(buf, 0)
}

// readGaps is the reverse of append.
func readGaps(next func() uint64) (gs Gaps) {
	for to := next(); to != 0; to = next() {
		gs.add(gap{to: to, from: next()})
	}
	return gs
}
