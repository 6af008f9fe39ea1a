package backup

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/admin"
)

func (r *remote) view() *admin.Whereabouts {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.seen
}

// look renews the view. Those who ask at the same time share one answer.
func (r *remote) look(ctx context.Context) error { return r.lookEvery(ctx, 0) }

// lookEvery renews a view that is older than age.
func (r *remote) lookEvery(ctx context.Context, age time.Duration) error {
	return r.lookSince(ctx, time.Now().Add(-age))
}

// lookSince renews a view that was not asked for after a time.
func (r *remote) lookSince(ctx context.Context, wanted time.Time) error {
	isFresh := func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.lookedAt.After(wanted)
	}
	if isFresh() {
		return nil
	}
	r.looking.Lock()
	defer r.looking.Unlock()
	if isFresh() {
		return nil
	}
	began := time.Now()
	asked, seen, err := r.askOwn(ctx)
	if err != nil {
		return err
	}
	r.learn(nodeAddrs(seen))
	if isPartial(seen) {
		seen = r.askOthers(ctx, asked, seen)
	}
	r.keep(seen, began)
	return nil
}

// keep makes a view the current one, unless that was asked for later.
func (r *remote) keep(seen *admin.Whereabouts, asked time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !asked.Before(r.lookedAt) {
		r.seen, r.lookedAt = seen, asked
	}
}

// glance returns a new view that most nodes had a part in, but that may lack some shards' owners.
// It waits neither for others' looks nor for second opinions, each of which takes a second while any node is silent.
func (r *remote) glance(ctx context.Context) (*admin.Whereabouts, error) {
	began := time.Now()
	_, seen, err := r.askOwn(ctx)
	switch {
	case err != nil:
		return nil, err
	case !isPartial(seen):
		r.learn(nodeAddrs(seen))
		r.keep(seen, began)
	case 2*len(seen.Addrs) <= len(seen.Names):
		err = r.look(ctx)
		seen = r.view()
	}
	return seen, err
}

// askOwn passes over addresses that lead to another cluster, unless all do.
func (r *remote) askOwn(ctx context.Context) (asked string, seen *admin.Whereabouts, err error) {
	for strangers := map[string]bool{}; ; strangers[asked] = true {
		seen = new(admin.Whereabouts)
		asked, err = r.callAny(ctx, "GET", "whereabouts", timeout.Extract, nil, seen)
		before := r.view()
		if err != nil || before == nil || before.Cluster == seen.Cluster {
			return asked, seen, err
		}
		if r.avoid(asked); strangers[asked] {
			err = fmt.Errorf("%s now leads to cluster %s, and no node of %s answers", asked, seen.Cluster, before.Cluster)
			if len(strangers) == len(r.addresses()) {
				err = final{err}
			}
			return "", nil, err
		}
	}
}

// learn adds addresses in no order, as neighbours often fail together.
func (r *remote) learn(addrs []string) {
	rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, addr := range addrs {
		if !slices.Contains(r.addrs, r.scheme+addr) {
			r.addrs = append(r.addrs, r.scheme+addr)
		}
	}
}

// isPartial reports whether a view lacks a shard that a node which it also lacks might serve.
func isPartial(view *admin.Whereabouts) bool {
	return len(view.Addrs) < len(view.Names) && slices.ContainsFunc(view.Shards, func(s admin.ShardWhereabouts) bool { return !s.Serves })
}

// askOthers fills in the view of one node, which has only the peers that this reaches. We may well reach more.
func (r *remote) askOthers(ctx context.Context, asked string, seen *admin.Whereabouts) *admin.Whereabouts {
	const atOnce = 3
	others := slices.DeleteFunc(r.addresses(), func(addr string) bool { return addr == asked })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	others = others[:min(len(others), atOnce)]

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	views := make(chan *admin.Whereabouts, len(others))
	for _, addr := range others {
		go func() {
			var view admin.Whereabouts
			if err := r.callNode(ctx, addr, "GET", "whereabouts", timeout.Extract, nil, &view); err != nil {
				view = admin.Whereabouts{}
			}
			views <- &view
		}()
	}
	for range others {
		if view := <-views; view.Cluster == seen.Cluster {
			if len(view.Addrs) > len(seen.Addrs) {
				r.avoid(asked)
			}
			if seen = merge(seen, view); !isPartial(seen) {
				break
			}
		}
	}
	return seen
}

// movers names the nodes that wait at new addresses. Only the catalog's seats hear of that.
func (r *remote) movers(ctx context.Context, view *admin.Whereabouts) []string {
	names := slices.Clone(view.Moving)
	for _, seat := range view.Seats {
		var its admin.Whereabouts
		addr, answered := view.Addrs[seat]
		if answered && r.callNode(ctx, r.scheme+addr, "GET", "whereabouts", timeout.Extract, nil, &its) == nil && its.Cluster == view.Cluster {
			names = append(names, its.Moving...)
		}
	}
	return names
}

// silentNodesRun reports whether some nodes have given no report, and all of those answer on their client ports.
func (r *remote) silentNodesRun(ctx context.Context) bool {
	view := r.view()
	reported := slices.Collect(maps.Values(view.Addrs))
	isDown := func(addr string) bool {
		var its admin.Whereabouts
		return !slices.Contains(reported, addr) && (r.callNode(ctx, r.scheme+addr, "GET", "whereabouts", timeout.Extract, nil, &its) != nil || its.Cluster != view.Cluster)
	}
	return len(view.Addrs) < len(view.Names) && !slices.ContainsFunc(view.Silent, isDown)
}

// merge returns the view with the later map, or else with more nodes, and fills its gaps from the other.
func merge(a, b *admin.Whereabouts) *admin.Whereabouts {
	if b.Revision > a.Revision || b.Revision == a.Revision && len(b.Addrs) > len(a.Addrs) {
		a, b = b, a
	}
	for node, addr := range b.Addrs {
		if _, known := a.Names[node]; known && a.Addrs[node] == "" {
			a.Addrs[node] = addr
		}
	}
	for i, s := range b.Shards {
		if to := &a.Shards[i]; s.Generation == to.Generation && !to.Serves && (s.Serves || to.Owner == 0) {
			s.Placement, s.Whole = to.Placement, s.Whole && a.Revision == b.Revision
			*to = s
		}
	}
	return a
}
