package catalog

// Moving. The map says where each node runs, and peers listen to a node only
// from there. A node that starts at another address is displaced: it may have
// been moved, or it may be a copy of one that is alive. So it takes no part in
// anything until it has found its old address vacant, and the map has the new one.
//
// That edit needs the catalog. If most of the catalog's members have moved too,
// they meet at the addresses in --founders, and the first of them rebuilds it.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/parcelwise/waybill/internal/base/byname"
	"github.com/parcelwise/waybill/internal/base/cluster"
)

// Displaced reports whether the map lists this node at another address than its own.
func (c *Catalog) Displaced() bool {
	if s := c.State(); s != nil {
		me, listed := c.self(s)
		return listed && me.ClientAddr != c.cfg.Advertise
	}
	return false
}

// tryMoving returns nil once the node is not displaced.
func (c *Catalog) tryMoving(ctx context.Context) error {
	if !c.Displaced() {
		return nil
	} else if c.Disputed() == ErrGivenUp {
		return refusal{ErrGivenUp}
	}
	if err := c.checkNotReplaced(); err != nil {
		return err
	}
	err := c.checkVacant(ctx, c.State())
	c.vacated.Store(err == nil)
	if err != nil {
		return err
	}
	offers, err := c.refresh(ctx)
	if err != nil || !c.Displaced() {
		return err
	}
	if err := c.Disputed(); err != nil {
		return err
	}
	if c.Check(ctx) == nil {
		return c.enrolDisplaced(ctx)
	}
	if err := checkBasis(c.State(), offers); err != nil {
		return fmt.Errorf("this node has a new address, and its map may be that of a copy: %w", err)
	}
	if err := c.moveCatalog(ctx); err != nil {
		return fmt.Errorf("this node has a new address, and the catalog is not there to record it (%v). "+
			"If it is gone for good, run `waybill catalog rebuild` on one node: one that has kept its address, if any has", err)
	}
	return nil
}

func (c *Catalog) enrolDisplaced(ctx context.Context) error {
	seen, err := c.poll(ctx, c.State())
	if err != nil {
		return err
	}
	if err := seen.checkEnrolment(); err != nil {
		return fmt.Errorf("this node has a new address, and its map may be that of a copy: %w", err)
	}
	_, err = c.enrol(ctx, seen.ours)
	return err
}

// moveCatalog rebuilds the catalog here, if most of its members are displaced founders
// and this is the first such. All founders must answer, so that no two can think so.
func (c *Catalog) moveCatalog(ctx context.Context) error {
	c.chartering.Lock()
	defer c.chartering.Unlock()
	roll, err := c.callRoll(ctx, http.MethodGet)
	if err != nil {
		return err
	}
	s := c.State()
	var moved []Founder
	seats := 0
	for i, h := range roll {
		f := c.cfg.Founders[i]
		if err := c.checkFounder(f, h); err != nil {
			return err
		}
		switch node, _ := s.NodeNamed(f.Name); {
		case h.Cluster != s.ID:
		case h.Revision > s.Revision:
			return fmt.Errorf("%s has a newer map", f.Name)
		case !h.Displaced && h.Charter != s.Charter.ID:
			return fmt.Errorf("%s runs on the map of another catalog", f.Name)
		case h.Displaced && !h.Vacated:
			return fmt.Errorf("%s may still run at its old address", f.Name)
		case h.Displaced:
			if err := checkSpelling(f, h); err != nil {
				return err
			}
			moved = append(moved, f)
			if s.Seated(node.ID) {
				seats++
			}
		}
	}
	switch {
	case 2*seats <= len(s.Seats):
		return errors.New("--founders does not lead to a majority of its members")
	case moved[0].Name != c.cfg.Name:
		return fmt.Errorf("%s is about to move it", moved[0].Name)
	}
	return c.recharter(s, moved)
}

// sighting is what a knock at a node's address found.
type sighting struct {
	Addr string
	// Process is that of the node, if it answered.
	Process string
	// Mute means that something took the connection and said nothing, as a paused node would.
	Mute bool
}

