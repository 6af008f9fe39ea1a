package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

func TestATallyAddsUpToWhatSingleCountsWould(t *testing.T) {
	const ms = time.Millisecond
	s := New(Config{Backend: &fakeBackend{}})
	defer s.Shutdown(t.Context())
	st, now := newStream(s, new(pass), nil, nobody{}), time.Now()
	var sum tally
	for _, c := range []*streamCall{
		{kind: kindWrite, outcome: api.Outcome_APPLIED, started: now.Add(-ms)},
		{kind: kindWrite, outcome: api.Outcome_APPLIED, started: now.Add(-ms - 1)},
		{kind: kindWrite, outcome: api.Outcome_UNKNOWN, cause: api.Cause_OVERLOADED, started: now.Add(-time.Minute)},
		{kind: kindRead, started: now},
		{kind: kindRead, load: load{waits: true}},
	} {
		c.stream = st
		sum.count(c, now)
	}
	sum.publish(s.metrics, st.quota)

	traffic := s.Traffic()
	require.Equal(t, []uint64{2, 1, 2}, []uint64{traffic.Writes, traffic.Unknown, traffic.Reads})
	require.Equal(t, []uint64{1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3}, traffic.Latency)
	require.EqualValues(t, 1, countOf(s.metrics.causes.WithLabelValues("OVERLOADED")))
	reads, seconds := s.metrics.latency.within(kindRead)
	require.EqualValues(t, 1, reads[len(reads)-1])
	require.Zero(t, seconds)
}
