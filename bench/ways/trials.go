package main

import (
	"fmt"
	"time"
)

const (
	// Write n of a trial goes to key n modulo keys, so its place tells its results.
	keys = 1000
	// A van has so many parcels, and each is read with its last so many events.
	vanParcels, vanEvents = 200, 5
	pacedRate, putters    = 250, 64

	small, large = 100, 8 << 10
	far, farther = 30 * time.Millisecond, 150 * time.Millisecond

	columns = "%-30v %7v %8v %9v %7v %7v %9v %10v  %v\n"
)

var ways = []string{"go", "http", "grpc", "java", "python", "typescript"}

type trial struct {
	way, mode    string
	roundTrip    time.Duration
	count, event int
}

func (t trial) String() string { return fmt.Sprint(t.way, "/", t.mode, "/", t.roundTrip, "/", t.event) }

// counts has how many writes each mode makes, with small events and with large ones. A van is read so many times.
var counts = map[string][2]int{
	"flood": {60_000, 2000}, "tasks": {30_000, 2000}, "alone": {20_000, 2000}, "paced": {2500, 1000},
	"puts": {10_000, 1000}, "backlog": {20_000, 1000}, "van": {20, 5},
}

func trialsOf(way string) (trials []trial) {
	modes := []string{"flood", "paced", "puts", "backlog", "van"}
	switch way {
	case "http", "grpc":
		modes = []string{"flood", "alone"}
	case "go":
		modes = append(modes, "alone")
	case "python":
		modes = append(modes, "tasks")
	}
	for _, mode := range modes {
		for i, event := range []int{small, large} {
			trials = append(trials, trial{way, mode, 0, counts[mode][i], event}, trial{way, mode, far, counts[mode][i], event})
		}
		if mode == "backlog" {
			trials = append(trials, trial{way, mode, farther, 2000, small})
		}
	}
	return trials
}

// figures are what a trial has measured. The waits are sorted.
type figures struct {
	took, nodes, client time.Duration
	waits               []time.Duration
}

func (f figures) percentile(p int) time.Duration { return f.waits[len(f.waits)*p/100] }

func (t trial) report(f figures) {
	p50, p99, verdict := "", "", ""
	if len(f.waits) > 0 {
		p50, p99 = fmt.Sprintf("%.1f", f.percentile(50).Seconds()*1000), fmt.Sprintf("%.1f", f.percentile(99).Seconds()*1000)
	}
	if goal, met := t.goal(f); goal != "" {
		verdict = map[bool]string{true: "met: ", false: "MISSED: "}[met] + goal
	}
	each := func(cpu time.Duration) int64 { return cpu.Microseconds() / int64(t.count) }
	fmt.Printf(columns, t, t.count, fmt.Sprintf("%.2f", f.took.Seconds()), t.rate(f), p50, p99, each(f.nodes), each(f.client), verdict)
}

func (t trial) rate(f figures) int { return int(float64(t.count) / f.took.Seconds()) }

// goal is what a hub server or a scanner needs of the trial, if anything.
func (t trial) goal(f figures) (goal string, met bool) {
	atLeast := func(rate int) (string, bool) { return fmt.Sprint(rate, " a second"), t.rate(f) >= rate }
	switch {
	case t.roundTrip == 0 || t.event != small || t.mode == "alone":
		return "", false
	case t.roundTrip == farther:
		return "5 s", f.took <= 5*time.Second
	case t.mode == "paced":
		return "a p99 of 75 ms", f.percentile(99) < 75*time.Millisecond
	case t.mode == "van":
		return "under two round trips", f.percentile(50) < 2*t.roundTrip
	case t.mode == "puts" || t.mode == "backlog":
		return atLeast(2000)
	case t.way == "python" || t.way == "typescript":
		return atLeast(5000)
	}
	return atLeast(10_000)
}
