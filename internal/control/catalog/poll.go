package catalog

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// witnesses bounds the nodes of one map that are asked which charter they follow.
const witnesses = 15

// tally is how the other nodes stand to a rival map.
type tally struct {
	// crossed means that a node of our own map runs on it, at the address that we know. None does on a copy that has moved off.
	crossed bool
	// most means that most of its own nodes run on it.
	most bool
	// wins means that more nodes run on it than on ours, or as many and its charter is the later one.
	wins bool
}

// poll asks the nodes of both maps, and counts this one too, so that both sides come to the same winner.
func (c *Catalog) poll(ctx context.Context, ours, theirs *State) tally {
	var here map[string]string
	var asking sync.WaitGroup
	asking.Go(func() { here = c.charters(ctx, ours) })
	there := c.charters(ctx, theirs)
	asking.Wait()
	all := maps.Clone(here)
	for addr, charter := range there {
		all[addr] = cmp.Or(charter, all[addr])
	}
	return tally{
		crossed: followers(here, theirs) > 0,
		most:    2*followers(there, theirs) > len(there),
		wins: cmp.Or(
			cmp.Compare(followers(all, theirs), followers(all, ours)+1),
			cmp.Compare(theirs.Charter.Revision, ours.Charter.Revision),
			cmp.Compare(theirs.Charter.ID, ours.Charter.ID),
		) > 0,
	}
}

func followers(charters map[string]string, s *State) (count int) {
	for _, charter := range charters {
		if charter == s.Charter.ID {
			count++
		}
	}
	return count
}

// charters asks the other nodes of s which charter they follow, and returns the answers by address. Silence counts only from a node that s relies on.
func (c *Catalog) charters(ctx context.Context, s *State) map[string]string {
	placed := s.Placed()
	nodes := slices.DeleteFunc(slices.Clone(s.Nodes), func(n cluster.Node) bool { return n.Name == c.cfg.Name || n.Gone })
	answers := map[string]string{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	asked := min(len(nodes), witnesses)
	for i := range asked {
		calls.Go(func() {
			node := nodes[i*len(nodes)/asked]
			charter := c.charterOf(ctx, node)
			mu.Lock()
			defer mu.Unlock()
			if charter != "" || placed[node.ID] || s.Seated(node.ID) {
				answers[node.ClientAddr] = charter
			}
		})
	}
	calls.Wait()
	return answers
}

// charterOf returns the charter that a node runs on, or nothing if it is not at its address or takes no part.
func (c *Catalog) charterOf(ctx context.Context, node cluster.Node) string {
	var h hello
	if c.callJSON(ctx, http.MethodGet, node.ClientAddr, "/catalog/hello", &h) != nil || h.Name != node.Name || h.Displaced {
		return ""
	}
	return h.Charter
}
