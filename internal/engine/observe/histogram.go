package observe

import (
	"math/bits"
	"slices"
	"time"
)

// Wait is how long a place holds up half of what passes it, a tenth, and a hundredth.
type Wait [3]time.Duration

// The parts of a Wait.
const (
	Median = iota
	P90
	P99
)

var (
	shares      = [len(Wait{})]float32{Median: 0.5, P90: 0.1, P99: 0.01}
	roundShares = [len(Wait{})]float32{Median: 0.25, P90: 0.03, P99: 0.001}
)

const (
	// Each doubling from steps units on has steps buckets, so a figure is within about 6%. The last is at 16 s.
	unit     = 128 * time.Microsecond
	stepBits = 3
	steps    = 1 << stepBits
	buckets  = 15 * steps
)

// histogram has the weight of each length of wait.
type histogram [buckets]float32

func (h *histogram) add(wait time.Duration, weight float32) {
	units := uint64(max(wait, 0) / unit)
	shift := max(bits.Len64(units)-stepBits-1, 0)
	h[min(shift*steps+int(units>>shift), buckets-1)] += weight
}

func middleOf(bucket int) time.Duration {
	shift := max(bucket/steps-1, 0)
	return (time.Duration(bucket-shift*steps)*unit + unit/2) << shift
}

func (h *histogram) merge(other *histogram) {
	for i, weight := range other {
		h[i] += weight
	}
}

func (h *histogram) total() (sum float32) {
	for _, weight := range h {
		sum += weight
	}
	return sum
}

// least is never 0. The histogram must have some weight.
func (h *histogram) least() time.Duration {
	return middleOf(slices.IndexFunc(h[:], func(weight float32) bool { return weight > 0 }))
}

// wait returns the lengths that were reached by more than each share of the weight, and by more than least.
func (h *histogram) wait(shares [len(Wait{})]float32, least float32) (w Wait) {
	total := h.total()
	var longer float32
	for bucket := buckets - 1; bucket > 0; bucket-- {
		longer += h[bucket]
		for i, share := range shares {
			if w[i] == 0 && longer > max(share*total, least) {
				w[i] = middleOf(bucket)
			}
		}
	}
	return w
}
