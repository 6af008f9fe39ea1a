package raftlog

import "testing"

func TestPagesThatOneLogDropsServeAnotherWithoutHarm(t *testing.T) {
	r := newCompactRig(t)
	for range 500 {
		lane := r.dice.IntN(len(r.logs))
		l, from := r.logs[lane], r.shared.End()
		r.write(lane, "client-")
		l.Release(l.Last().Index - r.dice.Uint64N(2))
		if r.dice.IntN(2) == 0 {
			from = r.shared.End()
		}
		if r.dice.IntN(4) == 0 {
			l.Trim(from)
		}
		r.readBack(r.logs[r.dice.IntN(len(r.logs))])
	}
}
