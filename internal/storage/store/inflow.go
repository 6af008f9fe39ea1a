package store

import "time"

// A node that takes very many writes runs out of its disk's bandwidth first, and merges are the largest
// part that it can save. So it lets more checkpoints gather for each merge. What lands is then larger, and so
// needs fewer levels below it. A look-up pays with more filters to ask: journal/wide-merges.md.
const (
	// The top level widens as the tapes take from busyInflow to fullInflow bytes a second.
	busyInflow, fullInflow = 24 << 20, 54 << 20
	// widest is how many times as much it then holds. That is all the debt that a peak can leave.
	widest = 4
	// The rate follows a rise at once, or the first merge would not wait. It follows a fall slowly, so no merge is suddenly late.
	inflowRise, inflowFall = 3 * time.Second, time.Minute
	// The disk must have room for so many wide merges.
	wideMergesFree = 3
)

// inflow is the rate at which the store has lately been given writes.
type inflow struct {
	bytesPerSecond float64
	applied        int64
	at             time.Time
}

func (i *inflow) note(now time.Time, applied int64) {
	if passed := now.Sub(i.at); !i.at.IsZero() && passed > 0 {
		rate, lag := float64(applied-i.applied)/passed.Seconds(), inflowFall
		if rate > i.bytesPerSecond {
			lag = inflowRise
		}
		i.bytesPerSecond += (rate - i.bytesPerSecond) * min(passed.Seconds()/lag.Seconds(), 1)
	}
	i.applied, i.at = applied, now
}

// widening returns by how many percent the top level is to hold more than the others' cells.
func (i *inflow) widening(freeCells float64) int {
	byRate := 1 + (widest-1)*(i.bytesPerSecond-busyInflow)/(fullInflow-busyInflow)
	return int(100 * max(min(byRate, widest, freeCells/wideMergesFree)-1, 0))
}

// widened returns the sizes for the top level, and for completion records.
func (s sizes) widened(percent int) *sizes {
	s.spread += s.spread * percent / 100
	s.fanIn += s.fanIn * percent / 100
	return &s
}

// sizesOf returns those that say when a cell is full.
func (v *survey) sizesOf(c *cell) *sizes {
	if c.segments[0].level == topLevel {
		return v.top
	}
	return v.sizes
}
