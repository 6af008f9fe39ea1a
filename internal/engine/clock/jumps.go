package clock

import (
	"slices"
	"time"
)

// A jump is a step, in µs, by which cluster time has outrun the monotonic clock.
type jump struct {
	by uint64
	at Moment
}

// Jumps has a node's latest, in order, and is nil until the first. The oldest stands for all earlier ones too.
type Jumps [16]jump

// with returns a new list, as copies of a Now share the old one.
func (js *Jumps) with(next jump) *Jumps {
	var all Jumps
	if js != nil {
		copy(all[:], js[1:])
		all[0].by += js[0].by
	}
	all[len(all)-1] = next
	return &all
}

// Lacked returns the sum of the jumps since a moment that a time lacks, if that is so far behind. It lacks the latest ones first.
func (js *Jumps) Lacked(since Moment, behind uint64) (sum uint64) {
	if js == nil {
		return 0
	}
	for _, j := range slices.Backward(js[:]) {
		if j.at < since || behind < sum+j.by/2 {
			break
		}
		sum += j.by
	}
	return sum
}

// boot lets a process see a jump between its predecessor's time and its own first. Only the machine's boot clock has run through both.
type boot struct {
	// clock is its reading, or 0 if there is none. Began is the cluster time at which it was 0, or 0 if nothing tells.
	clock, began, run uint64
}

// SinceBoot takes the round's reading of the machine's boot clock.
func (c *Clock) SinceBoot(reading time.Duration) { c.boot.clock = uint64(reading.Microseconds()) }

func (b *boot) follow(now uint64) {
	if b.clock != 0 {
		b.began = now - min(now, b.clock)
	}
}

func (b *boot) outrunBy(now int64) int64 {
	if b.clock == 0 || b.began == 0 {
		return 0
	}
	return now - int64(b.began+b.clock)
}
