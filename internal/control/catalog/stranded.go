package catalog

// A node that stops between saving a new charter and founding its etcd is stranded: its map has one seat, and no member.
// It may not just go on, as a disk that was put back to that moment would found the same charter twice. So the charter
// is given up for a further one, by an operator's rebuild on any node, or by the founder if it was moving the catalog.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
)

// IsStranded reports whether this node began the charter of its map, and stopped before that had a member.
func (c *Catalog) IsStranded(s *State) bool {
	// In this order, since a rebuild ends by writing its claim.
	return c.beganHere(s.Charter) && s.Revision == s.Charter.Revision && !c.seat.isRebuilding(s.Charter) && c.seat.readClaim().Charter != s.Charter.ID
}

// basisAmong returns the map that a rebuild starts from: the node's own, or a stranded node's that has all of it at the same addresses.
func (c *Catalog) basisAmong(ctx context.Context, offers []offer) *State {
	basis := c.State()
	for _, o := range offers {
		if o.Charter.ID == basis.Charter.ID || !o.isKinOf(basis) || !o.includes(basis) || !o.hasNodesOf(basis) {
			continue
		}
		if c.saysStranded(ctx, o) {
			basis = o.State
		}
	}
	return basis
}

func (c *Catalog) saysStranded(ctx context.Context, o offer) bool {
	h, err := c.greet(ctx, o.addr)
	return err == nil && h.Stranded && h.Charter == o.Charter.ID
}

// setAsideStranded takes out the offers of other stranded nodes, if basis has all that their charters were made from.
func (c *Catalog) setAsideStranded(ctx context.Context, basis *State, offers []offer) (rest []offer, givenUp []*State) {
	for _, o := range offers {
		covered := !basis.includes(o.State) && o.isKinOf(basis) && basis.hasNodesOf(o.State)
		for id, revision := range o.Charter.Earlier {
			covered = covered && (basis.Charter.Earlier[id] >= revision || basis.Charter.ID == id && basis.Revision >= revision)
		}
		if covered && c.saysStranded(ctx, o) {
			givenUp = append(givenUp, o.State)
		} else {
			rest = append(rest, o)
		}
	}
	return rest, givenUp
}

// resumeMove is for a node that has just started.
func (c *Catalog) resumeMove() {
	if len(c.cfg.Founders) > 0 {
		_ = c.persist(c.ctx, c.tryResumingMove)
	}
}

// tryResumingMove wants what the first attempt saw: all founders answer, none has gone further, and some wait at new addresses.
func (c *Catalog) tryResumingMove(ctx context.Context) error {
	if !c.IsStranded(c.State()) {
		return nil
	}
	c.chartering.Lock()
	defer c.chartering.Unlock()
	s := c.State()
	roll, err := c.callRoll(ctx, http.MethodGet)
	if err == nil {
		err = checkUnfinishedMove(s, roll)
	}
	if err != nil {
		return fmt.Errorf("this node stopped as it began a new catalog: run `waybill catalog rebuild` (%w)", err)
	}
	if c.State() != s || !c.IsStranded(s) {
		return errors.New("the map changed meanwhile")
	}
	return c.recharter(s, nil)
}

func checkUnfinishedMove(s *State, roll []hello) error {
	for _, h := range roll {
		kept, earlier := s.Charter.Earlier[h.Charter]
		if h.Charter == s.Charter.ID {
			kept, earlier = s.Revision, true
		}
		if h.Cluster == s.ID && (!earlier || h.Revision > kept) {
			return fmt.Errorf("%s has a map with edits that this one lacks", h.Name)
		}
	}
	waits := func(h hello) bool {
		node, _ := s.NodeNamed(h.Name)
		return h.Cluster == s.ID && h.Displaced && h.Vacated && node.ClientAddr == h.Addr
	}
	if !slices.ContainsFunc(roll, waits) {
		return errors.New("no founder waits for it to be moved")
	}
	return nil
}
