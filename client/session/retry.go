package session

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/parcelwise/waybill/api"
)

const (
	// firstBackoff is about what a cluster takes to replace an owner that has crashed.
	firstBackoff = 250 * time.Millisecond
	// maxBackoff is how long the end of an outage may go unnoticed.
	maxBackoff = time.Second
	// longBackoff is its place where a try is dear and little hangs on it: a handshake, for a client
	// that has a connection. It also bounds any delay that a node sets.
	longBackoff = 4 * time.Second
	// maxDoublings takes the one to the other.
	maxDoublings = 5

	// maxWaits is how often a retry hears WAITING, for a predecessor that this
	// client does not have, before it tells its caller.
	maxWaits = 3
)

// backoff returns the wait after so many failures in a row, before jitter. It serves resends and dials alike.
func backoff(failures uint8, limit time.Duration) time.Duration {
	if failures == 0 {
		return 0
	}
	return min(firstBackoff<<min(failures-1, maxDoublings), limit)
}

// oneMore counts a failure, as far as that matters to any backoff.
func oneMore(failures uint8) uint8 { return min(failures+1, eagerDials+maxDoublings) }

// jitter is a factor that keeps clients that failed together from returning together.
type jitter float64

func newJitter(random *rand.Rand) jitter { return jitter(0.75 + random.Float64()/2) }

func (j jitter) of(wait time.Duration) time.Duration {
	return time.Duration(float64(j) * float64(wait))
}

// takeRefusal handles an answer to w's latest attempt that is not final.
func (s *Session) takeRefusal(w *Call, r *api.Response, cause api.Cause) {
	link, failures := w.link, oneMore(w.refusals)
	parked := cause == api.Cause_NO_OWNER && s.now-w.sentAt >= failoverTime
	w.avoid = nil
	s.alternate(w, r, cause)
	switch cause {
	case api.Cause_NO_OWNER, api.Cause_NOT_SERVING:
		// A node that has not even waited for an owner is cut off from its peers.
		cutOff := cause == api.Cause_NO_OWNER && !parked
		// The first redirect is followed at once. So is one that leads to a dial, which has a backoff of its own.
		w.avoid, failures = link.node, w.refusals
		if s.links.leave(s.cluster.nodes, link, cutOff, r.Now == 0, s.now) {
			failures = 0
		}
		s.refreshWithin(refreshAfterTrouble)
		s.lookAround()
	case api.Cause_OVERLOADED:
		s.cutLane(w)
	case api.Cause_WAITING:
		failures = 1 // It is not w that has failed, and the lane now holds it back as long as need be.
		if w.state == active && w.lacksPredecessor() {
			w.waits++
		}
	case api.Cause_RESTORING, api.Cause_QUEUE_FULL, api.Cause_LOCKED:
		s.sideline(w)
		s.calls.bench.leaveShard(w) // The refusal may be of its record alone, so it is no scout for the others.
		s.calls.bench.keepPlace(w)
	}

	// The time for which the node kept the attempt is backoff enough.
	jitter := newJitter(s.config.Rand)
	due := w.sentAt + jitter.of(backoff(failures, maxBackoff))
	if r.RetryAfterMicros != 0 {
		due = s.now + jitter.of(min(micros(r.RetryAfterMicros), longBackoff))
	}
	w.refusals = oneMore(w.refusals)
	s.resend(w, due)
	if parked {
		// The node has set the pace, and only a call that is parked there hears at once of a new owner.
		if w.Attempts > 1 && !w.benched {
			s.budget.earn(true) // It got further than before, so those that wait for a turn may too.
		}
		w.charged = false
		if s.sideline(w); w.benched && w.lane == nil {
			s.calls.bench.awaitOwner(w)
		}
		if w.benched && r.RetryAfterMicros == 0 {
			s.awaitSeat(w)
		}
	}

	switch {
	case w.waits == maxWaits && w.state == active:
		s.giveUp(w, r, fmt.Errorf("retry or cancel seq %d first", w.minAfter))
	case cause == api.Cause_CLOCK_AHEAD && w.lane != nil && s.stamper.refusedForLong(w.Write.Seq, r.Now, s.now):
		s.giveUpFrom(w)
	}
}

// alternate makes every other attempt a look-up, while an id that is past its window gets RESTORING. After an outage that
// may last for minutes, though its outcome is known. The call keeps its place in its lane, as the id may prove to be still open.
func (s *Session) alternate(w *Call, r *api.Response, cause api.Cause) {
	switch {
	case w.lane == nil:
	case w.Request.GetOutcome() != nil:
		w.askAs(w.Kind)
	case cause == api.Cause_RESTORING && r.Now > w.Write.Seq+uint64(s.stamper.window.Microseconds()) && (s.looksUp(w) || w.state == abandoned):
		w.askAs(Outcome)
	}
}

// resend is for an attempt that was refused or lost.
func (s *Session) resend(w *Call, due time.Duration) {
	w.charged = w.Request.GetMap() == nil
	s.sendAt(w, max(due, s.now))
}

// giveUpFrom ends w and all behind it. They could wait for days, and would take the places of other shards' writes.
func (s *Session) giveUpFrom(w *Call) {
	for next, last := w.lane.last, (*Call)(nil); last != w && next != nil; {
		last, next = next, next.earlier
		if last.state == active {
			s.giveUp(last, nil, ErrClockAhead)
		}
	}
}

// budget bounds resends, other than those after a broken connection, which the backoff of dials bounds.
//
// While resends fail they are a quarter of the answers, and a trickle for which
// the calls take turns. One that works pays for two more, so the
// rest follow within a few round trips.
type budget struct {
	tokens, limit, perSecond float64
	filledAt                 time.Duration
}

const answerEarns, resendEarns = 0.25, 2

// newBudget is full, with a resend for each call in flight.
func newBudget(maxInFlight int) budget {
	limit := float64(maxInFlight + 10)
	return budget{tokens: limit, limit: limit, perSecond: max(2, float64(maxInFlight)/16)}
}

func (b *budget) spend(now time.Duration) bool {
	b.tokens = min(b.limit, b.tokens+(now-b.filledAt).Seconds()*b.perSecond)
	b.filledAt = now
	if b.tokens < 1 {
		return false
	}
	b.tokens--
	return true
}

// nextAt returns when the trickle pays for a resend, after spend has failed.
func (b *budget) nextAt() time.Duration {
	return b.filledAt + time.Millisecond + time.Duration((1-b.tokens)/b.perSecond*float64(time.Second))
}

func (b *budget) earn(resent bool) {
	earned := answerEarns
	if resent {
		earned = resendEarns
	}
	b.tokens = min(b.tokens+earned, b.limit)
}
