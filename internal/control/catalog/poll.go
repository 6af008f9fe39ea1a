package catalog

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync"
)

// witnesses bounds the nodes of one list that are asked which charter they follow.
const witnesses = 15

// poll asks the nodes of our map and of the flags which charter they run on.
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

// toAsk returns a sample of our map and of the hints.
func (s sight) toAsk() []string {
	var present []string
	for _, n := range s.others(s.ours) {
		if !n.Gone {
			present = append(present, n.ClientAddr)
		}
	}
	addrs := append(sample(present), sample(s.hints)...)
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
