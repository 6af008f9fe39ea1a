package catalog

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"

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
	c.chartering.Lock()
	defer c.chartering.Unlock()
	if c.Displaced() && !c.vacated.Load() {
		return errors.New("this node may still run at its old address")
	}
	if err := c.refresh(ctx); err != nil {
		return err
	}
	if c.Check(ctx) == nil {
		return errors.New("the catalog works, and needs no rebuilding")
	}
	return c.recharter([]Founder{{Name: c.cfg.Name, Addr: c.cfg.Advertise}})
}

// refresh takes the newest map of any node that the map or the flags name.
func (c *Catalog) refresh(ctx context.Context) error {
	known, addrs := c.State(), c.cfg.hints()
	for _, n := range known.Nodes {
		addrs = append(addrs, n.ClientAddr)
	}
	slices.Sort(addrs)
	var calls errgroup.Group
	calls.SetLimit(64)
	for _, addr := range slices.Compact(addrs) {
		calls.Go(func() error {
			if s, err := c.fetch(ctx, addr, known.Revision, 0); err == nil {
				c.adopt(s)
			}
			return ctx.Err()
		})
	}
	return calls.Wait()
}

// recharter makes this node the one member of a new etcd cluster, whose map has some nodes at new addresses.
func (c *Catalog) recharter(moved []Founder) error {
	s := c.State().draft()
	me, ok := c.self(s)
	if !ok {
		return errors.New("this node was removed from the cluster")
	}
	for i, n := range s.Nodes {
		if at := slices.IndexFunc(moved, func(f Founder) bool { return f.Name == n.Name }); at >= 0 {
			s.Nodes[i].ClientAddr, s.Nodes[i].PeerAddr = moved[at].Addr, withPort(moved[at].Addr, peerPort)
		}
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
