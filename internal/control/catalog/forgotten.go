package catalog

// The nodes can have a later map than the catalog itself. Either the catalog has forgotten an edit, which takes a disk that went
// back and the loss of the member that still had the edit. Or the map is a copy's, and nodes took it while the catalog was down.
//
// If no member can have forgotten anything, the map is a copy's, and the catalog overtakes it. Otherwise only an operator can tell.
// The catalog is then closed, so that no new edit takes the place of a forgotten one. A rebuild keeps the nodes' edits. To write them
// back would not do: the lost member may return with an entry that it counts as committed, and that the others have overwritten.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// closedPrefix goes before the charter's id in the state of a closed catalog. No node takes or edits a state under a foreign id.
const closedPrefix = "closed-"

// ErrClosed says why a closed catalog is down, and how to go on.
var ErrClosed = errors.New("the nodes' map has edits that the catalog lacks: it has forgotten them, or they came on a disk from a copy of the cluster. " +
	"Run `waybill catalog rebuild` to keep them, or `waybill catalog decide rehearsal` to undo them")

// behindError is a read that gave an earlier state of the same catalog.
type behindError struct {
	has     *State
	known   uint64
	version int64
}

func (e behindError) Error() string {
	return fmt.Sprintf("revision %d, after %d", e.has.Revision, e.known)
}

// closedError is a read of a closed catalog, and has its last state.
type closedError struct {
	last    *State
	version int64
}

func (closedError) Error() string { return ErrClosed.Error() }

// underCharter returns the same state with another charter's id.
func (s *State) underCharter(id string) *State {
	renamed := *s
	renamed.Charter.ID = id
	return renamed.seal()
}

// mendForgotten closes the catalog, or has it overtake the node's map, if a read through this node's member gave an earlier state.
func (c *Catalog) mendForgotten(ctx context.Context, own *conn, known *State, failure error) error {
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
		c.log.Error("the catalog takes no edits", "because", ErrClosed, "has", has.Revision, "had", known.Revision)
		next = has.underCharter(closedPrefix + has.Charter.ID)
	default:
		return nil
	}
	last := conn{Client: own.Client, version: behind.version}
	if err := last.put(ctx, next, nil); !errors.Is(err, errConflict) {
		return err
	}
	return nil
}

// Reopen is an operator's word that the edits which a closed catalog lacks are a copy's. It reports whether the catalog was closed.
func (c *Catalog) Reopen(ctx context.Context) (wasClosed bool, _ error) {
	if c.State() == nil {
		return false, nil
	}
	if _, err := c.refresh(ctx); err != nil {
		return false, err
	}
	known := c.State()
	for _, id := range known.Seats {
		node, _ := known.Node(id)
		client, err := c.net.dialEtcd(node.ClientAddr)
		if err != nil {
			return false, err
		}
		defer client.Close()
		member := conn{Client: client}
		if closed, is := errors.AsType[closedError](member.read(ctx, known)); is {
			if !closed.last.isKinOf(known) {
				return true, errors.New("the nodes' map has a recovery, which can't be undone: run `waybill catalog rebuild`")
			}
			member.version = closed.version
			last := closed.last.underCharter(strings.TrimPrefix(closed.last.Charter.ID, closedPrefix))
			return true, member.put(ctx, c.overtaking(last, known), nil)
		}
	}
	return false, nil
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
