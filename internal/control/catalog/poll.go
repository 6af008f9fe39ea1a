package catalog

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// witnesses bounds the nodes of one list that are asked which charter they follow.
const witnesses = 15

// poll asks the nodes of our map, of another and of the flags which charter they run on.
func (c *Catalog) poll(ctx context.Context, theirs *State) (sight, error) {
	seen := c.newSight(theirs)
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, addr := range seen.toAsk() {
		calls.Go(func() {
			a := c.ask(ctx, addr)
			mu.Lock()
			defer mu.Unlock()
			seen.answers[addr] = a
		})
	}
	calls.Wait()
	return seen, ctx.Err()
}

func (c *Catalog) newSight(theirs *State) sight {
	return sight{
		name: c.cfg.Name, addr: c.cfg.Advertise, hints: c.cfg.hints(), ours: c.State(), theirs: theirs,
		ran: c.ran, rehearsals: c.dispute.Load().Rehearsals, answers: map[string]answer{},
	}
}

// toAsk returns a sample of each map and of the hints. It adds the other map's seats, as a new catalog is followed by nobody else at first.
func (s sight) toAsk() []string {
	sampleOf := func(m *State, counts func(cluster.Node) bool) []string {
		var addrs []string
		for _, n := range s.others(m) {
			if counts(n) {
				addrs = append(addrs, n.ClientAddr)
			}
		}
		return sample(addrs)
	}
	present := func(n cluster.Node) bool { return !n.Gone }
	addrs := slices.Concat(sampleOf(s.ours, present), sampleOf(s.theirs, present), sample(s.hints),
		sampleOf(s.theirs, func(n cluster.Node) bool { return s.theirs.Seated(n.ID) }))
	slices.Sort(addrs)
	return slices.Compact(addrs)
}

func sample(addrs []string) []string {
	some := make([]string, min(len(addrs), witnesses))
	for i := range some {
		some[i] = addrs[i*len(addrs)/len(some)]
	}
	return some
}

func (c *Catalog) ask(ctx context.Context, addr string) answer {
	h, err := c.greetAndVet(ctx, addr)
	refuted := errors.Is(err, errRefuted)
	if err != nil && !refuted || h.Cluster != c.State().ID || h.Displaced || h.Name == c.cfg.Name {
		return answer{}
	}
	return answer{name: h.Name, charter: h.Charter, refuted: refuted}
}

func (c *Catalog) greetAndVet(ctx context.Context, addr string) (h hello, _ error) {
	calling, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	body, header, err := c.exchange(calling, http.MethodGet, addr, "/catalog/hello")
	if err == nil {
		err = json.Unmarshal(body, &h)
	}
	if err != nil {
		return h, err
	}
	disk, _ := shownDisk(header) // vet reports one that can't be read.
	h.proven = disk != nil && !isUnproven(disk.Runs)
	return h, c.vet(ctx, header)
}
