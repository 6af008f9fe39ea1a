package catalog

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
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

func (s *State) leap() {
	s.Revision += revisionLeap
	s.LastNode = max(s.LastNode, s.LastNode+nodeLeap)
	for i := range s.Placements {
		s.Placements[i].Revision += revisionLeap
	}
}

// ErrNewAddress is wrapped by a refusal to rebuild that holds only for the node that was asked.
var ErrNewAddress = errors.New("this node has a new address")

// Rebuild starts a new etcd cluster on this node, from the newest map that any
// node will give it. It is an operator's last resort, for when most members
// have lost their disks. The balancer then fills the other seats.
// If the catalog works, it only moves the nodes of other catalogs to this one.
func (c *Catalog) Rebuild(ctx context.Context) error { return c.rebuild(ctx, false) }

// RebuildWithLoss is Rebuild, but lets a catalog that works take in nodes whose edits it lacks.
// The stopped nodes that only their map has must be named in without.
func (c *Catalog) RebuildWithLoss(ctx context.Context, without ...string) error {
	return c.rebuild(ctx, true, without...)
}

func (c *Catalog) rebuild(ctx context.Context, acceptLoss bool, without ...string) error {
	c.chartering.Lock()
	defer c.chartering.Unlock()
	if c.Displaced() && !c.vacated.Load() {
		return fmt.Errorf("%w, and may still run at its old address", ErrNewAddress)
	}
	offers, err := c.refresh(ctx)
	if err != nil {
		return err
	}
	if c.Check(ctx) == nil {
		return c.gather(ctx, acceptLoss, without...)
	}
	// A node that has just started may have been called only now, and by a node that its map lacks.
	if o := c.callersOffer(ctx); o.State != nil {
		offers = append(offers, o)
	}
	basis := c.basisAmong(ctx, offers)
	offers, givenUp := c.setAsideStranded(ctx, basis, offers)
	if err := checkBasis(basis, offers); err != nil {
		return err
	}
	if err := c.checkEarlierMaps(ctx, basis); err != nil {
		return err
	}
	if c.Displaced() {
		seen, err := c.poll(ctx, c.State())
		if err := cmp.Or(err, seen.checkRebuild()); err != nil {
			return err
		}
	}
	return c.recharter(basis, []Founder{{Name: c.cfg.Name, Addr: c.cfg.Advertise}}, givenUp...)
}

// refresh considers the map of every node that the map or the flags name, or that has called. It returns the newest of each charter.
func (c *Catalog) refresh(ctx context.Context) ([]offer, error) {
	known, addrs := c.State(), c.cfg.hints()
	for _, n := range known.Nodes {
		addrs = append(addrs, n.ClientAddr)
	}
	slices.Sort(addrs)
	addrs = slices.Compact(addrs)
	offers := make([]offer, len(addrs), len(addrs)+1)
	var calls errgroup.Group
	calls.SetLimit(64)
	for i, addr := range addrs {
		calls.Go(func() error {
			if s, err := c.fetch(ctx, addr, known, 0); err == nil && s.ID == known.ID {
				offers[i] = offer{s, addr}
			}
			return ctx.Err()
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	offers = slices.DeleteFunc(append(offers, c.callersOffer(ctx)), func(o offer) bool { return o.State == nil })
	slices.SortFunc(offers, func(a, b offer) int {
		return cmp.Or(cmp.Compare(a.Charter.ID, b.Charter.ID), cmp.Compare(b.Revision, a.Revision))
	})
	offers = slices.CompactFunc(offers, func(a, b offer) bool { return a.Charter.ID == b.Charter.ID && a.isKinOf(b.State) })
	for _, o := range offers {
		_ = c.consider(ctx, o.State) // The caller goes by the map that the node then has.
	}
	return offers, ctx.Err()
}

// recharter makes this node the one member of a new etcd cluster, whose map has some nodes at new addresses.
// That map is made from basis, or from the node's own if that has since caught up with it. It also succeeds the stranded charters that are given up.
func (c *Catalog) recharter(basis *State, moved []Founder, givenUp ...*State) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if ours := c.State(); ours.includes(basis) {
		basis = ours
	} else if !basis.includes(ours) || !basis.isKinOf(ours) {
		return errors.New("this node's map changed meanwhile")
	}
	s := basis.draft()
	me, ok := c.self(s)
	if !ok {
		return ErrRemoved
	}
	earlier := map[string]uint64{s.Charter.ID: s.Revision}
	maps.Copy(earlier, s.Charter.Earlier)
	for _, other := range givenUp {
		earlier[other.Charter.ID] = other.Revision
	}
	for i, n := range s.Nodes {
		if at := slices.IndexFunc(moved, func(f Founder) bool { return f.Name == n.Name }); at >= 0 {
			s.Nodes[i].ClientAddr, s.Nodes[i].PeerAddr = moved[at].Addr, withPort(moved[at].Addr, peerPort)
		}
	}
	s.leap()
	s.Seats = []cluster.NodeID{me.ID}
	s.Charter = Charter{ID: rand.Text(), Revision: s.Revision, Peers: me.Name + "=" + c.seat.peerURL(), Earlier: earlier}
	c.seat.rebuilding.Store(&s.Charter.ID)
	c.saveLocked(s.seal())
	c.log.Warn("rebuilding the catalog on this node")
	select {
	case c.rebuilt <- struct{}{}:
	default:
	}
	return nil
}

// NoteRecovery has the node ask a peer for its map at once, which may have a recovery that ours lacks.
func (c *Catalog) NoteRecovery(peerAddr string) {
	if addr := withPort(peerAddr, -peerPort); checkAddr(addr) == nil && c.Disputed() == nil {
		select {
		case c.news <- addr:
		default:
		}
	}
}

func (c *Catalog) followNews() {
	for {
		select {
		case addr := <-c.news:
			_ = c.pull(addr)
		case <-c.ctx.Done():
			return
		}
	}
}

func (s *seat) isRebuilding(charter Charter) bool {
	id := s.rebuilding.Load()
	return id != nil && *id == charter.ID
}
