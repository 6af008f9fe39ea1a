package catalog

// An operator's rebuild ends by telling the nodes to follow the new catalog. A node that was away stays on its own
// catalog, and status names it. The same command, on a node whose catalog works, then tells that node too.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
)

// tellFor is how long a node that answers is told again, until it follows.
const tellFor = 15 * time.Second

// askNodes puts a question to nodes side by side. It returns those for which the answer is yes, and those that gave none, in their order.
func askNodes(nodes []cluster.Node, ask func(cluster.Node) (bool, error)) (yes, silent []cluster.Node) {
	answers, errs := make([]bool, len(nodes)), make([]error, len(nodes))
	var calls errgroup.Group
	calls.SetLimit(64)
	for i, n := range nodes {
		calls.Go(func() error {
			answers[i], errs[i] = ask(n)
			return nil
		})
	}
	_ = calls.Wait() // None fails.
	for i, n := range nodes {
		if errs[i] != nil {
			silent = append(silent, n)
		} else if answers[i] {
			yes = append(yes, n)
		}
	}
	return yes, silent
}

// NamesOf joins the names of nodes for a message.
func NamesOf(nodes []cluster.Node) string {
	names := make([]string, len(nodes))
	for i, n := range nodes {
		names[i] = n.Name
	}
	return strings.Join(names, ",")
}

// OnOtherCatalogs returns those of some nodes that have another catalog's map of this cluster, and those that did not say.
func (c *Catalog) OnOtherCatalogs(ctx context.Context, nodes []cluster.Node) (others, silent []cluster.Node) {
	s := c.State()
	return askNodes(nodes, func(n cluster.Node) (bool, error) {
		h, err := c.greet(ctx, n.ClientAddr)
		return h.Name == n.Name && h.Cluster == s.ID && h.Charter != s.Charter.ID, err
	})
}

// gather is Rebuild for a catalog that works. It moves the nodes of other catalogs to this one.
// It cuts off no node of theirs that is not named in without.
func (c *Catalog) gather(ctx context.Context, acceptLoss bool, without ...string) error {
	ours := c.State()
	var mu sync.Mutex
	var rivals []*State
	var ahead []string
	others, away := c.OnOtherCatalogs(ctx, ours.Nodes)
	strays, unread := askNodes(others, func(n cluster.Node) (bool, error) {
		// The disk is not vetted, as nothing but numbers is taken from its map.
		theirs, _, err := c.download(ctx, n.ClientAddr, nil, 0)
		if err != nil || theirs.ID != ours.ID || !theirs.isKinOf(ours) {
			return false, err
		}
		if mu.Lock(); !ours.includes(theirs) {
			rivals, ahead = append(rivals, theirs), append(ahead, n.Name)
		}
		mu.Unlock()
		return true, nil
	})
	slices.Sort(ahead)
	missing := ours.missingNodes(rivals)
	unnamed := slices.DeleteFunc(slices.Clone(missing), func(n cluster.Node) bool { return slices.Contains(without, n.Name) })
	switch cutOff, _ := c.OnOtherCatalogs(ctx, missing); {
	case len(unread) > 0:
		return fmt.Errorf("the catalog works, but the other catalog's map could not be read from %s: run this command again", NamesOf(unread))
	case len(strays) == 0 && len(away) > 0:
		return fmt.Errorf("the catalog works, and needs no rebuilding, but %s did not answer, and may follow another", NamesOf(away))
	case len(strays) == 0:
		return errors.New("the catalog works, and needs no rebuilding")
	case len(cutOff) > 0:
		return fmt.Errorf("the catalog works, but its map lacks %s, and the shards there would be cut off. "+
			"Run this command on the other catalog. If those nodes hold no shard, or are copies, you may stop them instead, and name them in --without",
			NamesOf(cutOff))
	case len(unnamed) > 0 && acceptLoss:
		// A node that is stopped may be a copy's, or one that this catalog has removed. But it may as well hold most of a shard.
		return fmt.Errorf("the catalog works, but its map lacks %s, which the other catalog lists, and any shards there would be cut off. "+
			"Run this command on the other catalog. If those nodes hold no shard, or are copies, give --without %[1]s as well", NamesOf(unnamed))
	case len(rivals) > 0 && !acceptLoss:
		return fmt.Errorf("the catalog works, but lacks edits that another catalog gave to %s. To keep that catalog, run this command there. "+
			"To keep this one and lose those edits, give --accept-loss", strings.Join(ahead, ","))
	case len(rivals) > 0:
		if _, err := c.Edit(ctx, func(s *State) error { return s.supersede(rivals) }); err != nil {
			return err
		}
	}
	if left := c.tell(ctx, strays); len(left) > 0 {
		return fmt.Errorf("the catalog works, but %s did not move to it: the log there says why", NamesOf(left))
	}
	return nil
}

