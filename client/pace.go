package client

import (
	"math/rand/v2"
	"time"
)

const (
	// failoverTime is a little more than a cluster takes to replace an owner
	// that has gone silent. A node parks requests meanwhile.
	failoverTime = 1400 * time.Millisecond

	minTimeout = 100 * time.Millisecond
	// maxTimeout is a little more than a node keeps a request.
	maxTimeout = 5 * time.Second

	// lossMemory is how many answers in a row must come without a loss before
	// the link counts as clean again.
	lossMemory = 100
	// doubtMemory is the same for a loss that may have been a node's fault.
	doubtMemory = 20

	firstBackoff         = 20 * time.Millisecond
	firstOverloadBackoff = 100 * time.Millisecond
	maxBackoff           = 2 * time.Second
	maxDoublings         = 8
)

// pace says how long to wait for an answer.
//
// A lost request and a parked one look the same, and only the first is worth a
// resend. So the library waits out a failover, unless it has lately seen a loss.
type pace struct {
	mean, deviation time.Duration // of the time to an answer, smoothed as in TCP
	lossy           int           // answers until the last loss is forgotten
}

func (p *pace) usual() time.Duration {
	return max(minTimeout, p.mean+4*p.deviation)
}

func (p *pace) measure(took time.Duration) {
	took = min(took, 2*p.usual()) // One failover must not slow all later resends.
	p.deviation += ((took - p.mean).Abs() - p.deviation) / 4
	p.mean += (took - p.mean) / 8
}

func (p *pace) answered() { p.lossy = max(p.lossy-1, 0) }

// overtaken notes that a resend was answered, and the attempt before it was not.
// On one connection that shows a loss. Across two, it only suggests one, and
// only if the resend did not have to wait as well.
func (p *pace) overtaken(sameLink bool, took time.Duration) {
	if sameLink {
		p.lossy = lossMemory
	} else if took <= p.usual() {
		p.lossy = max(p.lossy, doubtMemory)
	}
}

func (p *pace) timeout(w *call, roundTrip time.Duration) time.Duration {
	wait := max(p.usual(), 2*roundTrip) << w.setbacks
	if mayBeParked := w.kind != kindMap; mayBeParked && p.lossy == 0 {
		wait = max(wait, w.patience())
	}
	wait = min(wait, maxTimeout)
	return wait + rand.N(wait/8)
}

// backoff returns a wait that doubles with each setback, drawn from the upper half of its range.
func backoff(first time.Duration, setbacks uint8) time.Duration {
	return jitter(min(first<<min(setbacks, maxDoublings), maxBackoff))
}

func jitter(limit time.Duration) time.Duration {
	return limit/2 + rand.N(limit/2)
}

// budget bounds retries. Each final answer pays for one, and a full budget for
// one of each call in flight. A client that gets no answers has only a trickle,
// which sends its oldest calls to find out for the rest when the outage ends.
type budget struct {
	tokens, limit, perSecond float64
	filledAt                 time.Duration
}

func newBudget(maxInFlight int) budget {
	limit := float64(maxInFlight + 10)
	return budget{tokens: limit, limit: limit, perSecond: max(2, float64(maxInFlight)/16)}
}

// wait returns how long it is until the trickle pays for a retry, or 0 if one can be paid for now.
func (b *budget) wait(now time.Duration) time.Duration {
	b.tokens = min(b.limit, b.tokens+(now-b.filledAt).Seconds()*b.perSecond)
	b.filledAt = now
	if b.tokens >= 1 {
		return 0
	}
	return time.Millisecond + time.Duration((1-b.tokens)/b.perSecond*float64(time.Second))
}

// spend may run into a second's debt, for predecessors that are sent ahead of a write.
func (b *budget) spend() { b.tokens = max(b.tokens-1, -b.perSecond) }

func (b *budget) earn() { b.tokens = min(b.tokens+1, b.limit) }

func (b *budget) refill() { b.tokens = b.limit }
