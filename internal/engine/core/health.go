package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// health keeps readiness true to the present: having caught up once says nothing of what has happened since.
type health struct {
	// Each of these is true of some shard that is placed here or still has a voter here, as of checked.
	// One that is on its way here does not count, as its voters are elsewhere.
	ownerless, fenced, behind, serving bool
	// leftOver means that a replica is still here whose shard is placed elsewhere.
	leftOver bool
	checked  time.Duration
}

func (c *Core) checkReplicas() {
	h, now := &c.standing.health, c.now.Mono
	period, away := timeout.Contact, now < c.standing.awayUntil
	if h.ownerless || away || len(c.standing.awaited) > 0 {
		period = 0
	} else if h.behind || h.fenced {
		period = timeout.Heartbeat
	}
	if now-h.checked < period {
		return
	}
	found := health{checked: now}
	for _, s := range c.slots {
		found.leftOver = found.leftOver || s.replica != nil && !slices.Contains(c.layout.Placements[s.shard].Nodes, c.config.Self)
		if s.replica == nil && s.replacing {
			found.behind = found.behind || s.behind
		} else if s.replica == nil || !c.countsHere(s.shard) {
			s.ownerlessSince, s.behind = 0, false
		} else {
			ownerless := s.checkOwner(now)
			s.checkBehind(away || ownerless)
			found.ownerless = found.ownerless || ownerless
			found.fenced = found.fenced || s.replica.Fenced()
			found.serving = found.serving || s.hasOwner() && !s.replica.Fenced()
			found.behind = found.behind || s.behind
		}
	}
	*h = found
}

// checkOwner reports whether the replica has long known of no owner.
func (s *slot) checkOwner(now time.Duration) (ownerless bool) {
	if s.hasOwner() {
		s.ownerlessSince = 0
		return false
	}
	s.ownerlessSince = cmp.Or(s.ownerlessSince, now)
	return now-s.ownerlessSince >= timeout.Ownerless
}

// checkBehind treats a replica that was out of touch as one that has just started: it can't know what it has missed.
func (s *slot) checkBehind(outOfTouch bool) {
	if outOfTouch {
		s.replica.Rejoin()
	}
	s.behind = outOfTouch || s.replica.Behind() || s.behind && !s.replica.Ready()
}

// servesOtherShards reports whether a node that is not ready for that reason should get clients all the same, because some
// of its shards are stopped and the others serve. A stopped shard is just as stopped at any other node. If it kept clients
// from each node that has one of its replicas, a few such shards would leave a load balancer with no node at all.
func (c *Core) servesOtherShards(reason error) bool {
	s := &c.standing
	ofShards := slices.Contains([]error{c.doubt.waiting, errInDoubt, errCatchingUp, errOwnerless, errFenced}, reason)
	// takesPart gives only the first reason, which may hide these.
	unfit := c.peers.Alone() || c.syncs.stalled || s.stuck.reason != nil || c.layout.Fenced(c.now.Cluster) || c.now.Mono < s.awayUntil
	return ofShards && !unfit && s.health.serving && (s.health.ownerless || s.health.fenced)
}
