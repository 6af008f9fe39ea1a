package store

import "slices"

// In format 9 a history takes one read for each segment that has pointers of it, and then those of its events. Heads are
// small and soon overwritten, so it is cheap to merge early those segments of a cell that have the same records.
// A record that is still being written then has its pointers in two or three. That serves the replicas whose heads
// inherit nothing (inherit.go). journal/history-reads.md has the numbers.

// A gathering must spare a read for one in so many of the heads that it copies.
const headsPerSharedRecord = 3

// carriers are the heads of a segment that carry stretches. They are not stored.
type carriers struct {
	count int
	// hashes are those of the records at even distances, which are 1<<halvings.
	hashes   []uint64
	halvings int
}

func (c *carriers) add(hash uint64) {
	const most = 32
	if c.count++; c.count&(1<<c.halvings-1) != 0 {
		return
	}
	if c.hashes = append(c.hashes, hash); len(c.hashes) == most {
		for i := range most / 2 {
			c.hashes[i] = c.hashes[2*i+1]
		}
		c.hashes, c.halvings = c.hashes[:most/2], c.halvings+1
	}
}

// recurring estimates, for each of the cell's segments, how many records it is the last to have before a newer one
// that carries stretches of them. The caller holds Store.writing.
func (c *cell) recurring() []float64 {
	if c.recurs == nil {
		c.recurs = make([]float64, len(c.segments))
		for at, newer := range c.segments {
			for _, hash := range newer.carriers.hashes {
				for i, older := range slices.Backward(c.segments[:at]) {
					if older.carries && older.overlaps(newer.span) && older.main.MayHave(hash) {
						c.recurs[i] += float64(newer.carriers.count) / float64(len(newer.carriers.hashes))
						break
					}
				}
			}
		}
	}
	return c.recurs
}

// planGathering comes after all other plans, as its merges only save reads. So they also leave the processors to a peak of writes.
func (v *survey) planGathering() {
	if v.atPeak || len(v.files) == 0 {
		return
	}
	wanted := map[*segment]bool{}
	for _, c := range v.chores {
		for _, in := range c.inputs {
			wanted[in] = true
		}
	}
	for level, cells := range v.levels {
		for _, c := range cells {
			if newest := v.worthGathering(c, wanted); newest != nil {
				v.add(newest, level, 0)
			}
		}
	}
}

// worthGathering returns the newest segments of a cell, as many as are worth a merge. They make at most half a cell, so that the cell still fills.
func (v *survey) worthGathering(c *cell, wanted map[*segment]bool) (found []*segment) {
	// Small segments count for more than they have, as a merge also has a fixed cost.
	weight, cost, spared := 0, 0, 0.0
	for i, s := range slices.Backward(c.segments) {
		if weight += s.weight(); s.taken() || wanted[s] || 2*weight > v.sizes.fullCell() {
			break
		}
		cost, spared = cost+max(s.weight(), v.sizes.minSegment), spared+c.recurring()[i]*float64(s.weight())/float64(s.items)
		if headsPerSharedRecord*spared >= float64(cost) {
			found = c.segments[i:]
		}
	}
	return found
}
