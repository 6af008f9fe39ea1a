package session

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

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

func TestAWindowNeverPassesMaxInFlight(t *testing.T) {
	for _, most := range []int{1, 4, 256} {
		w := newWindow(most)
		w.shut(0)
		for now := time.Duration(0); now < 2*regrowth; now += 100 * time.Millisecond {
			require.LessOrEqual(t, w.size(now), most)
		}
	}
}
