package store

import "slices"

// These chores get room back.

const (
	// enoughVacated bounds the cost of getting a byte back from shards that have left, at the copying of nine others.
	enoughVacated = 0.1
	// Erased records may take one part in so many of the store. The less that is, the more often the live ones are copied.
	erasedShare = 4
)

func (v *survey) planGarbage(all []*segment) {
	v.planExpiredRecords()
	// Unlike other garbage, that of shards which have left will not grow into more by waiting.
	var emptiest *segment
	for _, s := range all {
		if s.vacated >= enoughVacated && s.old == nil && !s.taken() && (emptiest == nil || s.vacated > emptiest.vacated) {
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
// Until then it is cheaper to wait: a segment of them will soon have expired altogether.
func (v *survey) planExpiredRecords() {
	keeps := v.live.keeper()
	shares, garbage, size := make([]float64, len(v.records)), 0.0, 0.0
	for i, s := range v.records {
		shares[i] = s.shareOf(func(item sample) bool { return !keeps(item.slot, item.seq) })
		garbage, size = garbage+shares[i]*float64(s.size), size+float64(s.size)
	}
	enough := 0.9
	if 3*garbage >= size {
		enough = 0.5
	}
	for i, share := range shares {
		if share >= enough {
			v.addAlone(v.records[i])
		}
	}
}

// planErased takes erasures down to what they erase, at the pace at which they come. So the disk's use stays level.
// Each counts for a record of the usual size, as nothing has read the one that it erases.
func (v *survey) planErased() {
	var upper, bottom erasures
	var all, settled census
	for level, cells := range v.levels {
		for _, c := range cells {
			count, weight := 0, 0
			for _, s := range c.segments {
				count, weight = count+s.erasures, weight+s.weight()
				all.size, all.items = all.size+s.size, all.items+s.items-s.erasures
			}
			if level < bottomLevel {
				upper.add(c, count, float64(count))
				continue
			}
			bottom.add(c, count, float64(count)/float64(weight+v.sizes.segment))
			settled.size, settled.items = settled.size+c.segments[0].size, settled.items+c.segments[0].items
		}
	}
	garbage := (upper.count + bottom.count) * max(all.size/max(all.items, 1), settled.size/max(settled.items, 1))
	if allowed := all.size/erasedShare + v.sizes.minSegment; garbage > allowed {
		v.urgency = max(v.urgency, maxUrgency*(garbage-allowed)/allowed)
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
