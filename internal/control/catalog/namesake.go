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
	"github.com/parcelwise/waybill/internal/storage/identity"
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
	return bearer{h.Process, placed && c.vouchesFor(ctx, header)}
}

// vouchesFor reports whether an answer is known to come from this cluster. That nothing refutes its disk
// is not enough: nothing refutes a copy's empty disk, or one of a node that shares no shard with this one.
func (c *Catalog) vouchesFor(ctx context.Context, header http.Header) bool {
	other := new(identity.Identity)
	if c.cfg.Disks == nil || !c.started.Load() || json.Unmarshal([]byte(header.Get(diskHeader)), other) != nil {
		return false
	}
	vouches, err := c.cfg.Disks.Vouches(ctx, other)
	return vouches && err == nil
}

// testimony is what other nodes find under this one's name.
type testimony struct {
	// kept is set if any finds this process, strayed if any finds another, and taken if that is a successor.
	kept, strayed, taken bool
}

// askOfName asks so many other nodes. A node that has not started can't weigh their disks, and believes all.
func (c *Catalog) askOfName(ctx context.Context, count int) (t testimony) {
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
			found[i].Serves = found[i].Serves && (!c.started.Load() || c.vouchesFor(ctx, header))
		})
	}
	calls.Wait()
	for _, b := range found {
		if b.Process == c.process {
			t.kept = true
		} else if b.Process != "" {
			t.strayed, t.taken = true, t.taken || b.Serves
		}
	}
	return t
}

func (c *Catalog) goesByName() bool {
	host, _, _ := net.SplitHostPort(c.cfg.Advertise)
	return byname.IsName(host)
}

// Replaced is closed once another machine serves under this node's DNS name.
func (c *Catalog) Replaced() <-chan struct{} { return c.replaced }

// watchName stops neither machine while the nodes that it asks disagree, as some may have an old answer.
func (c *Catalog) watchName() {
	for c.goesByName() && sleep.For(c.ctx, nameCheckEvery) == nil {
		if !c.askOfName(c.ctx, 1).strayed {
			continue
		}
		if t := c.askOfName(c.ctx, witnesses); t.taken && !t.kept {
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
	if t := c.askOfName(ctx, witnesses); t.kept && !t.taken {
		return nil
	}
	return fmt.Errorf("this node waits until its peers find it under its name again: %v", why)
}
