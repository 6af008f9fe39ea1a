package audit

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/parcelwise/waybill/internal/verify/trace"
)

// Report is the result of an audit.
type Report struct {
	// Verdicts is indexed by Promise.
	Verdicts []Verdict `json:"verdicts"`
	Counts   Counts    `json:"counts"`
	// Start is when the first write was due.
	Start   time.Time `json:"start"`
	Waits   Waits     `json:"waits"`
	Impacts []Impact  `json:"faults"`
	// Calm is Waits without the faults, and the 15 s after each.
	Calm Waits `json:"calm"`
	// Normal is the p99 up to which latency was taken for normal.
	Normal   time.Duration `json:"normal_ns"`
	Timeline *Timeline     `json:"-"`
}

func newReport(t *tally, timeline *Timeline, faults []trace.Fault) *Report {
	r := &Report{Verdicts: t.verdicts[:], Counts: t.counts, Timeline: timeline, Impacts: timeline.impacts(faults), Normal: timeline.Normal(faults)}
	for p, about := range promises {
		v := &r.Verdicts[p]
		v.Promise, v.Text, v.CasesAre = about.name, about.text, about.cases
	}
	var all waits
	for i, index := range timeline.indexes() {
		if i == 0 {
			r.Start = time.UnixMicro(index * int64(tick))
		}
		all.merge(timeline.ticks[index])
	}
	r.Waits, r.Calm = all.summary(), timeline.outside(faults)
	return r
}

// Broken returns the names of the promises that were broken.
func (r *Report) Broken() []string {
	var names []string
	for _, v := range r.Verdicts {
		if v.Violations > 0 && !v.NotJudged {
			names = append(names, v.Promise)
		}
	}
	return names
}

// Print writes the report for people.
func (r *Report) Print(out io.Writer) {
	c, w := r.Counts, r.Waits
	fmt.Fprintf(out, "%d exchanges on %d keys. %d writes: %d applied, %d refused, %d never settled.\n",
		c.Exchanges, c.Keys, c.Writes, c.Applied, c.Refused, c.Open)
	if c.Unread > 0 {
		fmt.Fprintf(out, "%d acknowledged writes were never read back, so their loss could go unseen.\n", c.Unread)
	}
	if c.Expired > 0 {
		fmt.Fprintf(out, "%d acknowledged writes were not read back before their records expired.\n", c.Expired)
	}
	if c.Reborn > 0 {
		fmt.Fprintf(out, "%d keys may have been written after they had expired, so their records were not checked.\n", c.Reborn)
	}
	if c.Undecided > 0 {
		fmt.Fprintf(out, "Porcupine ran out of time on %d keys, which have only the ledger's check.\n", c.Undecided)
	}
	if c.Mixed > 0 {
		fmt.Fprintf(out, "%d keys had both writes and follow-ups, so their records were not checked.\n", c.Mixed)
	}
	fmt.Fprintf(out, "Clean-link writes: p50 %s, p99 %s, p99.9 %s, longest %s, %d with no final answer.\n\n",
		Brief(w.P50), Brief(w.P99), Brief(w.P999), Brief(w.Longest), w.Unanswered)
	r.printVerdicts(out)
	r.printImpacts(out)
	r.printExamples(out)
}

func (r *Report) printVerdicts(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PROMISE\tVERDICT\tCASES\tACROSS FAULTS\t")
	for p, v := range r.Verdicts {
		status, across := v.Status(), fmt.Sprint(v.AcrossFaults)
		if v.Violations > 0 {
			status = fmt.Sprintf("%s (%d)", status, v.Violations)
		}
		if Promise(p) == WellFormed {
			across = "-" // Counted before the faults are known.
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\n", v.Promise, status, v.Cases, across, v.Text)
	}
	table.Flush()
}

func (r *Report) printImpacts(out io.Writer) {
	if len(r.Impacts) == 0 {
		return
	}
	fmt.Fprintf(out, "\nFaults, as clean-link writes felt them (normal is p99 <= %s in every tenth of a second):\n", Brief(r.Normal))
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "AT\tFAULT\tNODES\tLASTED\tLONGEST WAIT\tATTEMPTS (MOST)\tNORMAL AFTER\tONCE UNDONE: WAIT, NORMAL\t")
	for _, i := range r.Impacts {
		f := i.Fault
		fmt.Fprintf(table, "%.1fs\t%s\t%s\t%s\t%s\t%.2f (%d)\t%s\t%s, %s\t%s\n",
			f.Start.Sub(r.Start).Seconds(), f.Kind, strings.Join(f.Nodes, ","), Brief(f.End.Sub(f.Start)),
			Brief(i.During.Longest), i.Stricken.Attempts, i.During.MostAttempts, Brief(i.NormalAfterStart),
			Brief(i.After.Longest), Brief(i.NormalAfterEnd), f.Detail)
	}
	table.Flush()
	fmt.Fprintf(out, "Outside the faults and the %s after each: %d writes, p50 %s, p99 %s, p99.9 %s, longest %s.\n",
		aftermath, r.Calm.Writes, Brief(r.Calm.P50), Brief(r.Calm.P99), Brief(r.Calm.P999), Brief(r.Calm.Longest))
}

func (r *Report) printExamples(out io.Writer) {
	const maxLine = 1200
	for _, v := range r.Verdicts {
		for _, example := range v.Examples {
			fmt.Fprintf(out, "\n%s: %s\n", v.Promise, example.Summary)
			for _, line := range slices.Compact(slices.Clone(example.Evidence)) {
				fmt.Fprintf(out, "    %.*s\n", maxLine, line)
			}
		}
	}
}

// Brief formats a wait to about three digits.
func Brief(d time.Duration) string {
	switch {
	case d == Forever:
		return "forever"
	case d >= time.Second:
		return fmt.Sprintf("%.2fs", d.Seconds())
	case d >= 10*time.Millisecond || d == 0:
		return fmt.Sprintf("%dms", d.Milliseconds())
	}
	return fmt.Sprintf("%.1fms", d.Seconds()*1000)
}
