package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

var (
	lateLinks = Pace{Link: 200 * ms, Work: 1000}
	lateHot   = Pace{Link: 200 * ms, Work: 2000}
	lateIdle  = Pace{Link: 200 * ms}
)

type judgedByLinks struct {
	remote
	now             time.Duration
	someSlow, alone bool
}

// run returns whether the node is slow at the end.
func (j *judgedByLinks) run(d time.Duration, own, peers Pace) bool {
	for range d / timeout.Heartbeat {
		j.now += timeout.Heartbeat
		j.judge(j.now, timeout.Heartbeat, own, others{able: !j.alone, alone: j.alone, toldAt: j.now - own.Link, someSlow: j.someSlow, Pace: peers})
	}
	return j.slow()
}

func TestLateLinksAreTheNodesOwnOnlyIfItsPeersHaveNone(t *testing.T) {
	var j judgedByLinks
	require.False(t, j.run(time.Minute, lateLinks, Pace{Link: 100 * ms, Work: 1000}))
	require.False(t, j.run(time.Second, lateLinks, sound) || j.run(time.Second, sound, sound))
	require.True(t, j.run(timeout.Lag, lateIdle, Pace{}))
}

func TestLinksThatAreLateWithoutLoadAreSeenToHeal(t *testing.T) {
	var j judgedByLinks
	require.True(t, j.run(timeout.Lag, lateLinks, sound))
	require.True(t, j.run(time.Hour, lateIdle, sound))
	require.False(t, j.run(timeout.Memory+time.Second, Pace{}, sound))
}

func TestLinksThatFailAltogetherHaveNotHealed(t *testing.T) {
	var j judgedByLinks
	require.True(t, j.run(timeout.Lag, lateIdle, sound))
	j.alone = true
	require.True(t, j.run(time.Minute, Pace{}, Pace{}))
}

func TestLinksThatAreLateOnlyUnderLoadAreSeldomTried(t *testing.T) {
	var j judgedByLinks
	require.True(t, j.run(timeout.Lag, lateLinks, sound))
	require.True(t, j.run(timeout.Rest-time.Second, Pace{}, sound))
	require.False(t, j.run(2*time.Second, Pace{}, sound))
}

func TestAHotOwnerWithFullLinksTriesOnce(t *testing.T) {
	var j judgedByLinks
	require.False(t, j.run(2*timeout.Lag, lateHot, sound))
	require.True(t, j.run(2*timeout.Lag, lateHot, sound))
	require.False(t, j.run(2*timeout.Lag, lateIdle, lateHot), "the peers do no better")
	require.False(t, j.run(time.Minute, lateHot, sound))

	heir := judgedByLinks{someSlow: true}
	require.False(t, heir.run(time.Minute, lateHot, sound))
}

func TestSnapshotsWaitBeforeTheirSenderIsBlamed(t *testing.T) {
	var j judgedByLinks
	j.streaming = true
	for range 20 {
		require.False(t, j.run(timeout.Heartbeat, lateIdle, Pace{}))
		require.True(t, j.suspect())
		require.False(t, j.run(2*timeout.Lag, lateIdle, Pace{}), "what is queued drains")
		require.False(t, j.run(timeout.Lag, Pace{}, Pace{}) || j.suspect())
	}
	require.True(t, j.run(3*timeout.Lag+timeout.Heartbeat, lateIdle, Pace{}), "the link is late without them")
	require.False(t, j.suspect())
}

func TestVeryLateNodeStillServesAClientThatKnowsNoOther(t *testing.T) {
	var j judgedByLinks
	veryLate := Pace{Link: 400 * ms}
	require.True(t, j.run(timeout.Lag, veryLate, sound))
	require.True(t, j.sendsAway(j.now, veryLate.Link))
	j.run(timeout.Longest, veryLate, sound)
	for range 3 {
		var refusing time.Duration
		for range timeout.Longest / timeout.Heartbeat {
			j.run(timeout.Heartbeat, veryLate, sound)
			require.True(t, j.unwanted(j.now, veryLate.Link))
			if j.sendsAway(j.now, veryLate.Link) {
				refusing += timeout.Heartbeat
			}
		}
		require.Equal(t, timeout.Contact, refusing)
	}
}
