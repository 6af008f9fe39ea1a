// Package report turns trials into a table, a plot and a line of JSON. The
// table is also how trials are saved, so a pasted one can be plotted again.
package report

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// Limit is the p99 that a rate must meet, in milliseconds.
const Limit = 50

// Verdict says how a trial ended.
type Verdict string

// A trial that is Failed broke down, and says nothing about speed.
const (
	Passed Verdict = "ok"
	Slow   Verdict = "slow"
	Failed Verdict = "error"
	Wrong  Verdict = "WRONG"
)

// Trial is a row of the table.
type Trial struct {
	System string
	// Offered and Applied are writes a second.
	Offered, Applied float64
	// The waits are in milliseconds.
	P50, P99, P999 float64
	// CPU is microseconds a write and Memory is MiB, both for all three replicas.
	CPU, Memory float64
	Verdict     Verdict
}

// Best returns a system's fastest passing trial. A wrong answer voids them all.
func Best(trials []Trial, system string) (best Trial, found bool) {
	for _, t := range trials {
		switch {
		case t.System != system:
		case t.Verdict == Wrong:
			return Trial{}, false
		case t.Verdict == Passed && t.Applied > best.Applied:
			best, found = t, true
		}
	}
	return best, found
}

// Table is kept narrow, so that a whole run fits on a screen.
func Table(trials []Trial) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 1, ' ', 0)
	fmt.Fprintln(table, "system\toffer\tdone/s\tp50\tp99\tp99.9\tcpu\tMiB\tend")
	for _, t := range trials {
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%s\t%s\t%s\t%.0f\t%.0f\t%s\n",
			t.System, t.Offered, t.Applied, wait(t.P50), wait(t.P99), wait(t.P999), t.CPU, t.Memory, t.Verdict)
	}
	table.Flush()
	return text.String()
}

func wait(millis float64) string {
	switch {
	case math.IsInf(millis, 1):
		return "inf"
	case millis < 99.95:
		return strconv.FormatFloat(millis, 'f', 1, 64)
	default:
		return strconv.FormatFloat(millis, 'f', 0, 64)
	}
}

// Parse finds the rows of tables in text, and passes over all other lines.
func Parse(text string) (trials []Trial) {
	for line := range strings.Lines(text) {
		var t Trial
		_, err := fmt.Sscan(line, &t.System, &t.Offered, &t.Applied, &t.P50, &t.P99, &t.P999, &t.CPU, &t.Memory, &t.Verdict)
		if err == nil && slices.Contains([]Verdict{Passed, Slow, Failed, Wrong}, t.Verdict) {
			trials = append(trials, t)
		}
	}
	return trials
}

// JSON gives each system's best trial. One with none has 0 writes a second, and a p99 of null.
func JSON(trials []Trial, systems []string) string {
	var members []string
	for _, system := range systems {
		best, found := Best(trials, system)
		p99 := "null"
		if found {
			p99 = wait(best.P99)
		}
		members = append(members, fmt.Sprintf(`%q:{"writes_per_s":%.0f,"p99_ms":%s}`, system, best.Applied, p99))
	}
	return "{" + strings.Join(members, ",") + "}"
}
