package store

import "slices"

// These chores get room back.

const (
	// enoughVacated bounds the cost of getting a byte back from shards that have left, at the copying of nine others.
	enoughVacated = 0.1
	// The store may hold one erased record for so many live ones. The fewer it holds, the more often those are copied.
	livePerErased = 3
)

func (v *survey) planGarbage(all []*segment) {
	v.planExpiredRecords()
	// Unlike other garbage, that of shards which have left will not grow into more by waiting.
	var emptiest *segment
	for _, s := range all {
		if s.vacated >= enoughVacated && s.old == nil && !s.isEventFile() && !s.taken() && (emptiest == nil || s.vacated > emptiest.vacated) {
			emptiest = s
		}
	}
	if emptiest != nil {
		v.addAlone(emptiest)
	}
	if v.old == nil {
		v.planErased()
	}
}

// planExpiredRecords takes half garbage for enough once a third of all completion records are.
// Until then it is cheaper to wait: a segment of them will soon have expired altogether, and is then not even read.
func (v *survey) planExpiredRecords() {
	keeps := v.live.keeper()
	shares, garbage, size := make([]float64, len(v.records)), 0.0, 0.0
	for i, s := range v.records {
		shares[i] = s.shareOf(func(item sample) bool { return !keeps(item.slot, item.seq) })
		garbage, size = garbage+shares[i]*float64(s.size), size+float64(s.size)
	}
	for i, share := range shares {
		if share >= 0.5 && 3*garbage >= size || share >= 0.9 && v.records[i].highest < v.live.highest {
			v.addAlone(v.records[i])
		}
	}
}

// planErased takes erasures down to what they erase, at the pace at which they come. So the disk's use stays level.
func (v *survey) planErased() {
	var upper, bottom erasures
	// The oldest segment of a bottom cell has the records that were live when it was last merged.
	live := v.sizes.minSegment / itemWeight
	for level, cells := range v.levels {
		for _, c := range cells {
			count, weight := 0, 0
			for _, s := range c.segments {
				count, weight = count+s.erasures, weight+s.weight()
			}
			if level < bottomLevel {
				upper.add(c, count, float64(count))
				continue
			}
			bottom.add(c, count, float64(count)/float64(weight+v.sizes.segment))
			live += c.segments[0].items
		}
	}
	if excess := livePerErased*(upper.count+bottom.count) - live; excess > 0 {
		urgency := min(maxUrgency*excess/(live+v.sizes.fullCell()/itemWeight), maxUrgency-1)
		v.fallBehind(onTop, urgency)
		v.fallBehind(belowTop, urgency)
		// Usually the upper cells fill soon enough by themselves.
		if upper.count > bottom.count {
			v.addCell(upper.best)
		} else {
			v.addCell(bottom.best)
		}
	}
}

// erasures counts those in some cells that no chore has taken, and finds the cell that is most worth merging.
type erasures struct {
	count int
	best  *cell
	worth float64
}

func (e *erasures) add(c *cell, count int, worth float64) {
	if count > 0 && !slices.ContainsFunc(c.segments, (*segment).taken) {
		if e.count += count; worth > e.worth {
			e.best, e.worth = c, worth
		}
	}
}
