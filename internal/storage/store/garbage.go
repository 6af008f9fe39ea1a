package store

// These chores get room back.

const (
	// enoughVacated bounds the cost of getting a byte back from shards that have left, at the copying of nine others.
	enoughVacated = 0.1
	// Erased records may take one part in so many of the store. A cell is then merged when it is about a third garbage.
	erasedShare = 6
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

// planErased takes erasures down to what they erase, from the cell that has the most.
// Each counts for a record of the usual size, as nothing has read the one that it erases.
func (v *survey) planErased() {
	var fullest *cell
	var all, bottom census
	most := 0
	for level, cells := range v.levels {
		for _, c := range cells {
			erasures, taken := 0, false
			for _, s := range c.segments {
				erasures, taken = erasures+s.erasures, taken || s.taken()
				if all.size, all.items = all.size+s.size, all.items+s.items-s.erasures; level == bottomLevel && s == c.segments[0] {
					bottom.size, bottom.items = bottom.size+s.size, bottom.items+s.items
				}
			}
			if !taken {
				if all.erasures += erasures; erasures > most {
					fullest, most = c, erasures
				}
			}
		}
	}
	garbage := all.erasures * max(all.size/max(all.items, 1), bottom.size/max(bottom.items, 1))
	if allowed := all.size/erasedShare + v.sizes.minSegment; garbage > allowed {
		v.urgency = max(v.urgency, maxUrgency*(garbage-allowed)/allowed)
		v.addCell(fullest)
	}
}
