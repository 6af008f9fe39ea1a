package clock

import "slices"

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
