package server

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/transport/turn"
)

var served = (&api.Answer{Outcome: api.Outcome_APPLIED}).Response()

func TestNoReaderCanTakeAllTheRoom(t *testing.T) {
	all := &openWork{capacity: 1200}
	quotas := []*quota{all.newQuota(), all.newQuota(), all.newQuota()}
	for _, q := range quotas {
		for !q.full() {
			q.add(1)
		}
		require.GreaterOrEqual(t, q.work.Load(), int64(100))
	}
	require.LessOrEqual(t, all.work.Load(), all.capacity)
}

// jam fills the port, as other clients would, until the returned function is called.
func (r *rig) jam() (clear func()) {
	add := func(work int64) {
		for _, q := range append(r.pollers.quotas(), r.pumps) {
			q.work.Add(work)
		}
		r.calls.work.Add(work)
	}
	add(r.calls.capacity)
	return func() { add(-r.calls.capacity) }
}

func TestHeldStreamsAreReassuredAndLoseNothing(t *testing.T) {
	eachTransport(t, func(t *testing.T, via transport) {
		const flood = 1000
		order := make(chan string, flood+1)
		r := startRig(t, via, func(c *call.Call) { order <- c.Request().Key(); apply(c) })
		hub, scanner := r.dial(), r.dial()
		clear := r.jam()
		var requests []*api.Request
		for tag := range uint64(flood) {
			requests = append(requests, write(tag+1, "hub"))
		}
		hub.send(requests...)
		scanner.send(write(1, "scanner"))
		for _, p := range []*peer{hub, scanner, hub, scanner} {
			notice := p.receive()
			require.Zero(t, notice.Tag)
			require.Equal(t, api.Cause_OVERLOADED, notice.GetAnswer().GetCause())
		}
		require.Empty(t, order)

		clear()
		require.Equal(t, api.Outcome_APPLIED, scanner.receiveAnswer().GetAnswer().GetOutcome())
		for range flood {
			require.Equal(t, api.Outcome_APPLIED, hub.receiveAnswer().GetAnswer().GetOutcome(), "nothing is refused")
		}
	})
}

func TestAFloodIsSubmittedATurnAtATime(t *testing.T) {
	const turns = 5
	submitted := 0
	server := New(Config{Backend: &fakeBackend{submit: func(c *call.Call) { submitted++; apply(c) }}})
	defer server.Shutdown(t.Context())
	var flood []byte
	for tag := range uint64(turns * turn.Frames) {
		flood = api.AppendFrame(flood, write(tag+1, "hub"))
	}
	st := newStream(server, new(pass), flood, nobody{})
	for n := 1; n <= turns; n++ {
		st.takeTurn(time.Now())
		require.Equal(t, n*turn.Frames, submitted)
	}
}

func TestHTTPIsRefusedAtTheDoorBeyondItsPart(t *testing.T) {
	r := startRig(t, transport{}, apply)
	defer r.jam()()
	require.Equal(t, api.Outcome_APPLIED, r.fetch("/v1/write", goodWrite).answer(t).Outcome)

	r.door.quota.work.Add(r.calls.capacity)
	got := r.fetch("/v1/write", goodWrite)
	require.Equal(t, 503, got.status)
	require.Equal(t, api.Cause_OVERLOADED, got.answer(t).Cause)
}

func TestLargeAnswersAreCountedAsTheyAreMade(t *testing.T) {
	page := &api.HistoryPage{Events: []*api.Event{{Event: strings.Repeat("x", api.MaxPageSize)}}}
	st := newStream(strictServer(t), new(pass), nil, nobody{})
	st.replies = new(replies) // Its poller never comes round.
	request := &api.Request{Request: &api.Request_History{History: &api.HistoryRequest{Key: "k", Field: "f"}}}
	for range 100 {
		c := new(streamCall)
		require.True(t, st.prepare(c, api.AppendMessage(nil, request), time.Now()))
		reply(&c.call.Call, &api.Response{Response: &api.Response_History{History: page}})
	}
	require.Empty(t, st.replies.calls)
	require.Less(t, st.server.buffered.Used(), int64(2*maxUnsent))
}

func TestNoticesGetRarerAsAStreamWaits(t *testing.T) {
	st, began := newStream(strictServer(t), new(pass), nil, nobody{}), time.Now()
	defer st.out.close()
	st.watch(began)
	st.hold(true)
	defer st.hold(false)
	var seconds []int
	for waited := time.Duration(0); waited < 10*time.Second; waited += turn.WatchInterval {
		told := st.toldToWait.Load()
		if st.watch(began.Add(waited)); st.toldToWait.Load() > told {
			seconds = append(seconds, int(waited.Seconds()))
		}
	}
	require.Equal(t, []int{0, 1, 2, 4, 7}, seconds, "a client leaves at the first notice after 7 s")
}

func TestTurnsShortenWhileTheyAreLongInComing(t *testing.T) {
	st, now := newStream(strictServer(t), new(pass), nil, nobody{}), time.Now()
	defer st.out.close()
	turnAfter := func(wait time.Duration) int {
		st.watch(now)
		st.hold(true)
		for end := now.Add(wait); now.Before(end); now = now.Add(turn.WatchInterval) {
			st.watch(now)
		}
		st.hold(false)
		return st.beginTurn(now).left
	}
	require.Equal(t, turn.Frames, turnAfter(time.Second))
	require.Equal(t, turn.Frames/4, turnAfter(3*time.Second))
	require.Equal(t, turn.Frames, turnAfter(0))
	st.toldToWait.Store(int64(time.Hour))
	require.Equal(t, turn.Frames>>turn.MaxHalvings, turnAfter(0))
}
