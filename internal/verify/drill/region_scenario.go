package drill

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/verify/audit"
	"github.com/parcelwise/waybill/internal/verify/drill/rig"
	"github.com/parcelwise/waybill/internal/verify/load"
	"github.com/parcelwise/waybill/internal/verify/load/meter"
)

const (
	// spell is how long the routes are measured for, with and without loss.
	spell     = 15 * time.Second
	usualLoss = 0.001
	// darkness outlasts two checkpoints, so the shared log has moved on when the region returns.
	darkness = 25 * time.Second
	// backlogTime is what a region's own clients get, after its return, to send what fell due meanwhile.
	backlogTime = 15 * time.Second
)

// ownerRegions returns the two that are nearest to each other.
func (d *drill) ownerRegions() []int {
	trips := d.Regions.RoundTrips
	return [][]int{{0, 1}, {0, 2}, {1, 2}}[slices.Index(trips, slices.Min(trips))]
}

// gatherOwners moves all owners to those two.
func (s *strike) gatherOwners() error {
	var zones, names []string
	for _, region := range s.ownerRegions() {
		for _, n := range s.nodesIn(region) {
			zones, names = append(zones, n.Zone), append(names, n.Name)
		}
	}
	if err := s.admin(s.members(), "config", "set", "owner-zones", strings.Join(zones, ",")); err != nil {
		return err
	}
	return s.awaitShards(func(shard admin.Shard) bool { return slices.Contains(names, shard.Owner) })
}

func (s *strike) regionsCalm() error {
	s.begin()
	return sleep.For(s.ctx, spell)
}

func (s *strike) regionsLossy() error {
	s.begin()
	return errors.Join(s.regions.Reroute(s.Regions.RoundTrips, usualLoss), sleep.For(s.ctx, spell))
}

func (s *strike) regionOutage() error { return s.loseRegion(func(...*node) error { return nil }) }

func (s *strike) regionBlackout() error { return s.loseRegion(s.cutPower) }

// loseRegion takes away one that owns shards, and returns once it has them again and its clients count again. The drill's own probes are in another.
func (s *strike) loseRegion(harm func(...*node) error) error {
	region := slices.DeleteFunc(s.ownerRegions(), func(region int) bool { return region == s.Regions.Home })[0]
	nodes := s.nodesIn(region)
	s.begin(nodes...)
	s.clients.SetAway(region, time.Now().Add(darkness+backlogTime))
	s.regions.CutOff(region, true)
	err := errors.Join(harm(nodes...), sleep.For(s.ctx, time.Until(s.fault.Start.Add(darkness))))
	s.end()
	if err = errors.Join(err, s.mend()); err != nil {
		return err
	}
	if err = s.cluster.WaitReady(s.ctx); err == nil {
		err = s.awaitShards(func(admin.Shard) bool { return true })
	}
	s.note("had its shards again after %.1fs", time.Since(s.fault.End).Seconds())
	// A quick return must not keep the region's own clients from being judged.
	err = errors.Join(err, sleep.For(s.ctx, time.Until(s.fault.End.Add(backlogTime))))
	s.turn = time.Now()
	return err
}

func (o *outcome) regionFigures() (figures []figure) {
	const ms = time.Millisecond
	for _, s := range o.strikes {
		switch f, waits := s.fault, o.report.Timeline; f.Kind {
		case "regions-calm":
			figures = append(figures, o.routeFigures(s, 50, true)...)
			figures = append(figures, o.staleFigure(s))
		case "regions-lossy":
			figures = append(figures, o.routeFigures(s, 150, false)...)
		case "region-outage", "region-blackout":
			back := waits.Between(f.End, s.turn.Add(scriptCalm/2))
			figures = append(figures,
				longestWait(f.Kind, afterSilence, waits.Between(f.Start, f.End)),
				atMost(f.Kind+": p99 after the failover", waits.Between(f.Start.Add(afterSilence), f.End).P99, 100*ms),
				longestWait(f.Kind+", the return", 500*ms, back),
				figure{what: f.Kind + ", the return: p99", got: audit.Brief(back.P99), met: true})
		default:
			figures = append(figures, figure{what: f.Kind + ": longest wait", got: audit.Brief(waits.Between(f.Start, f.End).Longest), met: true})
		}
	}
	return figures
}

// seconds returns the whole ones of the load that a spell covers.
func (s *strike) seconds() (first, end int) {
	return int(s.fault.Start.Sub(s.zero).Seconds()) + 1, int(s.fault.End.Sub(s.zero).Seconds())
}

func (o *outcome) staleFigure(s *strike) figure {
	var all meter.Series
	for _, route := range o.result.Routes {
		all = append(all, route.Series...)
	}
	sum, err := all.Sum(s.seconds())
	met := err == nil && o.MaxStale > 0 && sum.Reads.Count > 0 && sum.Reads.P50 <= 5
	return figure{s.fault.Kind + ": p50 of stale reads", fmt.Sprintf("%v (p99 %v)", sum.Reads.P50, sum.Reads.P99), "<= 5.0 ms", met, true}
}

// routeFigures judges medians route by route, as a region's own may lie between two.
func (o *outcome) routeFigures(s *strike, p99 meter.Millis, medians bool) (figures []figure) {
	add := func(what string, series meter.Series, of func(meter.Waits) meter.Millis, limit meter.Millis) {
		sum, err := series.Sum(s.seconds())
		got := of(sum.Writes)
		figures = append(figures, figure{s.fault.Kind + ": " + what, got.String(), "<= " + limit.String(), err == nil && sum.Writes.Count > 0 && got <= limit, true})
	}
	for region := range rig.RegionCount {
		var all meter.Series
		name := load.RegionName(region)
		for _, route := range o.result.Routes {
			if route.From != name {
				continue
			}
			if all = append(all, route.Series...); medians {
				add(fmt.Sprintf("p50 from %s to owners in %s", name, route.Owner), route.Series, func(w meter.Waits) meter.Millis { return w.P50 }, route.Need+5)
			}
		}
		add("p99 from "+name, all, func(w meter.Waits) meter.Millis { return w.P99 }, p99)
	}
	return figures
}
