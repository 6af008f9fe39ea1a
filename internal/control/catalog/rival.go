package catalog

// Maps that other nodes pass on. choice.go says when one of another charter is taken.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// consider takes a map that another node has passed on, or says why not.
func (c *Catalog) consider(ctx context.Context, o offer) error {
	ours, s := c.State(), o.State
	switch {
	case s.ID != ours.ID:
		return errors.New("it is of another cluster")
	case s.Charter.ID != ours.Charter.ID:
		return c.considerRival(ctx, o)
	case s.Revision <= ours.Revision:
		return nil
	case s.LastNode < ours.LastNode:
		return errors.New("it has never known all of our nodes")
	case ours.hasEarlierGeneration(s) && c.started.Load():
		return c.confirm(ctx, s)
	}
	// A copy that has run at the same addresses keeps the charter. So where it matters most, the catalog is asked.
	if (c.seated(ours) || !c.keepsPlace(ours, s) || s.overrules(ours)) && c.Check(ctx) == nil {
		return c.checkMade(s)
	}
	c.adopt(s)
	return nil
}

// considerRefuted never takes a map on its disk's word. But that disk may be a survivor that was put back from a copy.
func (c *Catalog) considerRefuted(ctx context.Context, o offer) {
	switch ours, s := c.State(), o.State; {
	case s.ID != ours.ID || !s.overrules(ours):
	case s.Charter.ID != ours.Charter.ID:
		_ = c.considerRival(ctx, o)
	default:
		_ = c.confirm(ctx, s)
	}
}

// confirm takes a recovery of our own charter only from the catalog, and disputes it while that is down.
func (c *Catalog) confirm(ctx context.Context, s *State) error {
	const (
		// Every recovery and restore comes this way, and should halt nobody. But what an old machine acknowledges meanwhile is lost.
		grace = 100 * time.Millisecond
		tries = 3 // One slow answer must not leave a sound node to an operator.
	)
	brief, cancel := context.WithTimeout(ctx, grace)
	defer cancel()
	if c.Check(brief) == nil {
		return c.checkMade(s)
	}
	if !slices.Contains(c.dispute.Load().Rehearsed, s.Charter.ID) {
		c.unconfirmed.Store(s)
		c.signalChange()
		defer c.signalChange()
		defer c.unconfirmed.CompareAndSwap(s, nil)
	}
	for range tries {
		if c.Check(ctx) == nil {
			return c.checkMade(s)
		}
	}
	c.weighing.Lock()
	defer c.weighing.Unlock()
	if ctx.Err() == nil && s.overrules(c.State()) && !slices.Contains(c.dispute.Load().Rehearsed, s.Charter.ID) {
		c.openDispute(s, "another node")
	}
	return ErrDown
}

// checkMade is for after the catalog has answered.
func (c *Catalog) checkMade(s *State) error {
	if c.State().Revision < s.Revision {
		return errors.New("the catalog has not made it")
	}
	return nil
}

func (c *Catalog) considerRival(ctx context.Context, o offer) error {
	c.weighing.Lock()
	defer c.weighing.Unlock()
	ours, s := c.State(), o.State
	if s.Charter.ID == ours.Charter.ID {
		return nil
	}
	if slices.Contains(c.dispute.Load().Rehearsed, s.Charter.ID) {
		return errors.New("an operator has called it a rehearsal's")
	}
	c.disputeRecovery(ctx, o)
	seen, err := c.look(ctx, o)
	if err != nil {
		return err
	}
	ours, s = seen.ours, seen.theirs
	if err := seen.judge(); err != nil {
		if why, ok := errors.AsType[disputed](err); ok {
			c.openDispute(s, why)
			return err
		}
		// A node may only be behind, or its new catalog be starting.
		if !ours.includes(s) && (seen.theirsWorks || !s.includes(ours)) && c.refused != s.Charter.ID {
			c.refused = s.Charter.ID
			c.log.Warn("another node has a map from another catalog, and this node keeps its own: see \"Rival maps\" in the operators' guide", "because", err)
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

// disputeRecovery goes by one node's word, as an old machine would acknowledge writes for the seconds that it takes
// to look for proof. To take the map ends the dispute.
func (c *Catalog) disputeRecovery(ctx context.Context, o offer) {
	seen := c.newSight(o)
	if !seen.ours.hasEarlierGeneration(o.State) {
		return
	}
	seen.answers[o.addr] = c.ask(ctx, o.addr)
	if why, ok := errors.AsType[disputed](seen.judge()); ok {
		c.openDispute(o.State, why)
	}
}

// look gathers all that the choice between our map and another rests on.
func (c *Catalog) look(ctx context.Context, theirs offer) (sight, error) {
	var oursWorks bool
	var checking sync.WaitGroup
	checking.Go(func() { oursWorks = c.Check(ctx) == nil })
	conn, down := c.connect(ctx, theirs.State, 0)
	if down == nil {
		theirs.State = conn.state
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
			return fmt.Errorf("the node at %s has a map with edits that this one lacks. If that map is the right one, ask that node. If not, stop it first", o.addr)
		}
	}
	return nil
}
