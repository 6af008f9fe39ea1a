package session

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// scannerInTwoZones returns one that has the map from n1, whose handshake took so long.
func scannerInTwoZones(t *testing.T, handshake time.Duration) (*Session, *void, *Link) {
	shards := &api.ShardMap{Shards: 1, Nodes: []*api.NodeAddress{{Id: 1, Address: "n1", Zone: "a"}, {Id: 2, Address: "n2", Zone: "b"}}}
	host := &void{}
	s := New(Config{Name: "scanner", Addrs: []string{"n1"}, MaxInFlight: 4, MaxQueued: 4, Rand: rand.New(rand.NewPCG(1, 2))}, host)
	first := &Call{Kind: Map}
	require.NoError(t, s.Submit(1, first))
	link := s.Dialled(1, host.dial, host, handshake)
	s.Received(1, link, &api.Response{Tag: first.Request.Tag, Now: epoch, Response: &api.Response_Map{Map: shards}})
	return s, host, link
}

// firstSurvey returns when a new scanner dials a second zone, if its own node answers pings so.
func firstSurvey(t *testing.T, roundTrip time.Duration, retryAfterMicros uint32) time.Duration {
	s, host, link := scannerInTwoZones(t, time.Second)
	return nextDial(t, s, host, link, roundTrip, retryAfterMicros)
}

// nextDial answers the pings on link until another address is dialled, and returns when that is.
func nextDial(t *testing.T, s *Session, host *void, link *Link, roundTrip time.Duration, retryAfterMicros uint32) time.Duration {
	for host.dial.Addr == link.node.addr {
		require.Less(t, s.now, time.Minute)
		if v := s.homing.visit; v != nil {
			pong := &api.Response_Pong{Pong: &api.Pong{}}
			s.Received(s.now+roundTrip, link, &api.Response{Tag: pingTag | uint64(v.pingedAt), Now: epoch, RetryAfterMicros: retryAfterMicros, Response: pong})
		} else {
			s.Tick(s.alarm)
		}
	}
	return s.now
}

func TestOtherZonesAreMeasuredAtLeisureUnlessHasteCanHelp(t *testing.T) {
	require.Less(t, firstSurvey(t, 50*time.Millisecond, 0), firstVisit)
	require.Greater(t, firstSurvey(t, 50*time.Millisecond, 5e5), lastVisit/2, "the cluster is overloaded")
	require.Greater(t, firstSurvey(t, 2*near, 0), lastVisit/2, "no zone can be much nearer")
}

// firstVisitHome returns when a scanner dials its near node again, which has sent it away and told these times.
func firstVisitHome(t *testing.T, told ...uint64) time.Duration {
	s, host, abroad := scannerSentAbroad(t, told...)
	return nextDial(t, s, host, abroad, 12*time.Millisecond, 0)
}

func scannerSentAbroad(t *testing.T, told ...uint64) (*Session, *void, *Link) {
	s, host, home := scannerInTwoZones(t, time.Millisecond)
	calls := make([]Call, len(told))
	for i := range calls {
		calls[i].Init(Write, "", 0, 0, "parcel", nil)
		require.NoError(t, s.Submit(2, &calls[i]))
	}
	for i := range calls {
		s.Received(3, home, &api.Response{Tag: calls[i].Request.Tag, Now: told[i], Response: api.Refusal(api.Cause_NO_OWNER, "").Response().Response})
	}
	require.Equal(t, "n2", host.dial.Addr)
	abroad := s.Dialled(4, host.dial, host, 12*time.Millisecond)
	for i := range calls {
		s.Received(5, abroad, &api.Response{Tag: calls[i].Request.Tag, Now: epoch, Response: &api.Response_Answer{Answer: &api.Answer{Outcome: api.Outcome_APPLIED}}})
	}
	return s, host, abroad
}

func TestAScannerSoonLooksWhetherItsDarkRegionIsBack(t *testing.T) {
	require.Less(t, firstVisitHome(t, 0), firstVisit)
	require.Less(t, firstVisitHome(t, 0, epoch), firstVisit, "a node finds the time a moment before it serves")
	require.Greater(t, firstVisitHome(t, epoch), troubleMemory, "its pongs would not show that it still refuses")
}

func TestAMissingPongDoesNotKeepAScannerAbroad(t *testing.T) {
	s, host, abroad := scannerSentAbroad(t, 0)
	for s.homing.visit == nil {
		s.Tick(s.alarm)
	}
	s.Received(s.now+12*time.Millisecond, abroad, &api.Response{Tag: pingTag | uint64(s.now), Now: epoch, Response: &api.Response_Pong{Pong: &api.Pong{}}})
	for host.dial.Addr == "n2" {
		s.Tick(s.alarm)
		require.Less(t, s.now, firstVisit)
	}
}

func TestOneSlowVisitDoesNotKeepAScannerAbroad(t *testing.T) {
	const far, slow = 80 * time.Millisecond, 240 * time.Millisecond
	s, host, abroad := scannerInTwoZones(t, far)
	nextDial(t, s, host, abroad, far, 0)
	first := host.dial
	for home := s.Dialled(s.now+slow, first, host, slow); s.homing.visit != nil; {
		s.Received(s.now+slow, home, &api.Response{Tag: pingTag | uint64(s.now), Now: epoch, Response: &api.Response_Pong{Pong: &api.Pong{}}})
	}
	for host.dial == first {
		s.Tick(s.alarm)
		require.Less(t, s.now, time.Minute, "it stays far away")
	}
	require.Equal(t, "n2", host.dial.Addr)
}