func (c *Catalog) knock(ctx context.Context, s *State, name string) sighting {
	node, listed := s.NodeNamed(name)
	seen := sighting{Addr: node.ClientAddr}
	if !listed {
		return seen
	}
	var connected atomic.Bool
	trace := &httptrace.ClientTrace{
		ConnectDone: func(_, _ string, err error) { connected.CompareAndSwap(false, err == nil) },
	}
	var h hello
	// A connection from before proves nothing: the machine may have gone since.
	c.net.client.CloseIdleConnections()
	err := c.callJSON(httptrace.WithClientTrace(byname.Insist(ctx), trace), http.MethodGet, node.ClientAddr, "/catalog/hello", &h)
	if err == nil && h.Name == name && (h.Cluster == s.ID || h.Cluster == "") {
		seen.Process = h.Process
	}
	seen.Mute = connected.Load() && isTimeout(err)
	return seen
}

// serveKnock knocks for a node that may not be able to reach its namesake.
func (c *Catalog) serveKnock(w http.ResponseWriter, r *http.Request) {
	var seen sighting
	if s := c.State(); s != nil && s.ID == r.FormValue("cluster") {
		seen = c.knock(r.Context(), s, r.FormValue("name"))
		c.movers.note(r.FormValue("name"), seen)
	}
	_ = json.NewEncoder(w).Encode(seen)
}

// checkVacant makes sure that neither this node nor any seated one can find another of its name.
func (c *Catalog) checkVacant(ctx context.Context, s *State) error {
	ctx, cancel := context.WithTimeout(ctx, 2*callTimeout)
	defer cancel()
	sightings := make([]sighting, 1+len(s.Seats))
	garbled := make([]error, len(s.Seats))
	var calls sync.WaitGroup
	calls.Go(func() { sightings[0] = c.knock(ctx, s, c.cfg.Name) })
	for i, id := range s.Seats {
		if node, _ := s.Node(id); node.Name != c.cfg.Name {
			calls.Go(func() {
				path := "/catalog/knock?cluster=" + s.ID + "&name=" + c.cfg.Name
				if body, err := c.call(ctx, http.MethodGet, node.ClientAddr, path); err == nil {
					garbled[i] = json.Unmarshal(body, &sightings[1+i])
				}
			})
		}
	}
	calls.Wait()
	if err := c.refuseNamesake(sightings...); err != nil {
		return err
	}
	if i := slices.IndexFunc(sightings, func(seen sighting) bool { return seen.Mute }); i >= 0 {
		return fmt.Errorf("%s may still run at %s, where something takes connections and does not answer", c.cfg.Name, sightings[i].Addr)
	}
	if err := cmp.Or(garbled...); err != nil {
		return fmt.Errorf("can't read whether another node has found %s running: %w", c.cfg.Name, err)
	}
	return nil
}

func (c *Catalog) refuseNamesake(sightings ...sighting) error {
	for _, seen := range sightings {
		if seen.Process != "" && seen.Process != c.process {
			return refusal{fmt.Errorf("a node named %s is already running at %s, and this one will not take its place: "+
				"run a copy only where it can't reach the cluster", c.cfg.Name, seen.Addr)}
		}
	}
	return nil
}

// keepZone tells the cluster if the node has come back in a new zone.
func (c *Catalog) keepZone() {
	isRezoned := func(n cluster.Node) bool { return n.Name == c.cfg.Name && n.Zone != c.cfg.Zone }
	_ = c.persist(c.ctx, func(ctx context.Context) error {
		if !slices.ContainsFunc(c.State().Nodes, isRezoned) {
			return nil
		}
		_, err := c.Edit(ctx, func(s *State) error {
			if i := slices.IndexFunc(s.Nodes, isRezoned); i >= 0 {
				s.Nodes[i].Zone = c.cfg.Zone
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("can't record this node's new zone yet: %w", err)
		}
		return nil
	})
}
