package server

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
)

func TestAReplyWaitsOnlyForCompanyAndOnlyAsAllowed(t *testing.T) {
	calls := make(chan *call.Call, 2)
	r := startRig(t, transport{}, func(c *call.Call) { calls <- c })
	r.backend.gather.Store(int64(time.Hour))
	p := r.dial(write(1, "k"))
	apply(<-calls)
	require.EqualValues(t, (50 * time.Minute).Microseconds(), p.receive().GatherMicros)

	p.send(write(2, "k"), write(3, "k"))
	second, third := <-calls, <-calls
	apply(second)
	require.NoError(t, p.conn.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
	_, err := p.read()
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, p.conn.SetReadDeadline(time.Now().Add(eventually)))
	r.backend.gather.Store(0)
	require.EqualValues(t, 2, p.receive().Tag)
	apply(third)
	require.Zero(t, p.receive().GatherMicros)
}

func TestWithTurnsAReplyWaitsOnlyForThoseThatCameWithIt(t *testing.T) {
	calls := make(chan *call.Call, 2)
	r := startRig(t, transport{}, func(c *call.Call) { calls <- c })
	r.backend.gather.Store(int64(time.Hour))
	r.backend.lap.Store(int64(time.Hour))
	p := r.dial(write(1, "k"), write(2, "k"))
	first, second := <-calls, <-calls
	apply(first)
	require.NoError(t, p.conn.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
	_, err := p.read()
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, p.conn.SetReadDeadline(time.Now().Add(eventually)))
	p.send(write(3, "k"))
	later := <-calls
	apply(second)
	require.EqualValues(t, 1, p.receive().Tag)
	require.EqualValues(t, 2, p.receive().Tag)
	apply(later)
}

func TestAHubServerIsToldWhenTheTurnCameForEachPacket(t *testing.T) {
	const lap = time.Hour
	began := time.Now()
	r := startRig(t, transport{}, apply)
	scanner := r.dial()
	r.header = api.HintsHeader + ": true\r\n"
	hub := r.dial(write(1, "k"))
	require.Zero(t, hub.receive().LapMicros)

	r.backend.lap.Store(int64(lap))
	hub.send(write(2, "k"), write(3, "k"))
	first, second := hub.receive(), hub.receive()
	require.Equal(t, api.Outcome_APPLIED, first.GetAnswer().Outcome)
	require.EqualValues(t, lap.Microseconds(), first.LapMicros)
	require.Less(t, first.TurnMicros, first.LapMicros)
	require.GreaterOrEqual(t, int64(first.TurnMicros), (lap - time.Since(began)).Microseconds())
	require.Zero(t, second.LapMicros)

	scanner.send(write(4, "k"))
	require.Zero(t, scanner.receive().LapMicros)
}

func TestAnOverloadedNodeHoldsACrudeClientsReplyButNotForEver(t *testing.T) {
	calls := make(chan *call.Call, 2)
	r := startRig(t, transport{}, func(c *call.Call) { calls <- c })
	r.backend.overloaded.Store(true)
	// The node remembers writes from the first repeat on, so it takes the third for a copy.
	p := r.dial(write(1, "k"), write(1, "k"), write(1, "k"))
	first, second := <-calls, <-calls

	began := time.Now()
	apply(first)
	require.EqualValues(t, 1, p.receive().Tag)
	require.GreaterOrEqual(t, time.Since(began), crudePatience/2)
	apply(second)
}

func TestRepliesWaitLongerOnlyOnceMostCallsQueue(t *testing.T) {
	const total = 24 * time.Millisecond
	g, now := gather(func() time.Duration { return total }), time.Now()
	patience := func(slowOneIn int) time.Duration {
		var rs replies
		for i := range 10_000 {
			taken := 10 * time.Millisecond
			if i%slowOneIn == 0 {
				taken = 4 * time.Second
			}
			rs.noteTaken(&streamCall{started: now.Add(-taken)}, now)
		}
		return g.replies(rs.taken)
	}
	require.Equal(t, total/6, patience(20))
	require.Equal(t, total, patience(1))
}
