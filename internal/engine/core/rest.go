package core

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/liveness"
)

const (
	// leastNodesToRest keeps a small cluster's owners in place. There a node has so many shards that to move them costs more than a stall.
	leastNodesToRest = 10
	// At most one shard in awayShare may be away from its preferred owner after a rest has begun. Heirs that took more would stall in turn.
	awayShare = 5
	// Package pace chooses a lap of peakLap when the processors are 85% busy. The heirs of such a node are about as busy.
	peakLap = 6 * time.Millisecond
)

// judgeStalls lets the node rest after a stall: see liveness/stall.go. That gains nothing before format 9, as callers would not hear of it.
func (c *Core) judgeStalls(measured liveness.Pace, lap time.Duration) {
	if !c.layout.Formats.Uses(cluster.Format9) || len(c.layout.Nodes) < leastNodesToRest && !c.peers.Resting() {
		return
	}
	measured.Overloaded = measured.Overloaded || lap >= peakLap
	if c.peers.JudgeStalls(c.now.Mono, measured, c.mayRest) {
		c.config.Logger.Info("this node has stalled, and gives its shards away for a moment", "stall", c.peers.LastStall())
	}
}

// mayRest caps the rests of the whole cluster. The news of owners tells every node how many shards are away, for whatever reason.
func (c *Core) mayRest() bool {
	away := 0
	for _, s := range c.slots {
		hint := s.router.Hint()
		if hint.Term != 0 && (hint.Node == c.config.Self || hint.Node != c.layout.Placements[s.shard].Nodes[0]) {
			away++
		}
	}
	return awayShare*away <= len(c.slots) && !c.Slow()
}
