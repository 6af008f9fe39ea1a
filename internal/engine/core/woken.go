package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/clock"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// woken is the state of a node that was paused for so long that a recovery could have given it up. As after such
// a stop, it needs the word of a peer that has run on. Without one, its replicas wait for all their voters.
type woken struct {
	// at is 0 once that is settled. The node waits for such a peer until vouchBy.
	at, vouchBy time.Duration
	relapsed    bool
}

// noteGap comes before the round's time is set to now.
func (c *Core) noteGap(now time.Duration) {
	if s := &c.standing; s.started != 0 && len(s.watched) > 0 && now-c.now.Mono > clock.Lease(c.layout.Window) {
		s.woken, s.caution = woken{at: now}, shard.Holding
	}
}

// holdsAfterPause reports whether the replicas must stay silent.
func (c *Core) holdsAfterPause() bool {
	w := &c.standing.woken
	ranOn := func(node cluster.NodeID) bool {
		return c.peers.AckedSince(node, w.at) && c.peers.Condition(node).TakesPart
	}
	switch {
	case w.at == 0 || c.doubt.saving:
	case w.relapsed && !c.config.Identity.Doubted(), slices.ContainsFunc(c.standing.watched, ranOn):
		*w = woken{}
	case !w.relapsed && !c.now.Stale && !c.peers.Alone(): // Until then it could not serve anyway.
		if w.vouchBy = cmp.Or(w.vouchBy, c.now.Mono+timeout.Contact); c.now.Mono >= w.vouchBy {
			c.amend(func(id *identity.Identity) { id.Unproven = true }, func() {
				w.relapsed = true
				c.relapse()
			})
		}
	}
	return w.at != 0 && !w.relapsed
}
