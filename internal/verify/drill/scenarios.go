package drill

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/verify/audit"
	"github.com/parcelwise/waybill/internal/verify/load"
	"github.com/parcelwise/waybill/internal/verify/load/usage"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

// scenario is a drill with a fixed script and targets. Its Rate is taken to be
// half of the best that the cluster can do.
type scenario struct {
	name, about string
	// script lists its faults. Without any, it runs for Duration, and watch runs meanwhile.
	script []string
	watch  func(ctx context.Context, d *drill, end time.Time)
	shape  func(*load.Config)
	// prepare runs before any load.
	prepare func(*strike) error
	// figures measures what the faults did not measure themselves.
	figures func(*outcome) []figure
}

// figure is one measurement against its target.
type figure struct {
	what, got, target string
	met               bool
	// needsRoom means that a slow machine alone could miss the target.
	needsRoom bool
}

// outcome is a finished drill.
type outcome struct {
	*drill
	ctx    context.Context
	result *load.Result
	report *audit.Report
}

var scenarios = []scenario{
	{
		name: "failover", about: "the longest wait after each way for a node to fail",
		script:  strings.Fields("kill stop silent-death pause cut cut-out cut-in cut-dial stalled-disk rolling-restart"),
		figures: (*outcome).failoverFigures,
	},
	{
		name: "calm", about: "twice --rate and no faults: no owner may change",
		shape: func(c *load.Config) { c.Rate *= 2 }, watch: watchOwners, figures: (*outcome).calmFigures,
	},
	{name: "zombie", about: "what an owner does once it is replaced, asleep or awake", script: strings.Fields("zombie zombie-cut false-death")},
	{
		name: "storm", about: "5,000 clients on one shard, whose owner dies",
		script: []string{"storm"}, figures: (*outcome).stormFigures,
	},
	{
		name: "crude", about: "twice --rate, from clients that resend every 50 ms",
		shape: func(c *load.Config) { c.Rate, c.Crude = 2*c.Rate, 1 }, watch: watchOverload, figures: (*outcome).overloadFigures,
	},
	{
		name: "overload", about: "six times --rate, from clients that resend every 50 ms",
		shape: func(c *load.Config) { c.Rate, c.Crude = 6*c.Rate, 1 }, watch: watchOverload, figures: (*outcome).overloadFigures,
	},
	{
		name: "disks", about: "each harm to a disk, and the time to repair it",
		script:  strings.Fields("empty-disk old-disk amnesia-empty amnesia-old amnesia-image truncated-disk flipped-disk full-disk failed-sync power-loss power-loss-all failed-sync-all"),
		figures: (*outcome).diskFigures,
	},
	{
		name: "outage", about: "every client connects anew after all nodes were down (give --secure)",
		script: strings.Fields("kill-all blackout kill-all"),
	},
	{
		name: "catalog", about: "writes and a failover while the catalog is down",
		script: []string{"catalog-down"}, figures: (*outcome).catalogFigures,
	},
	{name: "moves", about: "joins, moves and drains, with kills and cuts", script: strings.Fields("join move move drain join move destroy drain")},
	{
		name: "migration", about: "5,000 clients on one shard, which moves away and back (give --nodes 6)",
		script: []string{"migration"}, figures: (*outcome).failoverFigures,
	},
	{
		name: "zone", about: "the longest wait after each way to lose a zone (give --nodes 6 or more)",
		script: strings.Fields("zone-kill zone-death zone-cut"), figures: (*outcome).failoverFigures,
	},
	{
		name: "regions", about: "clients in three regions and owners in two, through a region's loss and return (give --regions)",
		script:  strings.Fields("regions-calm regions-lossy region-outage region-blackout replicas"),
		prepare: (*strike).gatherOwners, figures: (*outcome).regionFigures,
	},
}

