package observe

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
)

const ms = time.Millisecond

func writes(count int, key string, then ...*api.FollowUp) []*call.Call {
	write := &api.WriteRequest{Client: "hub", Seq: 1, Key: key, Then: then}
	return slices.Repeat([]*call.Call{call.New(&api.Request{Request: &api.Request_Write{Write: write}}, nil)}, count)
}

func TestRatesSurviveBurstsAndPatterns(t *testing.T) {
	var o Observer
	steady := slices.Concat(writes(90, "parcel"), writes(10, "last", &api.FollowUp{Key: "depot"}))
	for now := 10 * ms; now < 30*time.Second; now += 10 * ms {
		o.Begin(Round{Now: now, Calls: steady})
		switch now {
		case 15 * time.Second:
			o.Begin(Round{Now: now, Calls: writes(500_000, "old burst")})
		case 25 * time.Second:
			o.Begin(Round{Now: now, Calls: writes(50_000, "burst")})
		}
	}
	rates := map[string]float64{}
	for _, sample := range o.Seen().Samples {
		for _, key := range sample.Keys {
			rates[key] += sample.Rate
		}
	}
	require.InDeltaMapValues(t, map[string]float64{"parcel": 9000, "last": 1000, "depot": 1000, "burst": 5000}, rates, 400)

	o.Begin(Round{Now: 45 * time.Second})
	require.Empty(t, o.Seen().Samples)
}

func TestWaitsCountByWhatTheyHoldUp(t *testing.T) {
	var o Observer
	o.Begin(Round{Now: time.Minute, Late: time.Minute, Queue: time.Minute})
	for i := range 5000 {
		o.Begin(Round{Now: o.now + ms, Served: 20, Queue: 2 * ms})
		o.Read(1, o.now-80*ms)
		o.Trip(2, 40*ms)
		if i < 2 {
			o.Trip(3, time.Hour)
		}
	}
	o.Begin(Round{Now: o.now + 300*ms, Queue: 300 * ms})

	near := func(want, got Wait) {
		t.Helper()
		for i := range want {
			require.InDelta(t, want[i], got[i], 0.07*float64(want[i]))
		}
	}
	waits := o.Seen().Waits
	near(Wait{}, waits.Rounds)
	near(Wait{2 * ms, 2 * ms, 300 * ms}, waits.Queue) // one round in 5,000, but 6% of the time
	near(Wait{0, 0, 80 * ms}, waits.Read)
	near(Wait{40 * ms, 40 * ms, 40 * ms}, waits.Trips[2])
	near(Wait{}, waits.Trips[3])
}

// BenchmarkSecond is one second of a node that takes 100,000 requests, and is asked once.
func BenchmarkSecond(b *testing.B) {
	var o Observer
	calls := writes(200, "parcel/1Z999AA10123456784")
	for b.Loop() {
		for range 500 {
			o.Begin(Round{Now: o.now + 2*ms, Calls: calls, Late: ms, Queue: ms, Sync: ms})
			o.Trip(2, ms)
			o.Trip(3, ms)
		}
		o.Seen()
	}
}
