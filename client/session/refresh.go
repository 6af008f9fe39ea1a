package session

import (
	"errors"
	"time"

	"github.com/parcelwise/waybill/api"
)

const (
	// The map is asked for at 0.5 to 1 times these. That is all the traffic of an
	// idle client, and it keeps the sample of cluster time fresh too.
	refreshEvery        = time.Minute
	refreshAfterTrouble = 4 * time.Second
	refreshAfterHints   = 500 * time.Millisecond
	// refreshPatience keeps an idle client that is out of reach from dialling for ever.
	refreshPatience = 10 * time.Second
)

var errNoMap = errors.New("no node gave the map")

// refresh is the session's own request for the map and the time.
type refresh struct {
	call *Call
	// at is when the call is given up or, if there is none, made.
	at time.Duration
}

func (s *Session) refreshNow() {
	if s.refresh.call == nil {
		s.refresh = refresh{call: &Call{Kind: Map}, at: s.now + refreshPatience}
		s.wakeAt(s.refresh.at)
		s.start(s.refresh.call)
	}
}

func (s *Session) refreshEnded() {
	s.refresh = refresh{at: never}
	s.refreshWithin(refreshEvery)
	s.wakeAt(s.now + shortPause) // A write that still lacks the time asks again.
}

func (s *Session) refreshWithin(limit time.Duration) {
	if s.refresh.call == nil && s.refresh.at > s.now+limit {
		s.refresh.at = s.now + limit/2 + time.Duration(s.config.Rand.Int64N(int64(limit/2)))
		s.wakeAt(s.refresh.at)
	}
}

func (s *Session) refreshIfDue() {
	switch {
	case s.now < s.refresh.at:
		s.wakeAt(s.refresh.at)
	case s.refresh.call == nil:
		s.refreshNow()
	default:
		s.giveUp(s.refresh.call, nil, errNoMap)
	}
}

// takeMap learns from the map in r, or returns a refusal if that is of no use.
func (s *Session) takeMap(r *api.Response) *api.Answer {
	m, got := &s.cluster, r.GetMap()
	switch {
	case r.Now == 0 || got.GetShards() == 0:
		return api.Refusal(api.Cause_NOT_SERVING, "the node does not know the time or the cluster yet")
	case m.shards != 0 && m.shards != int(got.Shards):
		return api.Refusal(api.Cause_NOT_SERVING, "the node has another number of shards, so it is of another cluster")
	}
	first := m.shards == 0
	m.shards = int(got.Shards)
	s.stamper.window = time.Duration(got.WindowMicros) * time.Microsecond
	for _, link := range m.takeNodes(got.Nodes) {
		s.closeLink(link)
	}
	m.takeOwners(got)
	s.refreshWithin(refreshEvery)
	if s.stamper.fresh(s.now) {
		s.unstall()
	}
	if first {
		s.startRetries()
		s.lookAround()
	}
	return nil
}
