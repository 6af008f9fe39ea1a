package catalog

// Maps spread down a tree. The seated nodes read etcd; every other node keeps
// one request open to its parent, which answers when it has something newer.
// So no node serves more than a few others, whatever the size of the cluster.

import (
	"cmp"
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
	// quarantine is the longest that a map from disk is not passed on. The peers may need it to vouch for that disk.
	quarantine = 20 * time.Second
)

var errNothingNewer = errors.New("no map there yet")

// serveState answers with a state newer than ?after=, or of another ?charter= or ?lineage=, waiting up to ?wait=.
func (c *Catalog) serveState(w http.ResponseWriter, r *http.Request) {
	after, badAfter := strconv.ParseUint(cmp.Or(r.FormValue("after"), "0"), 10, 64)
	wait, badWait := time.ParseDuration(cmp.Or(r.FormValue("wait"), "0"))
	if err := cmp.Or(badAfter, badWait); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	charter, lineage := r.FormValue("charter"), r.FormValue("lineage")
	c.NoteCaller(r)
	timeout := time.After(min(wait, holdFor))
	for {
		s, newer := c.Watch()
		foreign := s != nil && lineage != "" && lineage != s.LineageName().String()
		if foreign && c.Displaced() {
			// It serves nobody, so there is no need to halt the caller. Its disk is most likely from a copy at other addresses.
			http.Error(w, "this node is not at its address in its own map", http.StatusConflict)
			return
		}
		// A caller that waits is only following. One that does not is about to act, and must hear of every map.
		if s != nil && (foreign || charter != "" && charter != s.Charter.ID || s.Revision > after && (wait == 0 || !c.withholds(s))) {
			c.showDisk(w)
			_, _ = w.Write(s.encoded)
			return
		}
		if err := c.Disputed(); err != nil && wait > 0 {
			// A follower would take silence to mean that all is well, and serve on.
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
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

// withholds reports whether s came with a disk that nobody has vouched for yet. A node that shares no shard with this one can't vet it.
func (c *Catalog) withholds(s *State) bool {
	select {
	case <-c.cfg.Trusted:
		return false
	default:
		return c.cfg.Trusted != nil && s == c.loaded && time.Since(c.began) < quarantine
	}
}

// NoteCaller lets a node learn, from a request to its peer port, of a node
// with a map. It may have none itself, or one whose other nodes have all gone.
func (c *Catalog) NoteCaller(r *http.Request) {
	caller := r.Header.Get(callerHeader)
	if s := c.State(); s != nil && slices.ContainsFunc(s.Nodes, func(n cluster.Node) bool { return n.ClientAddr == caller }) {
		return
	}
	if checkAddr(caller) == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.mu.caller = caller
	}
}

func (c *Catalog) caller() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.mu.caller
}

func (c *Catalog) forgetCaller(caller string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.mu.caller == caller {
		c.mu.caller = ""
	}
}

// callersOffer returns the map of an unknown node that has called, if it has edits for this one. Its charter must be ours or
// an earlier one, as a copy that has moved off calls the nodes that it has left behind. But none recovers a shard without them.
func (c *Catalog) callersOffer(ctx context.Context) offer {
	ours, caller := c.State(), c.caller()
	if caller == "" {
		return offer{}
	}
	defer c.forgetCaller(caller)
	s, err := c.fetch(ctx, caller, ours, 0)
	if err != nil || s.ID != ours.ID {
		return offer{}
	}
	if _, forked := ours.forkFrom(s); s.Charter.ID != ours.Charter.ID && !forked && s.isKinOf(ours) {
		return offer{}
	}
	return offer{s, caller}
}

// download asks the node at addr for a state that is newer than known, or of another charter or lineage.
func (c *Catalog) download(ctx context.Context, addr string, known *State, wait time.Duration) (*State, http.Header, error) {
	calling, cancel := context.WithTimeout(ctx, wait+callTimeout)
	defer cancel()
	path := fmt.Sprintf("/catalog/state?wait=%v", wait)
	if known != nil {
		path += fmt.Sprintf("&after=%d&charter=%s&lineage=%s", known.Revision, known.Charter.ID, known.LineageName())
	}
	data, header, err := c.exchange(calling, http.MethodGet, addr, path)
	if err != nil {
		return nil, nil, err
	}
	if len(data) == 0 {
		return nil, nil, fmt.Errorf("%s: %w", addr, errNothingNewer)
	}
	s, err := decodeState(data)
	return s, header, err
}

// fetch is download for a map that the node may take, and so fails for one from a disk that it refutes.
func (c *Catalog) fetch(ctx context.Context, addr string, known *State, wait time.Duration) (*State, error) {
	s, header, err := c.download(ctx, addr, known, wait)
	if err != nil {
		return nil, err
	}
	// Marks are of one lineage. A survivor that was put back from a copy fails those of the machines that it gave up.
	if ours := c.State(); ours != nil && s.isKinOf(ours) {
		if err := c.vet(ctx, header); err != nil {
			if errors.Is(err, errRefuted) && c.refutedRevision.Swap(s.Revision) != s.Revision {
				c.log.Warn("this node takes no map from a peer", "peer", addr, "because", err)
			}
			return nil, fmt.Errorf("%s: %w", addr, err)
		}
	}
	return s, nil
}

// pull waits a while for the node at addr to have a newer state, and considers it.
func (c *Catalog) pull(addr string) error {
	s, err := c.fetch(c.ctx, addr, c.State(), holdFor)
	switch {
	case errors.Is(err, errNothingNewer):
		return nil
	case err != nil:
		return err
	}
	return c.consider(c.ctx, s)
}

// follow keeps this node's state fresh. When its parent fails it asks any
// node, and now and then it does so anyway, in case the parent is cut off.
func (c *Catalog) follow() {
	const turnsWithParent = 10
	hints := c.cfg.hints()
	for turn := 1; c.ctx.Err() == nil; turn++ {
		if o := c.callersOffer(c.ctx); o.State != nil {
			_ = c.consider(c.ctx, o.State)
		}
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
