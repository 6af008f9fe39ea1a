package session

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// firstSurvey returns when a new scanner dials a second zone, if its own node answers pings so.
func firstSurvey(t *testing.T, roundTrip time.Duration, retryAfterMicros uint32) time.Duration {
	shards := &api.ShardMap{Shards: 1, Nodes: []*api.NodeAddress{{Id: 1, Address: "n1", Zone: "a"}, {Id: 2, Address: "n2", Zone: "b"}}}
	host := &void{}
	s := New(Config{Name: "scanner", Addrs: []string{"n1"}, MaxInFlight: 4, MaxQueued: 4, Rand: rand.New(rand.NewPCG(1, 2))}, host)
	first := &Call{Kind: Map}
	require.NoError(t, s.Submit(1, first))
	link := s.Dialled(1, host.dial, host, time.Second)
	s.Received(1, link, &api.Response{Tag: first.Request.Tag, Now: epoch, Response: &api.Response_Map{Map: shards}})
	for host.dial.Addr == "n1" {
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
