package liveness

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// A host that starves a machine stops it again and again, for some seconds. The judgment in outlier.go takes most of that time.
// So from format 9 on, a node rests after its first stall: it calls itself slow until its stalls have ceased.
//
// A stall counts only if most of the node's peers ran smoothly through it and have time to spare. The node waits
// a round trip for their word, because nodes that stall together would otherwise all give their shards away.
// See journal/first-stall.md.

const (
	// leastStall is how late a round must be to count as a stall. A shorter wait costs a write less than a transfer does.
	leastStall = 25 * time.Millisecond
	// gapTime is how long a node tells its peers of a gap between its rounds, and how long one that has stalled waits for their word.
	gapTime = 2 * timeout.Heartbeat
	// Rounds that are late within catchUpTime of a first stall may only be working off its backlog, or making its transfers.
	catchUpTime = 300 * time.Millisecond
	// restTime is how long a rest outlasts the latest stall.
	restTime = 2 * time.Second
	// shortRest is how long a rest may last before the node is judged as an outlier too. That verdict stands for much
	// longer than most spells of starvation, and would use up the cluster's share of rests.
	shortRest = 5 * time.Second
	// hotFactor times the peers' work is a hot shard's, which would only stall the next node.
	hotFactor = 2
)

// stalls decides when this node rests.
type stalls struct {
	// gap is the longest time between two rounds of late. It counts until gapUntil.
	gap, gapUntil time.Duration
	// firstAt and lastAt are the ends of the first and the last stall of the latest spell.
	firstAt, lastAt time.Duration
	// askedAt is set while the node waits for its peers' word on a stall of this length.
	askedAt, length time.Duration
	// restUntil is set during the rest that began at restedAt, and repeated once the node has stalled again meanwhile.
	restedAt, restUntil time.Duration
	repeated            bool
	// Until waryUntil the node rests only after two stalls in a row, because its last rest was for a lone one.
	waryUntil time.Duration
}

// JudgeStalls takes what Advance is about to, and reports whether a rest begins. It asks mayRest just before that.
func (t *Table) JudgeStalls(now time.Duration, measured Pace, mayRest func() bool) (rests bool) {
	s := &t.stalls
	s.noteGap(now, now-t.now)
	stalled := measured.Round > leastStall
	if now-s.lastAt >= restTime {
		s.firstAt = now
	}
	again := stalled && now-s.firstAt > catchUpTime
	switch {
	case s.restUntil != 0:
		s.rest(now, stalled, again)
	case stalled && s.askedAt == 0 && (now >= s.waryUntil || again) && t.standsOut(measured):
		s.length, s.askedAt = measured.Round, now
		t.oweWatched()
	case s.askedAt != 0 && t.peersRanSmoothly():
		if s.askedAt, rests = 0, mayRest(); rests {
			s.restedAt, s.restUntil, s.repeated = now, now+restTime, false
		}
	case now-s.askedAt > gapTime:
		s.askedAt = 0
	}
	if stalled {
		s.lastAt = now
	}
	return rests
}

func (s *stalls) noteGap(now, gap time.Duration) {
	if gap < leastStall/2 {
		gap = 0
	}
	if gap >= s.gap || now >= s.gapUntil {
		s.gap, s.gapUntil = gap, now+gapTime
	}
}

// rest extends the rest, or ends it.
func (s *stalls) rest(now time.Duration, stalled, again bool) {
	switch {
	case stalled:
		s.restUntil, s.repeated = now+restTime, s.repeated || again
	case now < s.restUntil:
	case s.repeated:
		s.restUntil, s.waryUntil = 0, 0
	default:
		s.restUntil, s.waryUntil = 0, now+timeout.Rest
	}
}

func (s *stalls) inShortRest(now time.Duration) bool {
	return s.restUntil != 0 && now-s.restedAt < shortRest
}

// standsOut reports whether a stall is long beside the peers' rounds, and not the work of this node's own load.
func (t *Table) standsOut(measured Pace) bool {
	peers := t.others
	long := measured.Round > timeout.Multiple*peers.Round
	return long && peers.able && peers.Work >= leastWork && !measured.Overloaded && t.self.pace.Work <= hotFactor*peers.Work
}

func (t *Table) oweWatched() {
	for _, p := range t.peers {
		p.owed = p.owed || p.watched
	}
}

// peersRanSmoothly reports whether over half of the watched nodes have said since the stall that they had none, and have time to spare.
// A peer does not count if it is so far away that a transfer to it would hold writes up for longer than the stall did.
func (t *Table) peersRanSmoothly() bool {
	watched, smooth := 0, 0
	for _, p := range t.peers {
		if !p.watched {
			continue
		}
		watched++
		if p.live && p.ack >= t.stalls.askedAt && max(p.gap, p.window.distance) < t.stalls.length/2 && p.pace.Round < busyRound {
			smooth++
		}
	}
	return 2*smooth > watched
}

// Resting reports whether this node calls itself slow because it has lately stalled.
func (t *Table) Resting() bool { return t.stalls.restUntil != 0 }

// LastStall returns the length of the stall that began the latest rest.
func (t *Table) LastStall() time.Duration { return t.stalls.length }
