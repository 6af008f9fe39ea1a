package catalog

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/control/catalog/sealed"
)

// refusal is an error that waiting can't cure.
type refusal struct{ error }

// findCluster gets a node that has no map its first one, with itself in it.
func (c *Catalog) findCluster(ctx context.Context) error {
	began, complained := time.Now(), time.Now()
	for {
		err := c.tryFindCluster(ctx)
		if err == nil || errors.As(err, new(refusal)) {
			return err
		}
		if time.Since(complained) > 5*time.Second {
			c.log.Warn("waiting to found or find the cluster", "reason", err)
			complained = time.Now()
		}
		pause := min(20*time.Millisecond+time.Since(began)/10, time.Second)
		if sleep.For(ctx, pause) != nil {
			return fmt.Errorf("%w while looking for the cluster: %v", ctx.Err(), err)
		}
	}
}

func (c *Catalog) tryFindCluster(ctx context.Context) error {
	c.mu.Lock()
	rollCalls := c.mu.rollCalls
	c.mu.Unlock()

	first := len(c.cfg.Founders) > 0 && c.cfg.Founders[0].Name == c.cfg.Name
	find := c.askAround
	if first {
		find = c.tryFounding
	}
	s, err := find(ctx)
	if err != nil {
		return err
	}
	if err := c.checkSettings(s.Settings, "the cluster"); err != nil {
		return err
	}
	if me, ok := c.self(s); !ok {
		if s, err = c.enrol(ctx, s); err != nil {
			return err
		}
	} else if err := c.checkNamesake(ctx, me); err != nil {
		return err
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	if !first && c.mu.rollCalls != rollCalls {
		return errors.New("a roll call came while the map was on its way")
	}
	// Unlike later maps, the first must be on disk before anything acts on it.
	if err := sealed.Write(c.statePath(), s.encoded); err != nil {
		return err
	}
	c.publishLocked(s)
	return nil
}

// askAround fetches the map from a node that the flags name, or one that called.
func (c *Catalog) askAround(ctx context.Context) (*State, error) {
	if s := c.askCaller(ctx); s != nil {
		return s, nil
	}
	if c.cfg.Join != "" {
		return c.fetch(ctx, c.cfg.Join, 0, 0)
	}
	first, other := c.cfg.Founders[0], c.cfg.Founders[rand.N(len(c.cfg.Founders))]
	if s, err := c.fetch(ctx, other.Addr, 0, 0); err == nil {
		return s, nil
	}
	var h hello
	if err := c.callJSON(ctx, http.MethodGet, first.Addr, "/catalog/hello", &h); err != nil {
		return nil, err
	}
	if !h.Used {
		if err := c.checkFounder(first, h); err != nil {
			return nil, err
		}
	}
	return c.fetch(ctx, first.Addr, 0, time.Second)
}

// askCaller returns the map of a node that called this one, if that map has
// this node in it.
func (c *Catalog) askCaller(ctx context.Context) *State {
	c.mu.Lock()
	caller := c.mu.caller
	c.mu.caller = ""
	c.mu.Unlock()
	if caller == "" {
		return nil
	}
	s, err := c.fetch(ctx, caller, 0, 0)
	if err != nil {
		return nil
	}
	if me, _ := c.self(s); me.ClientAddr != c.cfg.Advertise {
		return nil
	}
	return s
}

// checkNamesake refuses to take the place of a node that is still running.
func (c *Catalog) checkNamesake(ctx context.Context, listed cluster.Node) error {
	if listed.ClientAddr == c.cfg.Advertise {
		return nil
	}
	var h hello
	err := c.callJSON(ctx, http.MethodGet, listed.ClientAddr, "/catalog/hello", &h)
	if err == nil && h.Name == c.cfg.Name && h.Disk != c.cfg.Disk {
		return refusal{fmt.Errorf("a node named %s is already running at %s", h.Name, listed.ClientAddr)}
	}
	return nil
}

// enrol adds this node to the map, or brings its address and zone up to date.
func (c *Catalog) enrol(ctx context.Context, known *State) (*State, error) {
	return c.edit(ctx, known, nil, func(s *State) error {
		for _, n := range s.Nodes {
			if n.ClientAddr == c.cfg.Advertise && n.Name != c.cfg.Name {
				return refusal{fmt.Errorf("%s is the address of node %s: take that name, or remove that node first", n.ClientAddr, n.Name)}
			}
		}
		i := slices.IndexFunc(s.Nodes, func(n cluster.Node) bool { return n.Name == c.cfg.Name })
		switch {
		case i >= 0:
			if err := c.checkNamesake(ctx, s.Nodes[i]); err != nil {
				return err
			}
		case c.State() != nil:
			return refusal{errors.New("this node was removed")}
		case s.LastNode == math.MaxUint16:
			return refusal{errors.New("the cluster has used up its node ids")}
		default:
			s.LastNode++
			i = len(s.Nodes)
			s.Nodes = append(s.Nodes, cluster.Node{ID: s.LastNode, Name: c.cfg.Name})
		}
		me := &s.Nodes[i]
		me.Zone, me.ClientAddr, me.PeerAddr = c.cfg.Zone, c.cfg.Advertise, withPort(c.cfg.Advertise, peerPort)
		return nil
	})
}

// keepAddress tells the cluster if the node has come back at a new address or
// in a new zone.
func (c *Catalog) keepAddress() {
	for {
		s := c.State()
		me, ok := c.self(s)
		if !ok || me.ClientAddr == c.cfg.Advertise && me.Zone == c.cfg.Zone {
			return
		}
		if _, err := c.enrol(c.ctx, s); err != nil && c.ctx.Err() == nil {
			c.log.Warn("can't record this node's new address or zone yet", "error", err)
		}
		if sleep.For(c.ctx, time.Second) != nil {
			return
		}
	}
}
