package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog/sealed"
)

// refusal is an error that waiting can't cure.
type refusal struct{ error }

func (r refusal) Unwrap() error { return r.error }

// Refused reports whether waiting can't cure an error.
func Refused(err error) bool { return errors.As(err, new(refusal)) }

var errRollCall = errors.New("a roll call came while the map was on its way")

// persist calls try until it succeeds or is refused.
func (c *Catalog) persist(ctx context.Context, try func(context.Context) error) error {
	defer c.waiting.Store(nil)
	began := time.Now()
	var complained time.Time
	for {
		_, newer := c.Watch()
		err := try(ctx)
		switch {
		case err == nil || Refused(err):
			return err
		case ctx.Err() != nil:
			return fmt.Errorf("%w: %v", ctx.Err(), err)
		case errors.Is(err, errRollCall):
			continue
		}
		c.waiting.Store(&err)
		if time.Since(began) > time.Second && time.Since(complained) > 10*time.Second {
			c.log.Log(ctx, levelOfWait(time.Since(began)), "waiting", "reason", err)
			complained = time.Now()
		}
		select {
		case <-time.After(min(20*time.Millisecond+time.Since(began)/10, time.Second)):
		case <-newer:
		case <-ctx.Done():
		}
	}
}

// levelOfWait keeps an ordinary start free of warnings: nodes start some seconds apart, and `waybill init` comes later.
func levelOfWait(waited time.Duration) slog.Level {
	if waited < 10*time.Second {
		return slog.LevelInfo
	}
	return slog.LevelWarn
}

// tryFindCluster gets a node that has no map its first one, with itself in it.
func (c *Catalog) tryFindCluster(ctx context.Context) error {
	c.mu.Lock()
	rollCalls := c.mu.rollCalls
	c.mu.Unlock()
	if c.State() != nil {
		return nil
	}
	s, err := c.askAround(ctx)
	switch {
	case Refused(err):
		return err
	case err != nil:
		return fmt.Errorf("%s (%w)", c.whyNoMap(), err)
	case c.cfg.Cluster != "" && s.ID != c.cfg.Cluster:
		return refusal{fmt.Errorf("this node's data is of cluster %s, and the nodes that it found are of %s", c.cfg.Cluster, s.ID)}
	}
	if err := c.checkSettings(s.Settings); err != nil {
		return err
	}
	s = c.allowForRemoval(ctx, s)
	if _, listed := c.self(s); !listed {
		s, err = c.enrol(ctx, s)
	} else {
		err = c.noteProvisional(s)
	}
	if err != nil {
		return err
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.State() != nil:
		return nil
	case c.mu.rollCalls != rollCalls:
		return errRollCall
	}
	return c.beginLocked(s)
}

// allowForRemoval returns a later map, if some node has one from which this node was removed since s. Whoever gave s may have
// missed that, and a new directory that took the old number would have to start again. It needs no catalog, as a refill must not.
func (c *Catalog) allowForRemoval(ctx context.Context, s *State) *State {
	was, listed := c.self(s)
	if !listed {
		return s
	}
	var seats, others []string
	for _, n := range s.Nodes {
		switch {
		case n.ID == was.ID:
		case s.Seated(n.ID):
			seats = append(seats, n.ClientAddr)
		case !n.Gone:
			others = append(others, n.ClientAddr)
		}
	}
	latest := s
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, addr := range append(seats, sample(others)...) {
		calls.Go(func() {
			later, err := c.fetch(ctx, addr, s, 0)
			mu.Lock()
			defer mu.Unlock()
			if err == nil && later.ID == s.ID && later.Charter.ID == s.Charter.ID && later.Revision > latest.Revision {
				latest = later
			}
		})
	}
	calls.Wait()
	if is, _ := c.self(latest); is.ID != was.ID {
		return latest
	}
	return s
}

func (c *Catalog) whyNoMap() string {
	switch {
	case c.cfg.SetAside:
		return "this node has set its data aside, and has found no node with the cluster's map to catch up from"
	case c.used():
		return "this node has lost its cluster's map, and has found no node that has it"
	case c.cfg.Join != "":
		return "this node has found no cluster to join"
	}
	return "this node has found no cluster: if this is to be a new one, run `waybill init`"
}

