package catalog

// Maps spread down a tree. The seated nodes read etcd; every other node keeps
// one request open to its parent, which answers when it has something newer.
// So no node serves more than a few others, whatever the size of the cluster.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
)

const (
	fanOut = 8
	// holdFor is how long a request for a newer map is held open.
	holdFor = 3 * time.Second
)

var errNothingNewer = errors.New("no map there yet")

// serveState answers with a state newer than ?after=, waiting up to ?wait=.
func (c *Catalog) serveState(w http.ResponseWriter, r *http.Request) {
	after, _ := strconv.ParseUint(r.FormValue("after"), 10, 64)
	wait, _ := time.ParseDuration(r.FormValue("wait"))
	c.NoteCaller(r)
	timeout := time.After(min(wait, holdFor))
	for {
		s, newer := c.Watch()
		if s != nil && s.Revision > after {
			_, _ = w.Write(s.encoded)
			return
		}
		select {
		case <-newer:
			continue
		case <-timeout:
		case <-r.Context().Done():
		case <-c.ctx.Done():
			http.Error(w, "stopping", http.StatusServiceUnavailable)
			return
		}
		w.WriteHeader(http.StatusNoContent)
		return
	}
}

// NoteCaller lets a node that has no map learn, from a request to its peer
// port, who has one.
func (c *Catalog) NoteCaller(r *http.Request) {
	if caller := r.Header.Get(callerHeader); c.State() == nil && checkAddr(caller) == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.mu.caller = caller
	}
}

// fetch asks the node at addr for a state newer than after.
func (c *Catalog) fetch(ctx context.Context, addr string, after uint64, wait time.Duration) (*State, error) {
	ctx, cancel := context.WithTimeout(ctx, wait+callTimeout)
	defer cancel()
	data, err := c.call(ctx, http.MethodGet, addr, fmt.Sprintf("/catalog/state?after=%d&wait=%v", after, wait))
	if err != nil {
		return nil, err
	}
	if len(data) == 0 {
		return nil, fmt.Errorf("%s: %w", addr, errNothingNewer)
	}
	return decodeState(data)
}

// pull waits a while for the node at addr to have a newer state, and adopts it.
func (c *Catalog) pull(addr string) error {
	known := c.State()
	s, err := c.fetch(c.ctx, addr, known.Revision, holdFor)
	switch {
	case errors.Is(err, errNothingNewer):
		return nil
	case err != nil:
		return err
	case s.ID != known.ID:
		return fmt.Errorf("%s is in another cluster", addr)
	}
	c.adopt(s)
	return nil
}

// follow keeps this node's state fresh. When its parent fails it asks any
// node, and now and then it does so anyway, in case the parent is cut off.
func (c *Catalog) follow() {
	const turnsWithParent = 10
	hints := c.cfg.hints()
	for turn := 1; c.ctx.Err() == nil; turn++ {
		s := c.State()
		others := slices.DeleteFunc(slices.Clone(s.Nodes), func(n cluster.Node) bool { return n.Name == c.cfg.Name })
		if len(others) == 0 {
			_ = sleep.For(c.ctx, time.Second)
			continue
		}
		me, _ := c.self(s)
		parent, ok := parentOf(s, me.ID)
		if ok && c.pull(parent.ClientAddr) == nil && turn%turnsWithParent != 0 {
			continue
		}
		anyone := others[rand.N(len(others))].ClientAddr
		if turn%turnsWithParent == 1 {
			// The nodes that this one knew may all have gone or moved.
			if hint := hints[rand.N(len(hints))]; hint != c.cfg.Advertise {
				anyone = hint
			}
		}
		if c.pull(anyone) != nil {
			_ = sleep.For(c.ctx, 250*time.Millisecond)
		}
	}
}

// parentOf returns the node that id follows. Seated nodes are the roots, and
// have none.
func parentOf(s *State, id cluster.NodeID) (cluster.Node, bool) {
	order := slices.Clone(s.Seats)
	for _, n := range s.Nodes {
		if !s.Seated(n.ID) {
			order = append(order, n.ID)
		}
	}
	rank := slices.Index(order, id) - len(s.Seats)
	if rank < 0 {
		return cluster.Node{}, false
	}
	return s.Node(order[rank/fanOut])
}
