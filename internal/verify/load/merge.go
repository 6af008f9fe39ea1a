package load

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/parcelwise/waybill/internal/verify/load/ledger"
	"github.com/parcelwise/waybill/internal/verify/load/meter"
	"github.com/parcelwise/waybill/internal/verify/load/usage"
)

// Merge joins the results of all the parts of a run, and checks the counters,
// which the parts share. It does not need the cluster.
func Merge(parts []*Result) (*Result, error) {
	parts = slices.SortedFunc(slices.Values(parts), func(a, b *Result) int { return cmp.Compare(a.Part, b.Part) })
	if err := checkParts(parts); err != nil {
		return nil, err
	}
	first := parts[0]
	whole := &Result{
		Shape: first.Shape, Shards: first.Shards, Window: first.Window,
		Zero: first.Zero, Seconds: first.Seconds, Nodes: first.Nodes, Routes: first.Routes,
	}
	var findings ledger.Findings
	var series []meter.Series
	var totals []*ledger.Totals
	for _, part := range parts {
		whole.add(part)
		findings.Merge(part.Wrong)
		series = append(series, part.Series)
		totals = append(totals, part.Totals)
	}
	if whole.Final.Failure == "" {
		if err := ledger.CheckTotals(totals, &findings); err != nil {
			return nil, err
		}
	}
	whole.Wrong = findings.Wrong()

	var err error
	if whole.Series, err = meter.Merge(series); err != nil {
		return nil, err
	}
	if err := whole.sumUp(); err != nil {
		return nil, err
	}
	for i := range whole.Series {
		whole.Series[i].DropHistograms()
	}
	unsampled := slices.ContainsFunc(whole.Nodes, func(n usage.Report) bool { return len(n.Series) < 2 })
	if whole.WritesPerSecond > 0 && !unsampled {
		whole.CPUPerWrite = 1e6 * cores(whole.Nodes) / whole.WritesPerSecond
	}
	return whole, nil
}

func checkParts(parts []*Result) error {
	if len(parts) == 0 {
		return errors.New("there are no results to merge")
	}
	if want := parts[0].Shape.Parts; len(parts) != want {
		return fmt.Errorf("the run had %d parts, and %d are here", want, len(parts))
	}
	for i, part := range parts {
		switch {
		case !reflect.DeepEqual(part.Shape, parts[0].Shape):
			return fmt.Errorf("parts %d and %d differ in their seed or their load", parts[0].Part, part.Part)
		case part.Part != i+1:
			return fmt.Errorf("part %d is missing", i+1)
		case part.Totals == nil && part.Final.Failure == "":
			return fmt.Errorf("part %d has no account of the counters", part.Part)
		}
	}
	return nil
}

func (r *Result) add(part *Result) {
	r.Seconds = min(r.Seconds, part.Seconds)
	r.Counts.add(part.Counts)
	r.Retried.Original += part.Retried.Original
	r.Retried.Expired += part.Retried.Expired
	r.Final.Settled += part.Final.Settled
	r.Final.Counters += part.Final.Counters
	r.Final.Drivers += part.Final.Drivers
	r.Final.Parcels += part.Final.Parcels
	r.Final.AllParcels += part.Final.AllParcels
	r.Final.Failure = cmp.Or(r.Final.Failure, part.Final.Failure)
	r.Generators = append(r.Generators, part.Generators...)
}

func cores(processes []usage.Report) (sum float64) {
	for _, p := range processes {
		sum += p.Cores
	}
	return sum
}
