package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/transport/turn"
)

func TestNoticesAreNoMoreFrequentThanTheLapNeeds(t *testing.T) {
	// This server keeps no house, so the test has its clock.
	running := strictServer(t)
	s := &Server{backend: running.backend, lineage: running.lineage, streams: map[*stream]struct{}{}}
	var lap []*stream
	for range 100 {
		st := newStream(running, new(pass), nil, nobody{})
		defer st.out.close()
		st.server, s.streams[st], lap = s, struct{}{}, append(lap, st)
		st.held.Store(true)
	}

	var forecast turn.Forecast
	var seconds []int
	began, last := time.Now(), lap[len(lap)-1]
	for i, st := range lap[:90] {
		waited, told := time.Duration(i)*turn.WatchInterval, last.toldToWait.Load()
		// Two streams have a turn in each interval.
		st.turns.Add(1)
		lap[(i+45)%90].turns.Add(1)
		if s.watchStreams(began.Add(waited), &forecast); last.toldToWait.Load() > told {
			seconds = append(seconds, int(waited.Seconds()))
		}
	}
	require.Equal(t, []int{0, 1, 4, 7}, seconds, "a client leaves at the first notice after 7 s")
}
