package server

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
)

func TestThePollerTakesOverFromTheRounds(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	calls := make(chan *call.Call, 2)
	r := startRig(t, transport{}, func(c *call.Call) { calls <- c })
	p := r.dial(write(1, "a"))
	first := <-calls

	p.send(write(2, "b"))
	r.await("the rounds borrow the poller", func() bool {
		r.Receive()
		return r.Send() && len(calls) == 1
	})

	// No more rounds come.
	apply(first)
	apply(<-calls)
	for range 2 {
		require.Equal(t, api.Outcome_APPLIED, p.receiveAnswer().GetAnswer().GetOutcome())
	}
	r.stopNow()
	require.False(t, r.Send())
}

func TestOnlyManyRepliesCutAPollersWaitShort(t *testing.T) {
	newPoller := func(waiting int) *poller {
		return &poller{replies: replies{calls: make([]*streamCall, waiting)}, answered: make(chan struct{}, 1)}
	}
	few, many := newPoller(worthAPass-1), newPoller(worthAPass)
	s := new(Server)
	s.pollers.all = []*poller{few, many}
	for range 2 {
		require.False(t, s.Send())
	}
	require.Empty(t, few.answered)
	require.Len(t, many.answered, 1)
}
