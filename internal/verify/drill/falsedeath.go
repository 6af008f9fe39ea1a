package drill

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/verify/audit"
	"github.com/parcelwise/waybill/internal/verify/drill/rig"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

const (
	// shortestLease is how long an owner goes on, at least, when its peers fall silent.
	shortestLease = 500 * time.Millisecond
	baitTime      = 3 * time.Second
)

// falseDeath gives shards two owners at once. After a pause or a silent cut the
// old owner's lease is over before a successor stands, and that alone stops it.
// But peers that are refused take it for dead and replace it at once, while it
// hears only silence. For the rest of its lease, nothing but the rule that
// answers need a majority keeps it from giving wrong ones.
func (s *strike) falseDeath() error {
	n := s.victim()
	keys, err := s.keysOwnedBy(n)
	if err != nil {
		return err
	}
	var flows []rig.Flow
	for _, other := range s.others(n) {
		flows = append(flows, rig.Flow{From: ip(other), To: ip(n)})
	}
	s.begin(n)
	if err := errors.Join(s.firewall.Reject(flows...), s.firewall.Drop(catalogOf(n)...)); err != nil {
		return err
	}
	end := s.fault.Start.Add(baitTime)
	ctx, cancel := context.WithDeadline(s.ctx, end)
	defer cancel()

	var baits []*bait
	var asking sync.WaitGroup
	firstBait := audit.Forever
	for _, key := range keys {
		for _, b := range s.layBaits(end, n, []string{key}) {
			firstBait = min(firstBait, time.Since(s.fault.Start))
			baits = append(baits, b)
			asking.Go(func() { b.response = s.prober.ask(ctx, trace.Probe, n, b.request) })
		}
	}
	asking.Wait()

	// Baits that come after the lease show no more than any cut does.
	s.note("first bait after %s", audit.Brief(firstBait))
	s.figures = append(s.figures, atMost(s.fault.Kind+": first bait after", firstBait, shortestLease))
	s.countBites(baits)
	return s.hold()
}