// missingNodes returns the nodes of other maps that s does not have under the same number and name.
func (s *State) missingNodes(others []*State) (missing []cluster.Node) {
	for _, other := range others {
		for _, n := range other.Nodes {
			isListed := func(m cluster.Node) bool { return m.ID == n.ID && m.Name == n.Name }
			if !slices.ContainsFunc(s.Nodes, isListed) && !slices.ContainsFunc(missing, isListed) {
				missing = append(missing, n)
			}
		}
	}
	return missing
}

// supersede makes a draft count as later than the maps of other catalogs, whose edits are lost.
func (s *State) supersede(rivals []*State) error {
	earlier := map[string]uint64{}
	maps.Copy(earlier, s.Charter.Earlier)
	for _, rival := range rivals {
		if s.lacksOneWayEditOf(rival) {
			return errors.New("the other catalog has a retirement or an upgrade, which can't be undone. Run this command on one of its nodes")
		}
		earlier[rival.Charter.ID] = max(earlier[rival.Charter.ID], rival.Revision)
		s.Revision, s.LastNode = max(s.Revision, rival.Revision), max(s.LastNode, rival.LastNode)
	}
	s.Charter.Earlier = earlier
	s.leap()
	return nil
}

// tell has nodes follow this node's catalog, and returns those that still do not, or that it could not reach.
func (c *Catalog) tell(ctx context.Context, nodes []cluster.Node) []cluster.Node {
	var unreached []cluster.Node
	for began := time.Now(); len(nodes) > 0 && time.Since(began) < tellFor; {
		told, silent := askNodes(nodes, func(n cluster.Node) (bool, error) {
			return true, c.callJSON(ctx, http.MethodPost, n.ClientAddr, "/catalog/rebuilt", new(struct{}))
		})
		nodes, unreached = told, append(unreached, silent...)
		if sleep.For(ctx, recheckEvery) != nil {
			break
		}
		charter := c.State().Charter.ID
		behind, silent := askNodes(told, func(n cluster.Node) (bool, error) {
			h, err := c.greet(ctx, n.ClientAddr)
			return h.Charter != charter, err
		})
		nodes = append(behind, silent...)
	}
	return append(nodes, unreached...)
}

// announceRebuilds tells all nodes of a catalog that began here, once it works.
func (c *Catalog) announceRebuilds() {
	for {
		select {
		case <-c.rebuilt:
		case <-c.ctx.Done():
			return
		}
		for c.Check(c.ctx) != nil {
			if sleep.For(c.ctx, recheckEvery) != nil {
				return
			}
		}
		c.tell(c.ctx, c.State().Nodes)
	}
}

// serveRebuilt answers at once, as the node may take some seconds to find its own catalog down.
func (c *Catalog) serveRebuilt(w http.ResponseWriter, r *http.Request) {
	if caller := r.Header.Get(callerHeader); checkAddr(caller) == nil && c.State() != nil {
		select {
		case c.tellers <- caller:
		default:
		}
	}
	_, _ = io.WriteString(w, "{}")
}

// obeyRebuilds considers the map of each node that has told this one to follow it.
func (c *Catalog) obeyRebuilds() {
	for {
		select {
		case addr := <-c.tellers:
			if s, err := c.fetch(c.ctx, addr, c.State(), 0); err == nil {
				_ = c.considerFrom(c.ctx, s, addr) // It logs a refusal.
			}
		case <-c.ctx.Done():
			return
		}
	}
}
