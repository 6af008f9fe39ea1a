package clock

import (
	"slices"
	"time"
)

// An absence is the time between a node's last run and the start of its stopwatch. The least of three measures of it has surely passed:
//
//   - The machine's boot clock. Alone, a faulty one would pass a jump of the time off as time.
//   - Cluster time since the last run's note. Alone, it would count the time for which that run had stood still unawares.
//   - For how long half of the nodes have kept the time steadily. That leaves out outages and jumps.
type absence struct {
	// from is the floor of that note, and stopped the boot clock's word, which is 0 after a reboot.
	from, stopped int64
	passed        int64
}

// steadyFor returns a row's steady.
func (n Now) steadyFor() int64 {
	if !n.Sure() {
		return 0
	}
	return int64(min(time.Duration(n.Cluster-n.SteadyFrom)*time.Microsecond, n.Mono-n.Leapt) / time.Second)
}

// weighAbsence is part of the first vote, which has come to this time.
func (c *Clock) weighAbsence(now int64) {
	var steady []int64
	for _, r := range c.counted {
		steady = append(steady, r.steady*time.Second.Microseconds())
	}
	slices.Sort(steady)
	a, byHalf := &c.absence, steady[len(steady)-(c.voters+1)/2]
	a.passed = max(min(a.stopped+c.own.uptime, now-a.from, byHalf), 0)
}

// Absence returns how many µs surely passed between the last run and the start of the stopwatch. It is 0 until that has started.
func (c *Clock) Absence() uint64 { return uint64(c.absence.passed) }
