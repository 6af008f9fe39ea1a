package catalog

import (
	"context"
	"crypto/rand"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// A rebuild can't see edits that only unreachable nodes know of, so it leaps
// over the numbers that those may have used.
const (
	revisionLeap = 1 << 20
	nodeLeap     = 100
)

// Rebuild starts a new etcd cluster on this node, from the newest map that any
// node will give it. It is an operator's last resort, for when most members
// have lost their disks. The balancer then fills the other seats.
func (c *Catalog) Rebuild(ctx context.Context) error {
	if c.Check(ctx) == nil {
		return errors.New("the catalog works, and needs no rebuilding")
	}
	known := c.State()
	var calls errgroup.Group
	calls.SetLimit(64)
	for _, n := range known.Nodes {
		calls.Go(func() error {
			if s, err := c.fetch(ctx, n.ClientAddr, known.Revision, 0); err == nil {
				c.adopt(s)
			}
			return ctx.Err()
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}

	s := c.State().draft()
	me, ok := c.self(s)
	if !ok {
		return errors.New("this node was removed from the cluster")
	}
	s.Revision += revisionLeap
	s.LastNode = max(s.LastNode, s.LastNode+nodeLeap)
	for i := range s.Placements {
		s.Placements[i].Revision += revisionLeap
	}
	s.Seats = []cluster.NodeID{me.ID}
	s.Charter = Charter{ID: rand.Text(), Revision: s.Revision, Peers: me.Name + "=" + c.seat.peerURL()}
	c.seat.rebuilding.Store(&s.Charter.ID)
	c.adopt(s.seal())
	c.log.Warn("rebuilding the catalog on this node")
	return nil
}

func (s *seat) isRebuilding(charter Charter) bool {
	id := s.rebuilding.Load()
	return id != nil && *id == charter.ID
}
