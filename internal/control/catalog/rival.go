package catalog

// Maps that other nodes pass on. choice.go says when one of another lineage or charter is taken.

import (
	"context"
	"errors"
	"fmt"
	"sync"
)

// consider takes a map that another node has passed on, or says why not.
func (c *Catalog) consider(ctx context.Context, s *State) error { return c.considerFrom(ctx, s, "") }

// considerFrom is consider for a map that the node at teller has told this one to follow.
func (c *Catalog) considerFrom(ctx context.Context, s *State, teller string) error {
	ours := c.State()
	switch {
	case s.ID != ours.ID:
		return errors.New("it is of another cluster")
	case !s.isKinOf(ours):
		return c.meet(s)
	case s.Charter.ID != ours.Charter.ID:
		return c.considerRival(ctx, s, teller)
	case s.Revision <= ours.Revision:
		return nil
	case s.LastNode < ours.LastNode:
		return errors.New("it has never known all of our nodes")
	}
	// A copy that has run at the same addresses keeps the charter. So where it matters most, the catalog is asked.
	if (c.seated(ours) || !c.keepsPlace(ours, s) || s.retires(ours)) && c.Check(ctx) == nil && c.State().Revision < s.Revision {
		return errors.New("the catalog has not made it")
	}
	if ours = c.State(); s.Revision > ours.Revision && s.mayLack(ours.stamp(), ours.Series == 0) {
		// Each may have edits that the other lacks. If the catalog has come as far as theirs, this takes its state.
		conn, err := c.connect(ctx, s, 0)
		if err != nil {
			return fmt.Errorf("it lacks an edit of ours, and %w", err)
		}
		return conn.Close()
	}
	return c.adopt(s)
}

// meet is for a map of another lineage. It waits for nobody, as an old machine would acknowledge writes meanwhile.
func (c *Catalog) meet(s *State) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.isKinOf(c.State()) {
		return nil // It has just come by another way.
	}
	err := c.newSight(s).judge()
	switch err {
	case nil:
		c.saveLocked(s)
	case errDisputed:
		c.openDisputeLocked(s)
	}
	return err
}

func (c *Catalog) considerRival(ctx context.Context, s *State, teller string) error {
	c.weighing.Lock()
	defer c.weighing.Unlock()
	if ours := c.State(); s.Charter.ID == ours.Charter.ID {
		return nil
	} else if ours.includes(s) {
		return errors.New("it is from a catalog that ours has replaced")
	}
	seen, err := c.look(ctx, s)
	if err != nil {
		return err
	}
	ours, s := seen.ours, seen.theirs
	seen.teller = teller
	if err := seen.judge(); err != nil {
		// The other catalog may only be starting.
		if refusal := s.Charter.ID + err.Error(); seen.theirsWorks && c.refused != refusal {
			c.refused = refusal
			c.log.Warn("another node has a map from another catalog, and this node keeps its own: see `waybill status`", "because", err)
		}
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.State() != ours {
		return errors.New("our own map changed meanwhile")
	}
	c.log.Warn("taking the map of another catalog", "revision", s.Revision, "had", ours.Revision, "keeps_all_edits", s.includes(ours))
	c.saveLocked(s)
	return nil
}

// look gathers all that the choice between our map and another rests on.
func (c *Catalog) look(ctx context.Context, theirs *State) (sight, error) {
	var oursWorks bool
	var checking sync.WaitGroup
	checking.Go(func() { oursWorks = c.Check(ctx) == nil })
	conn, down := c.connect(ctx, theirs, 0)
	if down == nil {
		theirs = conn.state
		conn.Close()
	}
	checking.Wait()
	seen, err := c.poll(ctx, theirs)
	seen.oursWorks, seen.theirsWorks = oursWorks, down == nil
	return seen, err
}

// keepsPlace reports whether the next map has this node under the same number, and at the address where it runs.
func (c *Catalog) keepsPlace(ours, next *State) bool {
	was, _ := c.self(ours)
	is, listed := c.self(next)
	return listed && is.ID == was.ID && is.ClientAddr == c.cfg.Advertise
}

// offer is a map, and where it came from.
type offer struct {
	*State
	addr string
}

// checkBasis makes sure that a new charter made from s would lose no edit that a node has shown.
func checkBasis(s *State, offers []offer) error {
	for _, o := range offers {
		if !s.includes(o.State) {
			return errLacksEditsOf(o.addr)
		}
	}
	return nil
}

func errLacksEditsOf(addr string) error {
	return fmt.Errorf("the node at %s has a map with edits that this one lacks. "+
		"If that map is the right one, run `waybill catalog rebuild` on that node. If not, stop it first", addr)
}
