package catalog

// A disk that has gone back by a moment may fail no mark, as those are of the shards' log. Its member may then have
// forgotten an edit, and could elect one that never had it. But the node that still has the edit shows a later map.
// Members that are behind it therefore start one at a time, so that the first majority has one that is not.
// Their turns begin only when a member with the edit runs, or none is left.

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/internal/base/sleep"
)

// turnTime is how long each majority has to elect a leader.
const turnTime = 5 * time.Second

// standBack returns once the catalog works without this member, or it is this one's turn.
func (s *seat) standBack(ctx context.Context) {
	c, had := s.c, s.c.loaded
	if had == nil || !c.startedUnproven() {
		return
	}
	me, _ := c.self(had)
	turn := time.Duration(slices.Index(had.Seats, me.ID)+1) * cmp.Or(c.cfg.turnTime, turnTime)
	holders, running := c.countHolders(ctx, had)
	if holders == 0 && c.State().Revision == had.Revision {
		return
	}
	for began := time.Now(); s.rebuilding.Load() == nil && c.State().Charter.ID == had.Charter.ID; holders, running = c.countHolders(ctx, had) {
		if holders > 0 && running == 0 {
			began = time.Now()
		}
		if time.Since(began) >= turn || c.Check(ctx) == nil || sleep.For(ctx, recheckEvery) != nil {
			return
		}
	}
}

func (c *Catalog) startedUnproven() bool {
	if c.cfg.Disks == nil {
		return false
	}
	runs := c.cfg.Disks.Own().Runs
	return len(runs) > 0 && !runs[len(runs)-1].Proven
}

// countHolders counts the other members that have a later map of the same catalog, and those of them that run.
func (c *Catalog) countHolders(ctx context.Context, had *State) (holders, running int32) {
	var holding, runs atomic.Int32
	var calls sync.WaitGroup
	for _, n := range had.Nodes {
		if had.Seated(n.ID) && n.Name != c.cfg.Name {
			calls.Go(func() {
				if h, err := c.greetAndVet(ctx, n.ClientAddr); err == nil && h.Charter == had.Charter.ID && h.MemberHas > had.Revision {
					if holding.Add(1); h.MemberRuns {
						runs.Add(1)
					}
				}
			})
		}
	}
	calls.Wait()
	return holding.Load(), runs.Load()
}
