package catalog

// A node that goes by a DNS name can be replaced with no change to the map: the name is given to another machine.
// So it asks other nodes now and then whom they find under its name. Its own hosts file may say itself for good.

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/base/byname"
	"github.com/parcelwise/waybill/internal/base/sleep"
)

const (
	bearerPath = "/catalog/bearer"
	// nameCheckEvery costs each node one more connection.
	nameCheckEvery = 3 * time.Second
)

// bearer is who answers under a node's name.
type bearer struct {
	Process string
	// Serves is set if that has taken the node's place in this cluster, and not in a copy to which a wrong name leads.
	Serves bool
}

func (c *Catalog) serveBearer(w http.ResponseWriter, r *http.Request) {
	var found bearer
	if s := c.State(); s != nil && s.ID == r.FormValue("cluster") {
		found = c.findBearer(r.Context(), s, r.FormValue("name"))
	}
	c.showDisk(w)
	_ = json.NewEncoder(w).Encode(found)
}

func (c *Catalog) findBearer(ctx context.Context, s *State, name string) bearer {
	node, listed := s.NodeNamed(name)
	if !listed {
		return bearer{}
	}
	// A pooled connection, or the address of a link, may lead to the machine that had the name before.
	defer c.unpooled.client.CloseIdleConnections()
	body, header, err := c.exchangeOn(byname.Insist(ctx), c.unpooled, http.MethodGet, node.ClientAddr, "/catalog/hello")
	var h hello
	if err != nil || json.Unmarshal(body, &h) != nil {
		return bearer{}
	}
	placed := h.Started && h.Name == name && h.Addr == node.ClientAddr && h.Cluster == s.ID && h.Charter == s.Charter.ID
	return bearer{h.Process, placed && c.started.Load() && c.vet(ctx, header) == nil}
}

// askOfName reports whether any of so many other nodes finds this process under its name, and whether any finds a successor.
func (c *Catalog) askOfName(ctx context.Context, count int) (kept, taken bool) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	s := c.State()
	path := bearerPath + "?" + url.Values{"cluster": {s.ID}, "name": {c.cfg.Name}}.Encode()
	others := slices.DeleteFunc(rand.Perm(len(s.Nodes)), func(i int) bool { return s.Nodes[i].Gone || s.Nodes[i].Name == c.cfg.Name })
	found := make([]bearer, min(count, len(others)))
	var calls sync.WaitGroup
	for i := range found {
		calls.Go(func() {
			body, header, err := c.exchange(ctx, http.MethodGet, s.Nodes[others[i]].ClientAddr, path)
			if err != nil || c.vet(ctx, header) != nil || json.Unmarshal(body, &found[i]) != nil {
				found[i] = bearer{}
			}
		})
	}
	calls.Wait()
	for _, b := range found {
		kept, taken = kept || b.Process == c.process, taken || b.Process != c.process && b.Serves
	}
	return kept, taken
}

func (c *Catalog) goesByName() bool {
	host, _, _ := net.SplitHostPort(c.cfg.Advertise)
	return byname.IsName(host)
}

// Replaced is closed once another machine serves under this node's DNS name.
func (c *Catalog) Replaced() <-chan struct{} { return c.replaced }

// watchName stops neither machine while the nodes that it asks disagree, as some may have an old answer.
func (c *Catalog) watchName() {
	isLost := func(count int) bool {
		kept, taken := c.askOfName(c.ctx, count)
		return taken && !kept
	}
	for c.goesByName() && sleep.For(c.ctx, nameCheckEvery) == nil {
		if isLost(1) && isLost(witnesses) {
			if err := c.noteReplaced(c.cfg.Advertise); err != nil {
				c.log.Warn("can't note that this node was replaced", "error", err)
			}
			close(c.replaced)
			return
		}
	}
}

// tryRegainingName returns nil unless the node has lost its DNS name, and that does not lead here again.
func (c *Catalog) tryRegainingName(ctx context.Context) error {
	why := c.checkNotReplaced()
	if why == nil || !c.goesByName() {
		return nil
	}
	if kept, taken := c.askOfName(ctx, witnesses); kept && !taken {
		return nil
	}
	return fmt.Errorf("this node waits until its peers find it under its name again: %v", why)
}
