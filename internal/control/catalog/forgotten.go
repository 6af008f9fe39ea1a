package catalog

// A catalog has forgotten an edit if a majority of its members vouch for an older map than their own nodes have. That takes a
// disk that went back, and the loss of the member that still had the edit. To write the edit back would not do: that member may
// return with an entry which it counts as committed, and the others have overwritten. So the catalog is rebuilt from the later map,
// if that was made from the catalog's own state. Any other would undo edits that were confirmed.
//
// The old one still puts writes in order. Its last names the one node that rebuilds it, in place of the state, so no edit can follow.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
)

// heirFormat is that of the last value of a catalog that was given up.
const heirFormat = "given up for %q at revision %d, digest %d"

// behindError is a read that gave an earlier state of the same catalog.
type behindError struct {
	stamp
	known   uint64
	version int64
}

func (e behindError) Error() string {
	return fmt.Sprintf("revision %d, after %d", e.revision, e.known)
}

// heirError is a read of a catalog that was given up, and has the name of the node that rebuilds it, and its last state.
type heirError struct {
	name string
	last stamp
}

func (e heirError) Error() string { return "it forgot an edit, and " + e.name + " rebuilds it" }

func (e heirError) encode() []byte {
	return fmt.Appendf(nil, heirFormat, e.name, e.last.revision, e.last.digest)
}

func readHeir(value []byte) (e heirError, is bool) {
	_, err := fmt.Fscanf(bytes.NewReader(value), heirFormat, &e.name, &e.last.revision, &e.last.digest)
	return e, err == nil
}

// mendForgotten rebuilds the catalog here, if a failed read through this node's member shows that it falls to this node.
func (c *Catalog) mendForgotten(ctx context.Context, own *conn, known *State, failure error) error {
	if heir, is := errors.AsType[heirError](failure); is && heir.name == c.cfg.Name {
		if continues, _ := known.traces(heir.last); !continues {
			return errors.New("this node's map may lack some of its edits, so it takes `waybill catalog rebuild`")
		}
		c.chartering.Lock()
		defer c.chartering.Unlock()
		if _, err := c.refresh(ctx); err != nil || c.State().Charter.ID != known.Charter.ID {
			return err
		}
		return c.recharter(known, nil)
	}
	behind, is := errors.AsType[behindError](failure)
	continues, _ := known.traces(behind.stamp)
	if !is || !continues || c.Disputed() != nil || !c.mostSeatsArePast(ctx, known, behind.revision) || c.Check(ctx) == nil {
		return nil
	}
	c.log.Warn("the catalog has forgotten an edit that most of its nodes have, and is given up", "has", behind.revision, "had", known.Revision)
	last := conn{Client: own.Client, version: behind.version}
	if err := last.put(ctx, &State{encoded: heirError{c.cfg.Name, behind.stamp}.encode()}, nil); !errors.Is(err, errConflict) {
		return err
	}
	return nil
}

// mostSeatsArePast keeps one node from ending a catalog that works for the others. Its disk may be from a copy of the cluster.
func (c *Catalog) mostSeatsArePast(ctx context.Context, known *State, revision uint64) bool {
	past := slices.DeleteFunc(c.greetSeats(ctx, known), func(h hello) bool { return h.Revision <= revision })
	return c.seated(known) && 2*(len(past)+1) > len(known.Seats)
}
