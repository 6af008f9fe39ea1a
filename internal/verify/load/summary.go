package load

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/parcelwise/waybill/internal/verify/load/meter"
	"github.com/parcelwise/waybill/internal/verify/load/usage"
)

const (
	// lateLimit is the generator's lateness at p99 beyond which it colours the figures.
	lateLimit meter.Millis = 5
	// maxListedNodes keeps a fleet's summary short. The JSON has every node.
	maxListedNodes = 12
)

// WriteSummary writes r for people to read.
func (r *Result) WriteSummary(out io.Writer) {
	r.writeHeadline(out)
	r.writeRoutes(out)
	r.writeWaits(out)
	r.writeAging(out)
	r.writeWritten(out)
	r.writeUsage(out)
	r.writeChecks(out)
}

func (r *Result) writeHeadline(out io.Writer) {
	s := r.Shape
	if r.Part != 0 {
		fmt.Fprintf(out, "Part %d of %d. The counters' stored totals are checked when the parts are merged.\n", r.Part, s.Parts)
	}
	if s.Rate > 0 {
		fmt.Fprintf(out, "Offered   %.0f writes/s from %d scanners and %d hub servers\n", s.Rate, s.Scanners, s.Hubs)
	}
	if s.Hot.Rate > 0 {
		fmt.Fprintf(out, "Offered   %.0f hot writes/s from %d writers to one shard (counters: %d), and %.0f/s were applied\n",
			s.Hot.Rate, s.Hot.Writers, s.Hot.Counters, float64(r.Figures.HotApplied)/float64(max(1, r.Seconds)))
	}
	fmt.Fprintf(out, "Measured  %d s, after a warm-up of %v that is left out; %d shards, window %v, seed %d\n",
		r.Seconds, s.Warmup, r.Shards, r.Window, s.Seed)
	fmt.Fprintf(out, "Applied   %.0f writes/s, with p99 %v on clean links\n\n", r.WritesPerSecond, r.P99)
}

func (r *Result) writeWaits(out io.Writer) {
	f := r.Figures
	table := tabwriter.NewWriter(out, 0, 0, 3, ' ', tabwriter.AlignRight)
	const name = "%-24s\t"
	fmt.Fprintf(table, name+"count\tp50\tp99\tp99.9\tmax\tunanswered\t\n", "")
	row := func(title string, w meter.Waits) {
		if w.Count > 0 {
			fmt.Fprintf(table, name+"%d\t%v\t%v\t%v\t%v\t%d\t\n", title, w.Count, w.P50, w.P99, w.P999, w.Max, w.Unanswered)
		}
	}
	row("writes, clean links", f.Writes)
	row("writes, bad links", f.BadWrites)
	row("hot writes, clean links", f.HotWrites)
	row("hot writes, bad links", f.BadHotWrites)
	row("reads, clean links", f.Reads)
	row("histories, clean links", f.Histories)
	row("reads, bad links", f.BadReads)
	row("retries of old ids", f.Retries)
	row("follow-ups landed", f.Landings)
	row("the generator's lateness", f.Lateness)
	table.Flush()

	c := r.Counts
	fmt.Fprintf(out, "\nWrites    %d applied, %d not applied, %d unknown, %d never sent (with the warm-up)\n",
		c.Applied, c.NotApplied, c.Unknown, c.NotSent)
	fmt.Fprintf(out, "Attempts  %.3f a write on clean links, %.3f on bad links\n", c.Clean.PerWrite(), c.Bad.PerWrite())
	if c.Churned > 0 {
		fmt.Fprintf(out, "Churn     %d clients were replaced\n", c.Churned)
	}
}

func (r *Result) writeUsage(out io.Writer) {
	if r.CPUPerWrite > 0 {
		fmt.Fprintf(out, "Nodes     %.1f µs of CPU a write, %.2f cores in all\n", r.CPUPerWrite, cores(r.Nodes))
	}
	nodes := r.Nodes
	if len(nodes) > maxListedNodes {
		nodes = []usage.Report{slices.MaxFunc(nodes, func(a, b usage.Report) int { return int(a.PeakBytes - b.PeakBytes) })}
		fmt.Fprintf(out, "          of %d nodes, the one with the most memory:\n", len(r.Nodes))
	}
	for _, n := range nodes {
		if len(n.Series) == 0 {
			fmt.Fprintf(out, "          %s: could not be sampled\n", n.Name)
			continue
		}
		fmt.Fprintf(out, "          %s: %.2f cores, %d MiB at the peak, %d MiB at the end\n",
			n.Name, n.Cores, n.PeakBytes>>20, n.EndBytes>>20)
	}
	var peak int64
	for _, g := range r.Generators {
		peak = max(peak, g.PeakBytes)
	}
	fmt.Fprintf(out, "Load      %.2f cores, at most %d MiB a process\n", cores(r.Generators), peak>>20)
	if late := r.Figures.Lateness.P99; late > lateLimit {
		fmt.Fprintf(out, "          The generator was itself %v late at p99, and the waits include that. Give it more cores.\n", late)
	}
}

func (r *Result) writeChecks(out io.Writer) {
	final := r.Final
	parcels := fmt.Sprintf("all %d parcels", final.AllParcels)
	if final.Parcels < final.AllParcels {
		parcels = fmt.Sprintf("a random %d of the %d parcels", final.Parcels, final.AllParcels)
	}
	fmt.Fprintf(out, "Retried   %d old ids got their original results, and %d had expired\n", r.Retried.Original, r.Retried.Expired)
	if final.Failure != "" {
		fmt.Fprintf(out, "THE FINAL CHECK COULD NOT BE FINISHED: %s\n", final.Failure)
	} else {
		fmt.Fprintf(out, "Read back %d counters, and %s with their histories\n", final.Counters, parcels)
	}
	if final.Drivers > 0 {
		fmt.Fprintf(out, "          and the cash of %d drivers, which follow-ups had brought them\n", final.Drivers)
	}
	if r.Wrong.Count == 0 {
		fmt.Fprintln(out, "No wrong answer.")
		return
	}
	fmt.Fprintf(out, "%d WRONG ANSWERS, which void the figures: %v\n", r.Wrong.Count, r.Wrong.ByCheck)
	for _, example := range r.Wrong.Examples {
		fmt.Fprintln(out, "  "+example)
	}
}
