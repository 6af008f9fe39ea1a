package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAWindowGrowsBackStepByStep(t *testing.T) {
	const trip = 10 * time.Millisecond
	w, now := newWindow(), time.Second
	roundTrip := func(size int) {
		sent := now
		w.sent(size, sent)
		now += trip
		w.heard(now, sent, 0, now, 0)
	}
	roundTrip(100)

	// The peer has had the first of two packets, and still lacks the second a second later.
	first := now
	w.sent(64<<10, first)
	now += time.Millisecond
	second := now
	w.sent(64<<10, second)
	w.roundBegins(now)
	now += time.Second
	w.heard(now, first, 0, now, 0)
	require.Less(t, w.size, 16<<10)
	require.Negative(t, w.room())
	w.heard(now, second, 0, now, 0)

	for trips := 0; w.size < maxWindow; trips++ {
		require.Less(t, trips, 20)
		before := w.size
		roundTrip(before)
		require.LessOrEqual(t, w.size, before*3/2)
	}
}

// A call that is forwarded over such a link can still be answered in time, unless it must wait for room.
func TestALongDetourLeavesRoom(t *testing.T) {
	const beat, delay = 100 * time.Millisecond, 1200 * time.Millisecond
	w, now := newWindow(), time.Minute
	w.sent(100, now)
	w.heard(now+time.Millisecond, now, 0, now+2*time.Millisecond, 0)
	for began := now; now < began+time.Minute; now += beat {
		w.roundBegins(now)
		if ack := now - 2*delay; ack > began {
			w.heard(now-delay, ack, 0, now, 0)
		}
		if now > began+20*time.Second {
			require.Positive(t, w.room())
		}
		w.sent(300, now)
	}
}
