package session

import (
	"errors"
	"time"

	"github.com/kamstrup/intmap"

	"github.com/parcelwise/waybill/api"
)

// Reasons for which a call ends without a final answer.
var (
	ErrQueueFull  = errors.New("too many requests are waiting")
	ErrClosed     = errors.New("the client is closed")
	ErrClockAhead = errors.New("cluster time has stepped back, and a write to this shard must wait for it to catch up")
)

// maxWaiting bounds the reads that wait for events. It is half of what a node lets one client have open.
const maxWaiting = 2 << 10

type callState uint8

const (
	unlisted  callState = iota
	queued              // waiting for room among the active
	active              // being sent and resent
	abandoned           // a write that its caller gave up on
)

// calls lists every call that the session knows, by state and oldest first.
type calls struct {
	lists    [abandoned + 1]callList
	byNumber intmap.Map[uint64, *Call] // active and abandoned
	// spare has those of the abandoned that may be condensed.
	spare    callList
	numbered uint64
	issued   uint64 // counts the calls that came without an id
	maps     int    // among the active
	// Reads that wait for events take no place in flight, or they could keep writes out.
	waiting [abandoned + 1]int
	bench   bench
}

func newCalls() calls {
	return calls{byNumber: newTable[uint64, *Call](), spare: callList{hook: bySpare}, bench: bench{dead: map[uint32]*deadShard{}}}
}

func (cs *calls) inFlight() int { return cs.lists[active].size - cs.maps - cs.waiting[active] }

func (cs *calls) placesHeld() int { return cs.inFlight() - cs.bench.active + cs.bench.seated() }

func (cs *calls) move(w *Call, to callState) {
	if w.benched && w.state == active {
		cs.bench.active--
	}
	w.benched = w.benched && to == abandoned
	cs.bench.leaveShard(w)
	if w.awaitsEvent() {
		cs.waiting[w.state]--
		cs.waiting[to]++
	}
	if w.state != unlisted {
		cs.lists[w.state].remove(w)
	}
	if w.spare {
		cs.spare.remove(w)
		w.spare = false
	}
	switch {
	case to == active:
		cs.numbered++
		w.number = cs.numbered
		cs.byNumber.Put(w.number, w)
	case to == unlisted:
		cs.byNumber.Del(w.number)
	}
	if w.Kind == Map && to == active {
		cs.maps++
	} else if w.Kind == Map {
		cs.maps--
	}
	if w.state = to; to != unlisted {
		cs.lists[to].push(w)
	}
}

// Submit accepts w, which then is Done exactly once, or returns why not.
func (s *Session) Submit(now time.Duration, w *Call) error {
	s.begin(now)
	if w.hasLane() || w.Kind == Turn {
		w.position = s.positionOf(w)
	}
	switch {
	case s.closed:
		return ErrClosed
	case w.Kind == Map:
		s.start(w)
	case w.Kind == Attempt:
		s.startAttempt(w)
	case w.Kind == Turn && s.cluster.shards != 0 && s.calls.lists[queued].size == 0:
		s.start(w)
	case w.Kind == Turn:
		s.calls.move(w, queued)
	case !s.hasRoom(w):
		return ErrQueueFull
	case w.Kind == Retry && s.cluster.shards != 0:
		// Those that have the places may all be waiting for this one. So it waits in its lane, where it is in order.
		s.start(w)
	case w.awaitsEvent() && s.calls.waiting[queued]+s.calls.waiting[active] >= maxWaiting:
		return ErrQueueFull
	default:
		s.calls.move(w, queued)
	}
	s.run()
	if w.Kind == Write && w.Attempts == 0 && !w.ended {
		s.unsent.add(w)
	}
	return nil
}

// admit starts the oldest queued call, if there is room for it.
func (s *Session) admit() bool {
	w := s.calls.lists[queued].first
	if w == nil || s.calls.placesHeld() >= s.window.size(s.now) {
		return false
	}
	if s.cluster.shards == 0 {
		s.refreshNow()
		return false
	}
	if s.start(w); w.Attempts == 0 {
		s.noteUnsent()
	}
	return true
}

// startRetries is for those that came before the first map, and so could not join their lanes.
func (s *Session) startRetries() {
	queue := &s.calls.lists[queued]
	for w := queue.first; w != nil; {
		next := queue.next(w)
		if w.Kind == Retry {
			s.start(w)
		}
		w = next
	}
}

