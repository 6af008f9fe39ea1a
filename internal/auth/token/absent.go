package token

// A device that is offline when its key is retired is never refused for that. It may have unanswered ids all the same,
// from around its last request. So a node that drops a key cuts off those who have used it within the window.

import (
	"context"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/sleep"
)

// idsOutlastTouch is for how long after its last request an outbox may go on giving writes their ids, on the slowest link.
const idsOutlastTouch = 80 * time.Second

// WatchKeys cuts off the recent writers of each key that is retired, until ctx ends.
func (c *Checker) WatchKeys(ctx context.Context, window func() time.Duration) {
	var seen []ed25519.PublicKey
	for sleep.For(ctx, time.Second) == nil {
		if keys := c.Keys(); !slices.EqualFunc(keys, seen, slices.Equal) && c.KnowsTime() {
			seen = keys
			c.cutOffAbsent(time.Now(), window())
		}
	}
}

// cutOffAbsent dates each by its last ids. A node that drops the key late so gives no moment whose roll would begin after them.
func (c *Checker) cutOffAbsent(now time.Time, window time.Duration) {
	at := c.At(now)
	for g, held := range c.writers.takeLastHeld(c.Keys()) {
		ago := max(at.later().Sub(held)-min(idsOutlastTouch, window/3), 0)
		if ago < window && !c.wasRevoked(g) {
			c.Revocations.CutOff(g.Name, at.later().Add(-ago))
		}
	}
}

// noteHeld stores once a second at most, as all of a name's connections share the word.
func (m *Moment) noteHeld(g *Grant) {
	if now := m.later().Unix(); g.heldAt != nil && g.heldAt.Load() != now {
		g.heldAt.Store(now)
	}
}
