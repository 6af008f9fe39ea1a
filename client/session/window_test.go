package session

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

func notice() *api.Response {
	r := api.Refusal(api.Cause_OVERLOADED, "requests are waiting their turn").Response()
	r.RetryAfterMicros = 1e6
	return r
}

func TestANoticeKeepsNewCallsInTheClient(t *testing.T) {
	s, host := hubInAnOutage(t)
	now := time.Second
	link := s.Dialled(now, host.dial, host, 0)
	s.Received(now, link, notice())
	s.Received(now, link, notice())
	for i := range 200 {
		w := new(Call)
		w.Init(Write, "", 0, 0, fmt.Sprint("later", i), nil)
		require.NoError(t, s.Submit(now, w))
	}
	require.Equal(t, 128, s.calls.inFlight(), "notices that come together halve it once")
	s.Tick(now + regrowth/2)
	require.Equal(t, 256, s.calls.inFlight())
}

func TestAWindowNeverShuts(t *testing.T) {
	for most, least := range map[int]int{1: 1, 4: 4, 16: 8, 256: 64} {
		w := newWindow(most)
		require.Equal(t, most, w.size(0))
		for now := time.Duration(0); now < time.Minute; now += time.Second {
			w.cut(now)
		}
		require.Equal(t, least, w.size(w.cutAt))
	}
}

func TestAWriteDoesNotOvertakeItsPredecessorByAnotherNode(t *testing.T) {
	s, host := hubInAnOutage(t)
	now := time.Second
	forwarder := s.Dialled(now, host.dial, host, 0)
	owner := host.dial
	var first *Call
	for w := forwarder.out.first; w != nil; w = forwarder.out.next(w) {
		if w.later == nil && s.cluster.owner(w.shard) == owner.node {
			first = w
		}
	}
	direct := s.Dialled(now, owner, host, 0)

	second := new(Call)
	second.Init(Write, "", 0, 0, first.Write.Key, nil)
	require.NoError(t, s.Submit(now, second))
	require.Zero(t, second.Attempts)

	for forwarder.out.first != nil {
		applied := (&api.Answer{Outcome: api.Outcome_APPLIED}).Response()
		applied.Tag, applied.Now = forwarder.out.first.Request.Tag, epoch+1e6
		s.Received(now, forwarder, applied)
	}
	require.Same(t, direct, second.link)
}

func TestCallsThatTheWindowKeepsOutMayQueue(t *testing.T) {
	s, _ := hubInAnOutage(t)
	s.window.shut(time.Second)
	accepted := 0
	for ; accepted < 1000; accepted++ {
		w := new(Call)
		w.Init(Write, "", 0, 0, fmt.Sprint("later", accepted), nil)
		if s.Submit(time.Second, w) != nil {
			break
		}
	}
	require.Equal(t, s.config.MaxInFlight+s.config.MaxQueued-leastWindow, accepted)
}