// beginLocked takes the node's first map. Unlike later ones, it must be on disk before anything acts on it.
func (c *Catalog) beginLocked(s *State) error {
	if err := sealed.Write(c.statePath(), s.encoded); err != nil {
		return err
	}
	c.publishLocked(s)
	return nil
}

// askAround fetches the map from a node that the flags name, or one that called.
func (c *Catalog) askAround(ctx context.Context) (*State, error) {
	var doubt error
	if o := c.askCaller(ctx); o.State != nil {
		if doubt = checkCaller(o, c.cfg.hints()); doubt == nil {
			return o.State, nil
		}
	}
	s, err := c.askFlags(ctx)
	if err != nil && doubt != nil {
		err = fmt.Errorf("%w; %v", err, doubt)
	}
	return s, err
}

func (c *Catalog) askFlags(ctx context.Context) (*State, error) {
	if c.cfg.Join != "" {
		return c.fetch(ctx, c.cfg.Join, nil, 0)
	}
	first, other := c.cfg.Founders[0], c.cfg.Founders[rand.N(len(c.cfg.Founders))]
	if s, err := c.fetch(ctx, other.Addr, nil, 0); err == nil {
		return s, nil
	}
	h, err := c.greet(ctx, first.Addr)
	if err != nil {
		return nil, err
	}
	if !h.Used {
		// Other settings count only for a new cluster. A founder that does not answer may have this one's map.
		err := c.checkFounder(first, h)
		if errors.Is(err, errOtherSettings) && !c.allFoundersUnused(ctx) {
			return nil, errors.New("the first founder is empty, and another may have the map")
		} else if err != nil {
			return nil, refusal{err}
		}
	}
	return c.fetch(ctx, first.Addr, nil, time.Second)
}

func (c *Catalog) allFoundersUnused(ctx context.Context) bool {
	roll, err := c.callRoll(ctx, http.MethodGet)
	return err == nil && !slices.ContainsFunc(roll, func(h hello) bool { return h.Used })
}

// askCaller returns the map of a node that called this one, if that map has
// this node in it.
func (c *Catalog) askCaller(ctx context.Context) offer {
	caller := c.caller()
	if caller == "" {
		return offer{}
	}
	if s, err := c.fetch(ctx, caller, nil, 0); err == nil {
		if me, _ := c.self(s); me.ClientAddr == c.cfg.Advertise {
			return offer{s, caller}
		}
	}
	c.forgetCaller(caller)
	return offer{}
}

// enrol adds this node to the map, or brings its address and zone up to date.
func (c *Catalog) enrol(ctx context.Context, known *State) (*State, error) {
	return c.edit(ctx, known, nil, func(s *State) error {
		i := slices.IndexFunc(s.Nodes, func(n cluster.Node) bool { return n.Name == c.cfg.Name })
		for _, n := range s.Nodes {
			// Nodes may have swapped addresses. Where this very process answers, the other can't be running.
			if n.ClientAddr == c.cfg.Advertise && n.Name != c.cfg.Name && (i < 0 || !c.answersAt(ctx, n.ClientAddr)) {
				return refusal{fmt.Errorf("%s is the address of node %s: take another address or that name, or remove that node first", n.ClientAddr, n.Name)}
			}
		}
		switch {
		case i >= 0:
			if err := c.checkVacant(ctx, s); err != nil {
				return err
			}
		case c.State() != nil:
			return refusal{ErrRemoved}
		case s.Formats.Required > cluster.NewestFormat:
			return refusal{fmt.Errorf("the cluster has format %d, and this program reads only up to %d. Run a newer one", s.Formats.Required, cluster.NewestFormat)}
		case s.LastNode == math.MaxUint16:
			return refusal{errors.New("the cluster has used up its node ids")}
		default:
			s.LastNode++
			i = len(s.Nodes)
			s.Nodes = append(s.Nodes, cluster.Node{ID: s.LastNode, Name: c.cfg.Name, Joining: true})
		}
		me := &s.Nodes[i]
		me.Zone, me.ClientAddr, me.PeerAddr = c.cfg.Zone, c.cfg.Advertise, withPort(c.cfg.Advertise, peerPort)
		return nil
	})
}

func (c *Catalog) answersAt(ctx context.Context, addr string) bool {
	h, err := c.greet(ctx, addr)
	return err == nil && h.Process == c.process
}
