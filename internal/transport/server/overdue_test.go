package server

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

func TestRequestsThatLieUnreadAreRefusedInTime(t *testing.T) {
	eachTransport(t, func(t *testing.T, via transport) {
		const flood = 1000
		via.longestUnread = 3 * watchInterval
		r := startRig(t, via, apply)
		hub, scanner := r.dial(), r.dial()
		clear := r.jam()
		var requests []*api.Request
		for tag := range uint64(flood) {
			requests = append(requests, write(tag+1, "hub"))
		}
		hub.send(requests...)
		scanner.send(write(1, "scanner"))
		require.Equal(t, api.Cause_OVERLOADED, scanner.receiveAnswer().GetAnswer().GetCause())
		for tag := range uint64(flood) {
			response := hub.receiveAnswer()
			require.Equal(t, tag+1, response.Tag)
			require.Equal(t, api.Outcome_UNKNOWN, response.GetAnswer().GetOutcome())
		}

		clear()
		r.await("the stream serves again", func() bool {
			hub.send(write(flood+1, "hub"))
			return hub.receiveAnswer().GetAnswer().GetOutcome() == api.Outcome_APPLIED
		})
	})
}

// socketOf is a carrier whose kernel always holds the same number of bytes.
type socketOf struct {
	nobody
	bytes int64
}

func (s socketOf) unreadBytes() int64 { return s.bytes }

func TestAStreamIsOverdueByItsOldestRequest(t *testing.T) {
	const backlog = 4 * readAhead
	// overdueAfter holds a stream, and runs a function at each watch. It returns 0 if the stream is never overdue.
	overdueAfter := func(meanwhile func(*stream)) time.Duration {
		st, began := newStream(strictServer(t), new(pass), nil, socketOf{bytes: backlog}), time.Now()
		defer st.out.close()
		defer st.hold(false)
		for passed := time.Duration(0); passed < 4*timeout.Unread; passed += watchInterval {
			st.hold(true)
			meanwhile(st)
			if st.watch(began.Add(passed)); st.overdue.Load() {
				return passed
			}
		}
		return 0
	}
	lyingFor := func(wait time.Duration) func(*stream) {
		return func(st *stream) {
			st.turns.Add(1)
			st.received.Add(int64(backlog * watchInterval / wait))
		}
	}
	require.Equal(t, timeout.Unread, overdueAfter(func(*stream) {}))
	require.Equal(t, timeout.Unread, overdueAfter(lyingFor(timeout.Unread)), "short turns are no excuse")
	require.Equal(t, timeout.Unread, overdueAfter(func(st *stream) {
		turn := st.beginTurn(time.Now(), false)
		turn.end(true)
		st.hold(false)
	}), "nor is a pass that is long in coming")
	require.Zero(t, overdueAfter(lyingFor(timeout.Unread/2)), "it is never empty, but it moves")
	require.Zero(t, overdueAfter(func(st *stream) { st.takeTurn(time.Now(), false) }), "each turn empties it")
}

func TestAStreamThatWasReadToItsEndIsNeverOverdue(t *testing.T) {
	eachTransport(t, func(t *testing.T, via transport) {
		r := startRig(t, via, apply)
		hub := r.dial()
		large := write(1, "hub")
		large.GetWrite().Ops = []*api.Op{{Op: &api.Op_Append{Append: &api.Append{Field: "f", Event: strings.Repeat("x", receiveBuffer/3)}}}}
		hub.send(large)
		require.Equal(t, api.Outcome_APPLIED, hub.receiveAnswer().GetAnswer().GetOutcome())
		r.await("it has no backlog", func() (idle bool) {
			r.eachStream(func(st *stream) { idle = !st.undrained.Load() && !st.held.Load() })
			return idle
		})
	})
}
