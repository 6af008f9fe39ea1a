package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/survey"
	"github.com/parcelwise/waybill/internal/engine/core"
)

// A node of 1.4.0 that is asked for a copy of a shard, and meets a hole in its own, sets all its data aside. Nothing shows beforehand
// whether it has one. So a replica in which the scrub has found holes serves on, as it did under 1.4.0, while any member runs that version.
// It is given up sooner only if a read meets a hole, somebody needs a copy of it, or a former member is back.
// See journal/bugs/mending-sets-old-nodes-aside.md.

// harm is what the store has said of its holes.
type harm struct {
	// unweighed is set from when holes are found, until it is decided which shards must wait.
	unweighed atomic.Bool
	news      chan struct{}

	mu     sync.Mutex
	needed []uint32
}

// note is the store's OnHoles.
func (h *harm) note(shard uint32, needed bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !needed {
		h.unweighed.Store(true)
	} else if !slices.Contains(h.needed, shard) {
		h.needed = append(h.needed, shard)
	}
	select {
	case h.news <- struct{}{}:
	default:
	}
}

func (h *harm) takeNeeded() (needed []uint32) {
	h.mu.Lock()
	defer h.mu.Unlock()
	needed, h.needed = h.needed, nil
	return needed
}

// checked reports whether the store has been searched, and what was found there has been acted on.
func (n *Node) checked() bool { return n.store.Checked() && !n.harm.unweighed.Load() }

// mayDismiss lets a former member delete its copy only once this node's is known to be whole. If that is harmed, it is mended first.
func (n *Node) mayDismiss(shard uint32) bool {
	if !n.store.Checked() {
		return false
	}
	whole := n.store.IsWhole(shard)
	if !whole {
		n.harm.note(shard, true)
	}
	return whole
}

// giveUpHarmed has the replicas with holes mended, each as soon as that is safe for its fellows.
func (n *Node) giveUpHarmed(ctx context.Context) {
	versions := memberVersions{old: map[cluster.NodeID]bool{}}
	var again <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.harm.news:
		case <-again:
		}
		if err := n.giveUpWhatCanBe(ctx, &versions); err != nil {
			n.config.Logger.Debug("could not give up the shards that lack events", "error", err)
		}
		if again = nil; len(n.store.InUseWithHoles()) > 0 || n.harm.unweighed.Load() {
			again = time.After(timeout.Tick)
		}
	}
}

func (n *Node) giveUpWhatCanBe(ctx context.Context, versions *memberVersions) error {
	members, err := ask(ctx, n, func(c *core.Core) map[uint32][]cluster.NodeID {
		members := map[uint32][]cluster.NodeID{}
		for _, id := range n.store.InUseWithHoles() {
			if own, _ := c.RemainsOf(id); own != nil {
				members[id] = slices.DeleteFunc(own.Group.Nodes(), func(node cluster.NodeID) bool { return node == own.Replica.Node() })
			}
		}
		return members
	})
	if err != nil {
		return err
	}
	versions.learn(ctx, n, members)
	due, undecided := n.harm.takeNeeded(), false
	for id, nodes := range members {
		if slices.ContainsFunc(nodes, func(node cluster.NodeID) bool { return versions.old[node] }) {
			continue
		} else if slices.ContainsFunc(nodes, versions.awaits) {
			undecided = true
		} else {
			due = append(due, id)
		}
	}
	if len(due) > 0 {
		if err := n.giveUp(ctx, due); err != nil {
			return err
		}
	}
	n.harm.unweighed.Store(undecided)
	return nil
}

func (n *Node) giveUp(ctx context.Context, shards []uint32) error {
	if err := n.store.GiveUp(shards); err != nil {
		return err
	}
	n.config.Logger.Info("replacing the shards that lack events", "shards", slices.Compact(slices.Sorted(slices.Values(shards))))
	_, err := ask(ctx, n, func(c *core.Core) (none struct{}) {
		for _, id := range shards {
			// A snapshot may have replaced it meanwhile.
			if n.store.LacksOnlyEvents(id) {
				c.Lose(id)
			}
		}
		return none
	})
	return err
}

// memberVersions remembers whether each node that has answered runs 1.4.0. One that is down for its upgrade counts as old until it is back.
type memberVersions struct {
	old map[cluster.NodeID]bool
	// since is when the first was asked.
	since time.Time
}

// awaits gives a silent node some time, as all may have been started together. A dead one must not hold the mending up.
func (v *memberVersions) awaits(node cluster.NodeID) bool {
	_, answered := v.old[node]
	return !answered && time.Since(v.since) < fillPause
}

func (v *memberVersions) learn(ctx context.Context, n *Node, members map[uint32][]cluster.NodeID) {
	if v.since.IsZero() {
		v.since = time.Now()
	}
	wanted := map[cluster.NodeID]bool{}
	for _, nodes := range members {
		for _, node := range nodes {
			wanted[node] = true // Even one that was upgraded may have gone back.
		}
	}
	var mu sync.Mutex
	survey.Ask(ctx, n.catalog.Map(), func(ctx context.Context, node cluster.Node) {
		if !wanted[node.ID] {
			return
		}
		if report, err := n.catalog.Report(ctx, node); err == nil {
			mu.Lock()
			defer mu.Unlock()
			v.old[node.ID] = report.SetAside == nil // Later versions always say.
		}
	})
}
