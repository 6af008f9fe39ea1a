package session

import (
	"time"

	"github.com/parcelwise/waybill/api"
)

// A shard may be slow without refusing anything, and its writes would then gather in every place in flight and in the
// queue. So a lane may take only a share of the places, which shrinks as they fill. Its further writes wait on the
// bench, in their order, and make the queue full only for writes that would join them. See journal/slow-shard.md.

const (
	// A lane is slow if its oldest write has been unanswered for slowAnswer.
	slowAnswer = 500 * time.Millisecond
	// A lane that is not may hold so many places for each that is free.
	promptShare = 7
)

// share returns how many places a lane may hold while so many are free. A lane that is alone gets seven eighths, or half if it is slow.
func (s *Session) share(l *lane, free int) int {
	size := s.window.size(s.now)
	if first := l.first; first.Attempts > 0 && s.now-first.firstSentAt > slowAnswer {
		return max(free, size/(s.lanes.own.Len()+1), 1)
	}
	return max(min(promptShare, size-1)*free, size/(promptShare+1), 1)
}

func (s *Session) freePlaces() int { return s.window.size(s.now) - s.calls.placesHeld() }

// sharesPlaces is false for a client that has too few to keep one free.
func (s *Session) sharesPlaces() bool { return s.config.MaxInFlight > 2 }

// isHeldUp reports whether a write that followed w in its lane would wait on the bench.
func (w *Call) isHeldUp() bool { return w.lane.stuck || w.benched && w.link == nil }

// seat is for a call that has just joined its lane, and so taken a place. It may have to give that up.
func (s *Session) seat(w *Call) {
	p, l := w.earlier, w.lane
	if l.stuck || p != nil && s.sharesPlaces() && (p.isHeldUp() || l.wanted > s.share(l, s.freePlaces()+1)) {
		s.calls.putOnBench(w)
	}
}

// standAside is for a write that waits for another lane. Neither it nor those behind it need places meanwhile.
func (s *Session) standAside(w *Call) {
	for ; s.config.MaxInFlight > 1 && w != nil && !w.benched; w = w.later {
		s.calls.putOnBench(w)
	}
}

// cutLane halves what a lane may have out, as the owner has had no room for w. The writes behind w could only be refused too.
// One hot shard does not make its node send notices, so no throttle would hold them back.
func (s *Session) cutLane(w *Call) {
	if l := w.lane; l != nil && w.sentAt >= l.cutAt {
		l.most, l.cutAt = float64(max(l.out/2, leastOut)), s.now
	}
}

// answered opens a place for each prompt answer, as a throttle does. Late ones open a little, as the queue may be other clients' doing.
func (l *lane) answered(took time.Duration) {
	switch {
	case l == nil || l.most == 0:
	case took < promptly:
		l.most++
	default:
		l.most += 0.25
	}
}

// exceedsShare reports whether a write must wait for an answer in its lane. It has then seen to w.
func (s *Session) exceedsShare(w *Call) bool {
	if !w.isWrite() || w.earlier == nil {
		return false
	}
	l := w.lane
	if cut := l.most > 0 && l.out >= int(l.most); !cut && (!w.benched || !s.sharesPlaces() || l.out < s.share(l, s.freePlaces())) {
		return false
	}
	w.behind, w.lane.held = true, w
	return true
}

// releaseHeld follows the end of a write in a lane.
func (s *Session) releaseHeld(l *lane) {
	if l == nil || l.held == nil {
		return
	}
	if l.held.behind {
		s.sendAt(l.held, s.now)
	}
	l.held = nil
}

// hasRoom reports whether the queue takes w. The calls on the bench count only against a call to a shard
// that is held up, until there are twice as many calls as the client may otherwise have.
func (s *Session) hasRoom(w *Call) bool {
	cs, bound := &s.calls, s.config.MaxQueued+s.window.withheld(s.now)
	fits := func(started int) bool { return cs.lists[queued].size+max(started-s.config.MaxInFlight, 0) < bound }
	if fits(cs.inFlight()) {
		return true
	}
	if s.cluster.shards == 0 || cs.lists[queued].size+cs.inFlight() >= 2*(s.config.MaxInFlight+s.config.MaxQueued) {
		return false
	}
	shard := api.ShardOf(w.Request.Key(), s.cluster.shards)
	if l := s.lanes.find(laneKey{shard: shard}); l != nil && l.last.isHeldUp() || cs.bench.dead[shard] != nil {
		return false
	}
	return fits(cs.placesHeld())
}
