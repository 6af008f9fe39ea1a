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
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// turnTime is how long each majority has to elect a leader.
const turnTime = 5 * time.Second

// standBack returns once the catalog works without this member, or it is this one's turn.
func (s *seat) standBack(ctx context.Context) {
	c, had := s.c, s.c.loaded
	if had == nil || !c.startedUnproven() {
		return
	}
	c.seekLastEdit(ctx, had)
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
	return c.cfg.Disks != nil && isUnproven(c.cfg.Disks.Own().Runs)
}

func isUnproven(runs []identity.Run) bool {
	return len(runs) > 0 && !runs[len(runs)-1].Proven
}

// countHolders counts the other members that have a later map of the same catalog, and those of them that run.
func (c *Catalog) countHolders(ctx context.Context, had *State) (holders, running int) {
	for _, h := range c.greetSeats(ctx, had) {
		if h.MemberHas > had.Revision {
			if holders++; h.MemberRuns {
				running++
			}
		}
	}
	return holders, running
}

// greetSeats returns the answers of the other seated nodes that run on the same catalog.
func (c *Catalog) greetSeats(ctx context.Context, s *State) []hello {
	answers := make([]hello, len(s.Seats))
	var calls sync.WaitGroup
	for i, id := range s.Seats {
		if n, _ := s.Node(id); n.Name != c.cfg.Name {
			calls.Go(func() {
				if h, err := c.greetAndVet(ctx, n.ClientAddr); err == nil && h.Name != c.cfg.Name {
					answers[i] = h
				}
			})
		}
	}
	calls.Wait()
	return slices.DeleteFunc(answers, func(h hello) bool { return h.Charter != s.Charter.ID })
}

// seekLastEdit asks all nodes for their maps, if a member is missing that may alone have had the last edit.
// Once the catalog works, a map that it has not made is refused.
func (c *Catalog) seekLastEdit(ctx context.Context, had *State) {
	sound := slices.DeleteFunc(c.greetSeats(ctx, had), func(h hello) bool { return h.MemberHas == 0 })
	if !c.seated(had) || len(sound) == len(had.Seats)-1 {
		return
	}
	var calls errgroup.Group
	calls.SetLimit(64)
	for _, n := range c.State().Nodes {
		calls.Go(func() error {
			// A caller that waits at all is not given the map of a disk that nobody has vouched for.
			later, err := c.fetch(ctx, n.ClientAddr, c.State(), time.Millisecond)
			if err != nil {
				return err
			}
			return c.consider(ctx, later)
		})
	}
	_ = calls.Wait() // Most have nothing newer.
}
