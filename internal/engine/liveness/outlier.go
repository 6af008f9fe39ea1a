package liveness

import (
	"fmt"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// A write waits for its owner's rounds and its owner's disk, but only for the quicker
// followers. So one slow node harms nobody once it owns nothing.
//
// Each node judges itself, against the pace that most of its peers keep. If all are
// slow there is no outlier. Nor is a node one that is late because it does more than
// they do: its load would follow its shards, and make the next node late. But if
// others take its processors, the fault is the machine's, whatever its load.

const (
	// A node lags if it takes over lagFactor times as long as its peers, and at least lagMargin longer. Less would not double a write's wait.
	lagFactor = 2
	lagMargin = 5 * time.Millisecond
	// An overloaded node's rounds take under swampFactor times those of one that is nearly so.
	swampFactor = 6
	// A node whose rounds take busyRound has hardly any time to spare. Admission fills none beyond that.
	busyRound = 10 * time.Millisecond
	// A node is robbed if others take robbedMargin more percent of its processors than of its peers'.
	// Its own load moves that by less: the kernel's work for its packets, or its neighbours' on a machine that nodes share.
	robbedMargin = 30
	// Two measurements of one machine can differ by nearly leastMargin.
	leastMargin = 10
	// Peers that do less than leastWork are idle, and their quick rounds prove nothing.
	leastWork = 4
	// Where syncs take seconds, timeout.Lag holds only one or two, and chance would decide. A lag must last this many of the peers'.
	lagSamples = 10
)

// evidence is the time for which something has held, less that for which it has not.
type evidence time.Duration

// weigh reports whether it has held for long enough to act on.
func (e *evidence) weigh(holds bool, span, enough time.Duration) bool {
	if !holds {
		span = -span
	}
	*e = evidence(min(max(time.Duration(*e)+span, 0), enough))
	return time.Duration(*e) == enough
}

// outlier decides whether this node should own no shards.
type outlier struct {
	lagging, outdone evidence
	// overrun is set while the node is slow, and its rounds are late all the same.
	overrun bool
	// unwantedUntil outlasts that, so that a load balancer is not told otherwise with each heartbeat.
	unwantedUntil time.Duration
	// reason is what it was last found slow for.
	reason string
	// until is set while the node is slow. delay is what it took when it was found so.
	until, delay time.Duration
	// rest is the least that it last stayed slow. It doubles if the node is found so again before relapseBy.
	rest, relapseBy time.Duration
	// bar is what the peers took with our shards, when we last had to take those back. It counts until barUntil.
	bar, barUntil time.Duration
	// Before aloneAt, some peer is slow too, or lately was.
	aloneAt time.Duration
}

func (o *outlier) slow() bool { return o.until != 0 }

func (o *outlier) unwanted(now time.Duration) bool { return now < o.unwantedUntil }

// isStarved reports whether others take robbedMargin percent of what they leave to the peers, and the rounds are later than load alone makes them.
// Where the network takes half of each machine, a starved machine's network gets less too, so that it seldom counts as robbed.
// A hot owner's own packets can take as much, and they would follow its shards: journal/bugs/hot-shard-passes-round-its-replicas.md.
// So the heir of a node that has given way is not judged by this, and neither is the time that a node spends on a backlog by choice.
func (p Pace) isStarved(peers others) bool {
	left := 100 - min(peers.Taken, 100)
	return !peers.someSlow && p.Taken >= peers.Taken+max(robbedMargin*left/100, leastMargin) && p.Round-p.Prolonged >= swampFactor*peers.Round
}

func lags(own, peers time.Duration) bool { return own > max(lagFactor*peers, peers+lagMargin) }

// judge takes the node's pace over a span of time that has just ended.
func (o *outlier) judge(now, span time.Duration, own Pace, condition Condition, peers others) {
	if o.slow() {
		o.relapseBy, o.barUntil = now+timeout.Memory, now+max(o.rest, timeout.Rest)
	}
	if now >= o.relapseBy {
		o.rest = 0
	}
	if now >= o.barUntil {
		o.bar = 0
	}
	if peers.someSlow {
		o.aloneAt = now + timeout.Rest
	}
	usual, idle := max(peers.delay()+peers.Link, o.bar), peers.Work < leastWork
	robbed := own.Taken >= peers.Taken+robbedMargin
	// A node that is catching up has long rounds for a reason that will pass, and so has one that only does more.
	toBlame := condition.Ready && !idle && (robbed || own.isStarved(peers) || !own.loadExplainsLag(peers.Pace))
	byDisk, byRounds := lags(own.Sync, usual), toBlame && lags(own.delay(), usual)
	// Where the cause is known, a smaller lag is proof enough.
	byRivals := toBlame && robbed && own.delay() > usual+usual/4
	lagging := o.lagging.weigh(peers.able && (byDisk || byRounds || byRivals), span, max(timeout.Lag, lagSamples*usual))
	// Rivals that leave a node next to nothing make its syncs late too, and keep it from catching up. It can't even pass calls on.
	choked := robbed && own.Round >= timeout.Heartbeat && lags(own.Round, usual)
	if o.overrun = lagging && o.slow() && (byRounds && !byDisk || choked); o.overrun {
		o.unwantedUntil = now + timeout.Lag
	}
	outdone := o.outdone.weigh(o.slow() && peers.able && peers.delay() > o.delay, span, timeout.Lag)

	switch {
	case lagging && !o.slow():
		o.begin(now, own.delay(), byDisk || robbed)
		o.reason = blame(own, usual, byDisk, robbed)
	case lagging:
		o.until = max(o.until, now+timeout.Memory)
	case now >= o.until:
		o.until = 0
	case outdone:
		// The peers cannot carry our shards either.
		o.until, o.bar = 0, peers.delay()
	case robbed:
		o.until = max(o.until, now+timeout.Memory)
	case peers.able && idle:
		// With no load, a try costs nothing.
		o.until = min(o.until, now+timeout.Memory)
	}
}

func blame(own Pace, usual time.Duration, byDisk, robbed bool) string {
	const unit = time.Millisecond / 10
	if byDisk {
		return fmt.Sprintf("its disk took %v to sync, while its peers logged a write in %v", own.Sync.Round(unit), usual.Round(unit))
	} else if robbed {
		return fmt.Sprintf("other programs took %d%% of its processors", own.Taken)
	}
	return fmt.Sprintf("its processors are slow: it logged a write in %v, and its peers in %v", own.delay().Round(unit), usual.Round(unit))
}

// begin sets how long the verdict stands. A follower syncs as an owner does, so a slow disk goes on
// showing, and so do rivals. Processors that are merely slow show only under an owner's load, and only a try can tell.
//
// Where others lag too, the try comes soon. On crowded hosts every node lags now and then, and long rests
// would add up: each makes the heirs busier, and so likelier to be next.
func (o *outlier) begin(now, delay time.Duration, lasting bool) {
	least := timeout.Rest
	if lasting || now < o.aloneAt {
		least = timeout.Memory
	}
	o.rest = min(max(2*o.rest, least), timeout.LongestRest)
	o.until, o.delay = now+o.rest, delay
}
