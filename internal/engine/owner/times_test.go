package owner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// outage moves the time on with no stopwatch running, and starts a new owner.
func (r *rig) outage(d time.Duration) {
	r.now.Cluster += uint64(d.Microseconds())
	r.failOver(0)
}

// idle returns how many entries the owner logs in so long.
func (r *rig) idle(d time.Duration) (entries int) {
	for range d / timeout.Tick {
		r.wait(timeout.Tick)
		r.propose()
		entries += len(r.log)
		r.settle()
	}
	return entries
}

func TestAnOutagePutsADeadlineOff(t *testing.T) {
	r := newRig(t)
	deadline := r.do(client.Add("bags", 1), client.ExpireAfter(time.Minute)).answer().Results[1].GetExpiresAt()
	r.applied.Expiring = true
	r.outage(time.Hour)
	r.idle(59 * time.Second)
	require.Equal(t, deadline+3600e6, r.settled(r.read()).response.GetRecord().GetExpiresAt())
	r.wait(time.Second)
	require.Zero(t, r.bags())
}

func TestAnIDThatAnOutageExpiredStillHasItsResult(t *testing.T) {
	r := newRig(t)
	w := r.change("hub", client.Add("bags", 1))
	first := r.settled(r.send(w)).answer()
	r.outage(time.Hour)
	expired := r.settled(r.send(w)).answer()
	require.Equal(t, api.Outcome_EXPIRED, expired.Outcome)
	require.True(t, first.EqualVT(expired.Original))

	other := w.CloneVT()
	other.Ops[0] = client.Add("bags", 2)
	require.Nil(t, r.settled(r.send(other)).answer().Original, "that is another write's")
	r.wait(2 * window)
	require.Nil(t, r.settled(r.send(w)).answer().Original)
}

func TestAJumpSparesIDsThroughAChangeOfOwner(t *testing.T) {
	r := newRig(t)
	w := r.change("hub", client.Add("bags", 1))
	r.settled(r.send(w))
	r.now.Cluster, r.now.Jumped = r.now.Cluster+3600e6, 3600e6
	require.Equal(t, 1, r.idle(time.Second))
	r.failOver(0)
	require.EqualValues(t, 1, r.settled(r.send(w)).total())
}

func TestAnIdleShardLogsOnlyAsOftenAsItMust(t *testing.T) {
	r := newRig(t)
	r.do(client.Add("bags", 1))
	require.Equal(t, 8, r.idle(keep))
	r.idle(keep)
	require.Zero(t, r.idle(keep), "it has nothing left to drop")

	r.do(client.ExpireAfter(24 * time.Hour))
	require.Equal(t, 12, r.idle(time.Minute))
	r.idle(2 * time.Hour)
	require.Equal(t, 12, r.idle(time.Hour))
}

func TestAnIdleShardLogsEachChangeOfKeepOutcomes(t *testing.T) {
	r := newRig(t)
	r.do(client.Add("bags", 1))
	for _, kept := range []time.Duration{keep / 2, keep, 2 * keep} {
		r.env.Policy.KeepOutcomes = kept
		require.Equal(t, 1, r.idle(5*time.Second), "for %v", kept)
	}
}
