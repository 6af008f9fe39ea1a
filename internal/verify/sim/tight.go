package sim

import "slices"

func (s *shape) tighten(d dice) {
	if d.chance(0.5) {
		s.faults = append(s.faults, slices.Repeat([]string{"bad-tail"}, 1+len(s.faults)/4)...)
	}
}
