package catalog

// A catalog has forgotten an edit if a majority of its members vouch for an older map than their own nodes have. That takes a
// disk that went back, and the loss of the member that still had the edit. To write the edit back would not do: that member may
// return with an entry which it counts as committed, and the others have overwritten. So the catalog is rebuilt from the later map,
// if that was made from the catalog's own state. Any other would undo edits that were confirmed.
//
// The old one still puts writes in order. Its last names the one node that rebuilds it, in place of the state, so no edit can follow.
//
// If no member can have forgotten anything, the later map is a copy's, which nodes took while the catalog was down. The catalog then overtakes it.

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
	has     *State
	known   uint64
	version int64
}

func (e behindError) Error() string {
	return fmt.Sprintf("revision %d, after %d", e.has.Revision, e.known)
}

// heirError is a read of a catalog that was given up, and has the name of the node that rebuilds it, and its last state.
type heirError struct {
	name string
	last Stamp
}

func (e heirError) Error() string { return "it forgot an edit, and " + e.name + " rebuilds it" }

func (e heirError) encode() []byte {
	return fmt.Appendf(nil, heirFormat, e.name, e.last.Revision, e.last.Series)
}

func readHeir(value []byte) (e heirError, is bool) {
	_, err := fmt.Fscanf(bytes.NewReader(value), heirFormat, &e.name, &e.last.Revision, &e.last.Series)
	return e, err == nil
}

// mendForgotten rebuilds the catalog here, or has it overtake the node's map, if a failed read through this node's member shows that it falls to this node.
func (c *Catalog) mendForgotten(ctx context.Context, own *conn, known *State, failure error) error {
	if heir, is := errors.AsType[heirError](failure); is && heir.name == c.cfg.Name {
		if !known.continues(heir.last) {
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
	if !is || c.Disputed() != nil {
		return nil
	}
	var next *State
	switch has, others := behind.has, c.greetSeats(ctx, known); {
	case has.isKinOf(known) && c.noneForgot(has, others):
		c.log.Warn("this node's map has edits that the catalog never made, and they are undone", "has", has.Revision, "had", known.Revision)
		next = c.overtaking(has, known)
	case known.continues(has.stamp()) && c.mostSeatsArePast(known, others, has.Revision) && c.Check(ctx) != nil:
		c.log.Warn("the catalog has forgotten an edit that most of its nodes have, and is given up", "has", has.Revision, "had", known.Revision)
		next = &State{encoded: heirError{c.cfg.Name, has.stamp()}.encode()}
	default:
		return nil
	}
	last := conn{Client: own.Client, version: behind.version}
	if err := last.put(ctx, next, nil); !errors.Is(err, errConflict) {
		return err
	}
	return nil
}

// noneForgot reports whether most members of a state remember nothing later, and none that answers may have had more.
// One in doubt does not count against a majority whose starts were proven, as each edit was on one of those.
func (c *Catalog) noneForgot(has *State, others []hello) bool {
	var sure, proven, doubted int
	for _, h := range append(slices.Clip(others), c.hello()) {
		switch n, _ := has.NodeNamed(h.Name); {
		case h.MemberHas == 0 || !has.Seated(n.ID):
		case h.MemberHas > has.Revision:
			return false
		case !h.MemberRemembers:
			doubted++
		case h.proven:
			proven++
		default:
			sure++
		}
	}
	return 2*proven > len(has.Seats) || doubted == 0 && 2*(proven+sure) > len(has.Seats)
}

// overtaking returns the catalog's own state, under numbers that are past those of a stray map. Nodes may have written in that one's formats.
func (c *Catalog) overtaking(has, stray *State) *State {
	s := has.draft()
	s.Revision, s.LastNode = stray.Revision, max(has.LastNode, stray.LastNode)
	if stray.Formats.Required > s.Formats.Required {
		s.Formats = stray.Formats
	}
	s.leap()
	c.author.succeed(s, has)
	return s.seal()
}

// mostSeatsArePast keeps one node from ending a catalog that works for the others. Its disk may be from a copy of the cluster.
func (c *Catalog) mostSeatsArePast(known *State, others []hello, revision uint64) bool {
	past := slices.DeleteFunc(others, func(h hello) bool { return h.Revision <= revision })
	return c.seated(known) && 2*(len(past)+1) > len(known.Seats)
}
