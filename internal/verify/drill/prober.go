package drill

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

const (
	probeGap = 20 * time.Millisecond
	// maxProbes bounds the probes under way. Most of them are asleep until an id is old.
	maxProbes       = 50_000
	attemptPatience = 1500 * time.Millisecond
	maxAttempts     = 40
)

// prober sends over HTTP what the library never would: copies to all nodes at
// once, cancels that race, writes out of order, shuffled batches, reused and ancient
// ids. It judges only what a trace does not show. The auditor does the rest.
type prober struct {
	*drill
	web        *http.Client
	complaints atomic.Int64

	keysMu sync.Mutex
	keys   map[string]bool
}

func newProber(d *drill) *prober {
	transport := &http.Transport{TLSClientConfig: d.cluster.TLS(), MaxIdleConnsPerHost: 64, IdleConnTimeout: 10 * time.Second}
	return &prober{drill: d, web: &http.Client{Transport: transport}, keys: map[string]bool{}}
}

func (p *prober) complain(format string, args ...any) {
	if p.complaints.Add(1) <= 3 {
		p.find(format, args...)
	}
}

func (p *prober) run(ctx context.Context) {
	var group errgroup.Group
	group.SetLimit(maxProbes)
	probes := append(slices.Clip(probes), (*probe).sendBatches, (*probe).readStale)
	if p.FollowUps {
		probes = slices.Concat(probes, feedProbes)
	}
	for number := 0; sleep.For(ctx, probeGap) == nil; number++ {
		random := rand.New(rand.NewPCG(p.Seed, 1<<32+uint64(number)))
		pr := &probe{prober: p, ctx: ctx, random: random, client: fmt.Sprint("probe-", number), era: number / 200}
		group.TryGo(func() error {
			probes[random.IntN(len(probes))](pr)
			return nil
		})
	}
	_ = group.Wait() // No probe returns an error.
}

// use notes a key for the final reads.
func (p *prober) use(key string) string {
	p.keysMu.Lock()
	defer p.keysMu.Unlock()
	p.keys[key] = true
	return key
}

// keyIn returns a key in the given shard that starts with prefix.
func (p *prober) keyIn(shard uint32, prefix string) string {
	for i := 0; ; i++ {
		if key := fmt.Sprint(prefix, "/", i); api.ShardOf(key, p.Shards) == shard {
			return p.use(key)
		}
	}
}

// once makes one attempt, at any of the given nodes.
func (p *prober) once(ctx context.Context, kind trace.Kind, nodes []*node, request *api.Request) *api.Response {
	ctx, cancel := context.WithTimeout(ctx, attemptPatience)
	defer cancel()
	return p.ask(ctx, kind, pick(nodes), request)
}

func pick(nodes []*node) *node { return nodes[rand.IntN(len(nodes))] }

// insist retries until the answer is not UNKNOWN, and returns nil if it gives up.
func (p *prober) insist(ctx context.Context, kind trace.Kind, nodes []*node, request *api.Request) *api.Response {
	for range maxAttempts {
		if response := p.once(ctx, kind, nodes, request); response != nil && response.GetAnswer().GetOutcome() != api.Outcome_UNKNOWN {
			return response
		}
		if sleep.For(ctx, 250*time.Millisecond) != nil {
			break
		}
	}
	return nil
}

// finish reads back every key that the probes used.
func (p *prober) finish(ctx context.Context) error {
	defer p.web.CloseIdleConnections()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(32)
	for _, key := range slices.Sorted(maps.Keys(p.keys)) {
		group.Go(func() error { return p.readBack(ctx, key) })
	}
	return group.Wait()
}

func (p *prober) readBack(ctx context.Context, key string) error {
	response := p.insist(ctx, trace.Final, p.members(), reading(key))
	if response.GetRecord().GetHistories()[probeHistory] > 0 {
		// A refusal has a position if the history was trimmed.
		for from := uint64(1); from != 0; from = max(response.GetHistory().GetNext(), response.GetAnswer().GetPosition()) {
			response = p.insist(ctx, trace.Final, p.members(), paging(key, from, api.DefaultPageEvents))
		}
	}
	if response == nil {
		return fmt.Errorf("the final read of %s, in shard %d, got no answer", key, api.ShardOf(key, p.Shards))
	}
	return nil
}