// printFigures returns how many of the scenario's targets were missed or not measured.
func (d *drill) printFigures(ctx context.Context, out io.Writer, result *load.Result, report *audit.Report) (missed int) {
	if d.Scenario == "" {
		return 0
	}
	var figures []figure
	for _, s := range d.strikes {
		figures = append(figures, s.figures...)
	}
	figures = append(figures, d.watched...)
	if d.scenario.figures != nil {
		figures = append(figures, d.scenario.figures(&outcome{d, ctx, result, report})...)
	}
	made, planned := len(d.strikes), len(d.scenario.script)
	if planned > 0 {
		figures = append(figures, figure{"faults made", fmt.Sprint(made), fmt.Sprint(planned), made == planned, true})
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\nSCENARIO %s\tMEASURED\tTARGET\t\n", d.Scenario)
	for _, f := range figures {
		verdict := "met"
		if f.needsRoom && d.room.lacking {
			verdict = "not judged"
		} else if !f.met {
			verdict = "MISSED"
			missed++
		} else if f.target == "" {
			verdict = ""
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", f.what, f.got, f.target, verdict)
	}
	table.Flush()
	return missed
}

func atMost(what string, got, limit time.Duration) figure {
	return figure{what, audit.Brief(got), "<= " + audit.Brief(limit), got <= limit, true}
}

func longestWait(what string, limit time.Duration, waits ...audit.Waits) figure {
	var longest time.Duration
	for _, w := range waits {
		longest = max(longest, w.Longest)
		if w.Unanswered > 0 {
			longest = audit.Forever
		}
	}
	return atMost(what+": longest wait", longest, limit)
}

const (
	afterKill    = 500 * time.Millisecond
	afterSilence = 2 * time.Second
)

func (o *outcome) failoverFigures() (figures []figure) {
	for _, i := range o.report.Impacts {
		limit := afterSilence
		if slices.Contains([]string{"kill", "stop", "rolling-restart", "migration"}, i.Fault.Kind) {
			limit = afterKill
		}
		figures = append(figures, longestWait(i.Fault.Kind, limit, i.During, i.After))
	}
	return figures
}

func (o *outcome) catalogFigures() (figures []figure) {
	for _, s := range o.strikes {
		before := o.report.Timeline.Between(s.fault.Start, s.turn.Add(-afterKill))
		figures = append(figures,
			figure{"catalog down: writes answered", fmt.Sprint(before.Answered), "> 0", before.Answered > 0, false},
			longestWait("catalog down", afterKill, before),
			longestWait("catalog down, and a node killed", afterKill, o.report.Timeline.Between(s.turn, s.fault.End)))
	}
	return figures
}

func (o *outcome) diskFigures() (figures []figure) {
	for _, s := range o.strikes {
		figures = append(figures, atMost(s.fault.Kind+": ready again after", s.recovery, readyLimit))
	}
	saved := o.report.Verdicts[audit.Saved]
	return append(figures, figure{"acknowledged writes lost", fmt.Sprintf("%d of %d", saved.Violations, saved.Cases), "0", saved.Violations == 0, false})
}

func (o *outcome) stormFigures() []figure {
	if len(o.strikes) == 0 || o.strikes[0].hot == nil {
		return []figure{{what: "the hot shard got a new owner", got: "no", target: "yes"}}
	}
	f, hot := o.strikes[0].fault, o.strikes[0].hot
	lost := map[uint32]bool{}
	for _, shard := range hot.lost {
		lost[shard] = true
	}
	measure := func(keep func(shard uint32) bool) (*audit.Timeline, error) {
		return audit.Measure(o.ctx, []string{o.traceDir()}, func(x *trace.Exchange) bool { return keep(api.ShardOf(x.Request.Key(), o.Shards)) })
	}
	onHot, err := measure(func(shard uint32) bool { return shard == hot.shard })
	if err != nil {
		return []figure{{what: "reading the trace", got: err.Error()}}
	}
	elsewhere, err := measure(func(shard uint32) bool { return !lost[shard] })
	if err != nil {
		return []figure{{what: "reading the trace", got: err.Error()}}
	}
	// Means over the whole storm would hide the failover, so these cover only it and the second after.
	stranded := onHot.Between(f.Start, hot.succeeded)
	others := elsewhere.Between(f.Start, hot.succeeded.Add(time.Second))
	return []figure{
		{"hot shard: attempts a stranded write", fmt.Sprintf("%.2f over %d writes, and %d at most", stranded.Attempts, stranded.Writes, stranded.MostAttempts),
			"<= 2", stranded.Attempts <= 2 && stranded.Writes > 0, true},
		{"hot shard: longest wait", audit.Brief(onHot.Between(f.Start, f.End).Longest), "", true, false},
		atMost("shards owned elsewhere: p99 during the failover", others.P99, 100*time.Millisecond),
		atMost("latency normal after the new owner starts", max(
			onHot.Recovery(hot.succeeded, f.End, o.report.Normal),
			o.report.Timeline.Recovery(hot.succeeded, f.End, o.report.Normal)), 3*time.Second),
		{"forwards a request", "not visible to clients", "", true, false},
	}
}

func (o *outcome) calmFigures() []figure {
	return []figure{atMost("p99", o.report.Waits.P99, 50*time.Millisecond)}
}

func (o *outcome) overloadFigures() []figure {
	goodput, best := o.result.WritesPerSecond, 2*o.Rate
	figures := []figure{{"goodput", fmt.Sprintf("%.0f writes/s, %.0f%% of twice --rate", goodput, 100*goodput/best), ">= 80%", goodput >= 0.8*best, true}}
	for _, n := range o.result.Nodes {
		figures = append(figures, memoryFigure(n))
	}
	return figures
}

// memoryFigure takes memory for bounded if the last quarter of the run added
// little to it. A queue that grew all along would add a third.
func memoryFigure(n usage.Report) figure {
	var early, late int64
	for i, point := range n.Series {
		late = max(late, point.Bytes)
		if i < len(n.Series)*3/4 {
			early = late
		}
	}
	got := fmt.Sprintf("%d MiB by three quarters, %d MiB by the end", early>>20, late>>20)
	return figure{n.Name + ": peak memory", got, "grows <= 10%", early > 0 && late <= early*11/10, false}
}

// watchOwners counts the shards whose term rose. Any change of owner raises it.
func watchOwners(ctx context.Context, d *drill, end time.Time) {
	before, errBefore := d.terms(ctx)
	_ = sleep.For(ctx, time.Until(end))
	after, errAfter := d.terms(ctx)
	f := figure{what: "shards that changed owner or term", target: "0", needsRoom: true}
	if errBefore != nil || errAfter != nil {
		f.got = fmt.Sprintf("unknown: %v, %v", errBefore, errAfter)
	} else {
		changed := 0
		for shard := range before {
			if before[shard] != after[shard] {
				changed++
			}
		}
		f.got, f.met = fmt.Sprintf("%d in %v", changed, end.Sub(d.zero)), changed == 0
	}
	d.watched = append(d.watched, f)
}

// watchOverload marks the whole run as an outage: with more load than it can
// take, no store can bound a wait that starts when a write is due.
func watchOverload(ctx context.Context, d *drill, end time.Time) {
	watchOwners(ctx, d, end)
	d.trace.Fault(trace.Fault{Kind: d.Scenario, Start: d.zero, End: time.Now().Add(load.Standard(0, 0).Drain), Outage: true})
}

// terms returns the highest term that any node knows for each shard.
func (d *drill) terms(ctx context.Context) ([]uint64, error) {
	terms := make([]uint64, d.Shards)
	for _, n := range d.members() {
		owners, err := d.owners(ctx, n)
		if err != nil {
			return nil, err
		}
		for shard, term := range owners.Terms[:min(len(owners.Terms), d.Shards)] {
			terms[shard] = max(terms[shard], term)
		}
	}
	if shard := slices.Index(terms, 0); shard >= 0 {
		return nil, fmt.Errorf("no node knows the term of shard %d", shard)
	}
	return terms, nil
}