func (s *Session) start(w *Call) {
	s.calls.move(w, active)
	if w.Kind == Map {
		w.Request.Request = &api.Request_Map{Map: &api.MapRequest{Owners: s.config.Direct}}
	} else {
		w.shard = api.ShardOf(w.Request.Key(), s.cluster.shards)
	}
	if w.hasLane() {
		s.enterOrder(w)
		s.seat(w)
	} else {
		s.calls.benchIfDead(w)
	}
	// A retry takes over from the abandoned call. The lane knows better than the saved write what is ahead of it.
	if p := w.earlier; w.Kind == Retry && p != nil && p.state == abandoned && p.sameID(w) {
		w.minAfter = p.minAfter
		s.takeOver(w, p)
	}
	if w.ended {
		s.abandon(w)
	}
	if w.state != unlisted {
		s.sendFrom(w)
	}
}

func (w *Call) sameID(other *Call) bool {
	return w.Write.Client == other.Write.Client && w.Write.Seq == other.Write.Seq
}

// end tells whoever waits for w.
func (s *Session) end(w *Call, r *api.Response, why error) {
	switch {
	case w.ended:
	case w == s.refresh.call:
		s.refreshEnded()
	default:
		s.host.Done(w, r, why)
	}
	w.ended = true
	s.unsent.remove(w)
}

// forget drops all trace of w. Recorded says that its shard is known to hold a
// record of w or of a later write, which is what w's successor waits for.
func (s *Session) forget(w *Call, recorded bool) {
	// A record of w settles all that is ahead of it, and nobody wants to hear how.
	for recorded && w.earlier != nil && w.earlier.state == abandoned && w.earlier.Write.Client == w.Write.Client {
		s.drop(w.earlier)
	}
	next := w.later
	s.releaseHeld(w.lane)
	s.drop(w)
	switch {
	case next == nil:
	case next.behind, !recorded && next.link != nil && next.isWrite() && next.Write.After != next.After():
		// In the second case the copy that is out waits for a record that may never be written.
		s.sendAt(next, s.now)
	case next.link != nil && s.now < next.gathersUntil:
		next.link.conn.Flush()
	}
}

func (s *Session) drop(w *Call) {
	s.detach(w)
	s.calls.bench.freePlace(w)
	if w.lane != nil {
		s.leaveOrder(w)
	}
	s.calls.move(w, unlisted)
}

// GiveUp ends w without a final answer, unless it has ended already.
func (s *Session) GiveUp(now time.Duration, w *Call, why error) {
	s.begin(now)
	if !w.ended {
		s.giveUp(w, nil, why)
	}
	s.run()
}

// GiveUpAll goes from the newest call to the oldest, so that each saved write still sees its predecessor.
func (s *Session) GiveUpAll(now time.Duration, why error) {
	s.begin(now)
	for _, state := range []callState{queued, active} {
		for w := s.calls.lists[state].last; w != nil; {
			before := w.hooks[byState].prev
			s.giveUp(w, nil, why)
			w = before
		}
	}
	s.run()
}

// giveUp leaves a queued retry where it is, until it can take its place in a lane.
func (s *Session) giveUp(w *Call, refusal *api.Response, why error) {
	if w.unstamped() {
		s.dropChain(w)
	}
	s.end(w, refusal, why)
	if w.state != queued || w.Kind != Retry {
		s.abandon(w)
	}
}

// abandon keeps a write in its lane, if it has an id. Otherwise the
// next write to its shards could overtake it. It is sent again only for the sake of such a write.
func (s *Session) abandon(w *Call) {
	if w.lane == nil || !w.isWrite() || w.unstamped() {
		s.forget(w, false)
		return
	}
	w.lane.wanted--
	s.calls.move(w, abandoned)
	// The writes of other identities are all kept whole. There are no more than the program had saved.
	if w.Write.Client != s.stamper.identity {
		return
	}
	spare := &s.calls.spare
	spare.push(w)
	w.spare = true
	if oldest := spare.first; spare.size > s.config.MaxInFlight+s.config.MaxQueued {
		spare.remove(oldest)
		if oldest.spare = false; oldest.Write.Client == s.stamper.identity {
			s.condense(oldest)
		}
	}
}
