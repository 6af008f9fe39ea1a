package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

func TestPacketsThatWaitForTheTurnAreFullerAndNoLater(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		const lap = 12 * time.Millisecond
		without, _ := writeOpenly(t, f, askedGather, askedGather/2)
		f.with(func() { f.lap = lap })
		with, longest := writeOpenly(t, f, askedGather, askedGather/2)
		require.Less(t, with, 0.9*without)
		require.LessOrEqual(t, longest, fakeCommit+askedGather+lap)
	})
}

func TestAWaitIsStretchedOnlyWithinItsTurn(t *testing.T) {
	const ms, sentAt = time.Millisecond, time.Hour
	sample := func(turn, lap time.Duration) *turns {
		ts := new(turns)
		ts.sent(7, sentAt)
		ts.sent(8, sentAt+ms)
		ts.answered(&api.Response{Tag: 8, TurnMicros: 1, LapMicros: 5000})
		ts.answered(&api.Response{Tag: 7, TurnMicros: uint32(turn.Microseconds()), LapMicros: uint32(lap.Microseconds())})
		return ts
	}
	// The turns are at 4, 16 and 28 ms.
	ts := sample(4*ms, 12*ms)
	for now, want := range map[time.Duration]time.Duration{0: 3 * ms, 2 * ms: 11 * ms, 10 * ms: 3 * ms, 12 * ms: 3 * ms, 14 * ms: 11 * ms, time.Second + 2*ms: 3 * ms} {
		require.Equal(t, want, ts.stretch(sentAt+now, 3*ms), "at %v", now)
	}
	for _, lap := range []time.Duration{0, time.Microsecond, time.Hour} {
		require.Equal(t, 3*ms, sample(time.Hour, lap).stretch(sentAt+2*ms, 3*ms), "with a lap of %v", lap)
	}
}

func TestASampleIsTakenAgainAfterItsResponseWasLost(t *testing.T) {
	var ts turns
	ts.sent(1, 0)
	ts.sent(2, time.Second)
	ts.answered(&api.Response{Tag: 2, TurnMicros: 1000, LapMicros: 12000})
	require.Equal(t, time.Second+time.Millisecond, ts.at)
}
