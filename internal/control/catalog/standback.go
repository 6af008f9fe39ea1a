package catalog

// A disk that has gone back by a moment may fail no mark, as those are of the shards' log. Its member may then have
// forgotten an edit, and could elect one that never had it. But the node that still has the edit shows a later map.
// Members that are behind it therefore start one at a time, so that the first majority has one that is not.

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
	if had == nil || !c.startedUnproven() && !c.cfg.Unvouched {
		return
	}
	me, _ := c.self(had)
	turn := time.Duration(slices.Index(had.Seats, me.ID)+1) * cmp.Or(c.cfg.turnTime, turnTime)
	ctx, cancel := context.WithTimeout(ctx, turn)
	defer cancel()
	if c.State().Revision == had.Revision && !c.isBehind(ctx, had) {
		return
	}
	for ctx.Err() == nil && s.rebuilding.Load() == nil && c.State().Charter.ID == had.Charter.ID && c.Check(ctx) != nil {
		_ = sleep.For(ctx, 200*time.Millisecond)
	}
}

func (c *Catalog) startedUnproven() bool {
	if c.cfg.Disks == nil {
		return false
	}
	runs := c.cfg.Disks.Own().Runs
	return len(runs) > 0 && !runs[len(runs)-1].Proven
}

// isBehind reports whether a node with a seat has a later map of the same catalog.
func (c *Catalog) isBehind(ctx context.Context, had *State) bool {
	var behind atomic.Bool
	var calls sync.WaitGroup
	for _, n := range had.Nodes {
		if had.Seated(n.ID) && n.Name != c.cfg.Name {
			calls.Go(func() {
				if s, err := c.fetch(ctx, n.ClientAddr, had, 0); err == nil && s.Charter.ID == had.Charter.ID {
					behind.Store(true)
				}
			})
		}
	}
	calls.Wait()
	return behind.Load()
}
