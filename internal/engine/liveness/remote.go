package liveness

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// remote decides whether this node should own no shards because of its links: most of them are late, and most of its peers' are not.
//
// A node that does more than its peers may only be the first to fill links that are all too thin. Nothing
// but a try tells that from a bad link of its own. So it waits for longer, and no other node tries after it.
//
// A node's own snapshots fill its links too. They wait while there is any evidence against it, and it is given as long for them to drain.
type remote struct {
	lagging, outdone evidence
	// soundAt is when there was last no evidence.
	soundAt time.Duration
	// since and until are set while the node is slow.
	since, until time.Duration
	// lateBy is how late its links were when it was found so.
	lateBy time.Duration
	// rest is the least that it last stayed so. It doubles if the node is found slow again before relapseBy.
	rest, relapseBy time.Duration
	// loaded is set if it had work when its links were last sound. They may then be sound again only for want of that.
	loaded bool
	// Before tryAt, a node that does more than its peers keeps its shards.
	tryAt time.Duration
	// streaming is set while it sends snapshots that can wait.
	streaming bool
}

func (r *remote) slow() bool { return r.until != 0 }

// suspect reports whether a verdict is in the making.
func (r *remote) suspect() bool {
	return !r.slow() && r.lagging > 0 && time.Duration(r.lagging) < timeout.Lag
}

// unwanted reports whether clients should use other nodes. They may come by the same bad link, so they should at first, and while it is very late.
func (r *remote) unwanted(now, link time.Duration) bool {
	return r.slow() && (now < r.since+timeout.Longest || link > timeout.Election)
}

// sendsAway reports whether the node should refuse all that it would forward. Some clients know of
// no other node, and one refusal moves the rest. So after the first few seconds it refuses only now and then.
func (r *remote) sendsAway(now, link time.Duration) bool {
	since := now - r.since
	return r.unwanted(now, link) && (since < timeout.Longest || since%timeout.Longest >= timeout.Longest-timeout.Contact)
}

// judge takes the node's pace over a span of time that has just ended.
func (r *remote) judge(now, span time.Duration, own Pace, peers others) {
	if r.slow() {
		r.relapseBy = now + timeout.Memory
	}
	if peers.someSlow {
		r.tryAt = max(r.tryAt, now+timeout.Memory)
	}
	if r.lagging == 0 && !r.slow() {
		r.loaded, r.soundAt = own.Work > 0, now
	}
	late, weight := min(own.Link, timeout.Contact) > timeout.Multiple*peers.Link, span
	if late && !r.slow() && peers.able && own.Work >= leastWork && own.doesMoreThan(peers.Pace) {
		late, weight = now >= r.tryAt, span/3
	} else if late && !r.slow() && r.streaming {
		weight = span / 3
	}
	lagging := r.lagging.weigh(late, weight, timeout.Lag)
	outdone := r.outdone.weigh(r.slow() && !late && peers.able && peers.Link >= leastLateness, span, timeout.Lag)

	switch {
	case lagging && !r.slow() && peers.toldAt < r.soundAt+timeout.Contact:
		// Their word comes by the same links, and may be from before theirs were late too.
	case lagging && !r.slow():
		if now >= r.relapseBy {
			r.rest = 0
		}
		r.rest = min(max(2*r.rest, timeout.Memory), timeout.LongestRest)
		r.since, r.until, r.lateBy = now, now+r.rest, own.Link
	case outdone:
		// The peers' links cannot carry our shards either.
		r.until, r.tryAt = 0, now+timeout.Rest
	case lagging:
		// If it still shows when the shards and their clients have gone, its end will show too.
		r.until, r.loaded = max(r.until, now+timeout.Memory), r.loaded && now < r.since+timeout.Memory
	case r.slow() && peers.alone:
		r.until = max(r.until, now+timeout.Memory)
	case r.loaded && now < r.since+timeout.Rest && (peers.Work > 0 || !peers.able):
		// Only a try can tell, and that makes writes wait.
	case now >= r.until:
		r.until = 0
	}
}
