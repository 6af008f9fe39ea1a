package catalog

// A catalog has forgotten an edit if a majority of its members vouch for an older map than their own nodes have. That takes a
// disk that went back, and the loss of the member that still had the edit. To write the edit back would not do: that member may
// return with an entry which it counts as committed, and the others have overwritten. So the catalog is rebuilt from the later map.
//
// The old one still puts writes in order. Its last names the one node that rebuilds it, in place of the state, so no edit can follow.

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// heirPrefix and a node's name are the last value of a catalog that was given up.
const heirPrefix = "given up for "

// behindError is a read that gave an earlier state of the same catalog.
type behindError struct {
	revision, known uint64
	version         int64
}

func (e behindError) Error() string {
	return fmt.Sprintf("revision %d, after %d", e.revision, e.known)
}

// heirError is a read of a catalog that was given up, and has the name of the node that rebuilds it.
type heirError string

func (e heirError) Error() string { return "it forgot an edit, and " + string(e) + " rebuilds it" }

// mendForgotten rebuilds the catalog here, if a failed read through this node's member shows that it falls to this node.
func (c *Catalog) mendForgotten(ctx context.Context, own *conn, known *State, failure error) error {
	if heir, is := errors.AsType[heirError](failure); is && string(heir) == c.cfg.Name {
		c.chartering.Lock()
		defer c.chartering.Unlock()
		if _, err := c.refresh(ctx); err != nil || c.State().Charter.ID != known.Charter.ID {
			return err
		}
		return c.recharter(known, nil)
	}
	behind, is := errors.AsType[behindError](failure)
	if !is || c.Disputed() != nil || !c.mostSeatsArePast(ctx, known, behind.revision) || c.Check(ctx) == nil {
		return nil
	}
	c.log.Warn("the catalog has forgotten an edit that most of its nodes have, and is given up", "has", behind.revision, "had", known.Revision)
	last := conn{Client: own.Client, version: behind.version}
	if err := last.put(ctx, &State{encoded: []byte(heirPrefix + c.cfg.Name)}, nil); !errors.Is(err, errConflict) {
		return err
	}
	return nil
}

// mostSeatsArePast keeps one node from ending a catalog that works for the others. Its disk may be from a copy of the cluster.
func (c *Catalog) mostSeatsArePast(ctx context.Context, known *State, revision uint64) bool {
	past := slices.DeleteFunc(c.greetSeats(ctx, known), func(h hello) bool { return h.Revision <= revision })
	return c.seated(known) && 2*(len(past)+1) > len(known.Seats)
}
