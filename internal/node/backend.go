package node

import (
	"cmp"
	"errors"
	"math"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/route"
	"github.com/parcelwise/waybill/internal/model/call"
)

// These methods are what package server needs of a node. None blocks.

// Submit queues clients' calls for the next round.
func (n *Node) Submit(calls ...*call.Call) {
	if n.running.Load() {
		n.inbox.addCalls(calls)
		return
	}
	for _, c := range calls {
		c.Refuse(api.Cause_NOT_SERVING, "this node is starting")
	}
}

// Overloaded reports whether calls have been queueing.
func (n *Node) Overloaded() bool { return n.status.Load().overloaded }

// Room returns how much work the port may have open.
func (n *Node) Room() int { return cmp.Or(n.status.Load().room, math.MaxInt) }

// Now returns cluster time, or 0 while that is unknown.
func (n *Node) Now() uint64 { return n.timeBy(func(s *status) uint64 { return s.offset }) }

// Walls returns what most of the nodes' wall clocks show, or 0 while that is unknown.
func (n *Node) Walls() uint64 { return n.timeBy(func(s *status) uint64 { return s.wallsOffset }) }

// Witnessed returns the time up to which tokens have ended for good, or 0. It does not wait for cluster time.
func (n *Node) Witnessed() uint64 { return n.witnessed.Load() }

// Reckoned is Witnessed, run on by this machine alone.
func (n *Node) Reckoned() uint64 { return n.reckoned.Load() }

// Rebooted reports whether the node has had no cluster time since its machine was off. A member that has run no round yet must assume so.
func (n *Node) Rebooted() bool {
	return n.roundMono.Load() == 0 && n.catalog.Map() != nil || n.status.Load().rebooted
}

// maxUnchecked is the most that the clocks may have moved since the last round. More may be a leap, or a suspension.
const maxUnchecked = 2 * time.Second

// timeBy gives no time to whoever runs between a jump of the clocks and the round that notices it.
func (n *Node) timeBy(offsetOf func(*status) uint64) uint64 {
	roundMono, roundWall := time.Duration(n.roundMono.Load()), time.UnixMicro(n.roundWall.Load())
	offset, now := offsetOf(n.status.Load()), time.Now()
	mono := n.clocks.monoAt(now)
	if offset == 0 || max(mono-roundMono, now.Sub(roundWall)) > maxUnchecked {
		return 0
	}
	return offset + uint64(mono.Microseconds())
}

// Gather returns how long clients' messages should wait to share packets.
func (n *Node) Gather() time.Duration { return n.pacer.Pacing().Gather() }

// Turn returns when the owners were last due to get their calls, and how often they do.
func (n *Node) Turn() (last time.Time, lap time.Duration) {
	return n.clocks.timeAt(time.Duration(n.lastTurn.Load())), time.Duration(n.lap.Load())
}

// Prompt reports whether the node waits for nothing.
func (n *Node) Prompt() bool { return n.pacer.Pacing().Round == 0 }

var (
	errHeld   = errors.New("a restore has replaced this cluster, whose backup retires it once its catalog works")
	errHalted = errors.New("this node has halted, as another has a map with a recovery or a restore that it had no part in")
	errStuck  = errors.New("this node is stuck, and takes no part")
)

// Ready returns nil if the node is cluster.Ready, and otherwise the gravest reason why not.
func (n *Node) Ready() error {
	if dispute := n.catalog.Disputed(); dispute != nil {
		return cluster.Disputing.Because(dispute.Error())
	}
	err := n.status.Load().ready
	switch {
	case err == errNoCluster:
		return cmp.Or(n.catalog.Waiting(), err)
	case !cluster.ReadinessOf(err).Serves():
		return err
	case n.mono()-time.Duration(n.roundMono.Load()) > timeout.Longest:
		return errStuck
	case n.missed.Load():
		return errMissed
	case err == nil:
		return n.catalog.Ready()
	case n.spared.Load():
		return err
	}
	return asStandIn(err)
}

// Halted reports whether the node disputes another's map.
func (n *Node) Halted() bool { return n.catalog.Disputed() != nil }

// Map returns the cluster's nodes and, if asked, this node's best guess at each shard's owner.
func (n *Node) Map(owners bool) *api.ShardMap {
	if !n.running.Load() {
		return nil
	}
	layout := n.catalog.Map()
	m := &api.ShardMap{Shards: uint32(layout.Shards), WindowMicros: uint64(layout.Window.Microseconds())}
	for _, node := range layout.Nodes {
		m.Nodes = append(m.Nodes, &api.NodeAddress{Id: uint32(node.ID), Name: node.Name, Address: node.ClientAddr, Zone: node.Zone})
	}
	if !owners {
		return m
	}
	m.Owners, m.Terms = make([]uint32, layout.Shards), make([]uint64, layout.Shards)
	for shard, placement := range layout.Placements {
		hint := n.core.Hint(uint32(shard))
		if hint.Term == 0 {
			hint.Node = placement.Nodes[0]
		}
		m.Owners[shard], m.Terms[shard] = uint32(hint.Node), hint.Term
	}
	return m
}

// News returns the latest changes of owner, or nil until the node runs.
func (n *Node) News() *route.News {
	if !n.running.Load() {
		return nil
	}
	return n.core.News()
}

// Cluster implements server.Backend.
func (n *Node) Cluster() string {
	if !n.running.Load() {
		return ""
	}
	if m := n.catalog.Map(); !m.Retired {
		return m.ID
	}
	return "" // Ready does not tell of that while the node starts or stops.
}

// Lineage returns the name of the cluster's, or "" when Cluster does.
func (n *Node) Lineage() string {
	if n.Cluster() == "" {
		return ""
	}
	return n.catalog.Map().LineageName().String()
}

// IsUnrelatedTo reports whether a lineage is that of another cluster, which this one has not replaced by a restore.
func (n *Node) IsUnrelatedTo(lineage string) bool {
	name, err := cluster.ParseLineageName([]byte(lineage))
	return err == nil && n.Cluster() != "" && n.catalog.Map().IsUnrelatedTo(name)
}

// IsRestoredAfter reports whether this cluster is a later restore than the one whose Source is given.
func (n *Node) IsRestoredAfter(source string) bool {
	return n.Cluster() != "" && n.catalog.Map().IsRestoredAfter(source)
}

// IsRestoredBefore reports whether it is an earlier one.
func (n *Node) IsRestoredBefore(source string) bool {
	return n.Cluster() != "" && n.catalog.Map().IsRestoredBefore(source, n.Now())
}

// Source says whose place this cluster has taken by a restore, and when. It is "" for any other.
func (n *Node) Source() string {
	if n.Cluster() == "" {
		return ""
	}
	return n.catalog.Map().Source()
}

// Lacks reports whether a lineage is this cluster's, with a recovery that the node does not have and that may be real.
func (n *Node) Lacks(lineage string) bool {
	name, err := cluster.ParseLineageName([]byte(lineage))
	return err == nil && n.running.Load() && n.catalog.Map().Lacks(name) && !n.catalog.IsRehearsal(name.Recovery)
}
