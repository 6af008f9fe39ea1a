package shard

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/membership"
)

// campaignTimer is when a replica with no leader campaigns.
type campaignTimer struct {
	// at is 0 if none is planned.
	at      time.Duration
	backoff time.Duration
	// notBefore lets a replica that has our pre-vote go first.
	notBefore time.Duration
	// withdrawn is set when we give way to a rival, until we campaign again.
	withdrawn bool
	// triedAt is when we last did.
	triedAt time.Duration
}

// place is what sets one replica's tries apart from another's.
type place struct {
	rank    int
	replica membership.ReplicaID
	term    uint64
}

func (t *campaignTimer) planned() bool { return t.at != 0 }

func (t *campaignTimer) cancel() { t.at = 0 }

// plan sets the first try.
func (t *campaignTimer) plan(at time.Duration) { t.at, t.backoff = at, 0 }

func (t *campaignTimer) due(now time.Duration) bool { return now >= max(t.at, t.notBefore) }

// take notes that the replica campaigns, and sets its next try. Those come ever more slowly.
func (t *campaignTimer) take(now time.Duration, p place) {
	t.backOff(now, p, 0)
	t.backoff, t.withdrawn, t.triedAt = min(2*t.backoff, timeout.Longest/2), false, now
}

// backOff puts the next try a whole back-off away, or as long as votes now take to be synced.
// The jitter keeps it out of step with a rival that we give way
// to, and that cannot win. Rank alone cannot: those that see different members or placements may have the same.
func (t *campaignTimer) backOff(now time.Duration, p place, patience time.Duration) {
	t.backoff = max(t.backoff, timeout.Election)
	mixed := xxhash.Sum64(codec.AppendUint(codec.AppendUint(nil, p.replica), p.term))
	jitter := time.Duration(mixed % uint64(t.backoff/2+1))
	t.at = now + max(t.backoff, patience) + jitter + time.Duration(p.rank)*timeout.Stagger/2
}

// bringForward makes the next try come no later than at.
func (t *campaignTimer) bringForward(at time.Duration) { t.at = min(t.at, at) }

// letGoFirst makes room for a rival. The wait is short, as that one may be unable to win.
func (t *campaignTimer) letGoFirst(now, trip time.Duration, withdraw bool) {
	t.notBefore = now + timeout.Stagger
	// A rival that let our own try go first, and has waited in vain, will not withdraw for it again.
	// One whose try has only crossed ours, within a round trip, may have. Both must not.
	withdraw = withdraw || now >= t.triedAt+max(timeout.Stagger, trip)
	t.withdrawn = t.withdrawn || withdraw
}
