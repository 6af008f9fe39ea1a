package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

const ms = time.Millisecond

var (
	sound     = Pace{Round: 2 * ms, Sync: 2 * ms, Work: 1000}
	slowDisk  = Pace{Round: 2 * ms, Sync: 200 * ms, Work: 1000}
	slowCPU   = Pace{Round: 40 * ms, Sync: 2 * ms, Work: 900}
	hot       = Pace{Round: 40 * ms, Sync: 2 * ms, Work: 2000}
	robbedHot = Pace{Round: 3 * ms, Sync: 2 * ms, Work: 2000, Taken: 50}
	unharmed  = Pace{Round: 2 * ms, Sync: 2 * ms, Work: 500, Taken: 50}
	swamped   = Pace{Round: 60 * ms, Sync: 2 * ms, Work: 1500}
	following = Pace{Round: 3 * ms, Sync: 2 * ms, Work: 500}
)

type judged struct {
	outlier
	now      time.Duration
	someSlow bool
}

// run returns whether the node is slow at the end.
func (j *judged) run(d time.Duration, own, peers Pace) bool {
	for range d / timeout.Heartbeat {
		j.now += timeout.Heartbeat
		j.judge(j.now, timeout.Heartbeat, own, Condition{Fit: true, Ready: true}, others{able: true, someSlow: j.someSlow, Pace: peers})
	}
	return j.slow()
}

func TestWhoIsAnOutlier(t *testing.T) {
	for name, test := range map[string]struct {
		own, peers Pace
		slow       bool
	}{
		"a slow disk":               {slowDisk, sound, true},
		"short processors":          {slowCPU, sound, true},
		"all disks slow":            {slowDisk, slowDisk, false},
		"all processors short":      {slowCPU, slowCPU, false},
		"more load than the rest":   {hot, sound, false},
		"a little more load":        {Pace{Round: 8 * ms, Work: 24}, Pace{Round: 2 * ms, Work: 20}, true},
		"a little too much load":    {Pace{Round: 8 * ms, Work: 24, Overloaded: true}, Pace{Round: 2 * ms, Work: 20}, false},
		"swamped by a little more":  {Pace{Round: 40 * ms, Work: 24, Overloaded: true}, Pace{Round: 2 * ms, Work: 20}, true},
		"all nearly full":           {Pace{Round: 50 * ms, Work: 31}, Pace{Round: 20 * ms, Work: 30}, false},
		"a robbed hot owner":        {robbedHot, sound, true},
		"a squeezed hot owner":      {Pace{Round: 40 * ms, Work: 2000, Taken: 71}, Pace{Round: 2 * ms, Work: 1000, Taken: 54}, true},
		"squeezed, with little lag": {Pace{Round: 3 * ms, Work: 2000, Taken: 71}, Pace{Round: 2 * ms, Work: 1000, Taken: 54}, false},
		"a hot owner's own network": {Pace{Round: 40 * ms, Work: 2000, Taken: 61}, Pace{Round: 2 * ms, Work: 1000, Taken: 54}, false},
		"a hot owner that is full":  {Pace{Round: 25 * ms, Sync: 5 * ms, Work: 700, Taken: 73}, Pace{Round: 6 * ms, Sync: 4 * ms, Work: 230, Taken: 54}, false},
		"hot on a crowded machine":  {Pace{Round: 40 * ms, Work: 2000, Taken: 97}, Pace{Round: 2 * ms, Work: 1000, Taken: 92}, false},
		"all robbed":                {robbedHot, unharmed, false},
		"rivals that do no harm":    {unharmed, sound, false},
		"idle peers":                {Pace{Round: 40 * ms}, Pace{}, false},
	} {
		var j judged
		require.False(t, j.run(timeout.Lag-timeout.Heartbeat, test.own, test.peers), name)
		require.Equal(t, test.slow, j.run(time.Second, test.own, test.peers), name)
	}
}

func TestOnlyLateRoundsSendClientsAway(t *testing.T) {
	var disk, processors judged
	disk.run(2*timeout.Lag, slowDisk, sound)
	require.False(t, disk.overrun, "it forwards as well as any")
	processors.run(2*timeout.Lag, slowCPU, sound)
	require.True(t, processors.overrun)
	processors.run(timeout.Heartbeat, following, sound)
	require.False(t, processors.overrun)
}

func TestHiccupsMakeNoOutlier(t *testing.T) {
	var j judged
	for range 100 {
		require.False(t, j.run(time.Second, slowDisk, sound) || j.run(time.Second, sound, sound))
	}
}

func TestADiskIsSlowForAsLongAsItShows(t *testing.T) {
	var j judged
	require.True(t, j.run(time.Hour, slowDisk, sound))
	require.True(t, j.run(timeout.Memory/2, sound, sound))
	require.False(t, j.run(timeout.Memory, sound, sound))
}

func TestADiskThatIsSlowOnlyUnderLoadIsTriedEverMoreSeldom(t *testing.T) {
	var j judged
	for rest := timeout.Memory; rest <= timeout.LongestRest; rest *= 2 {
		require.True(t, j.run(timeout.Lag, slowDisk, sound))
		require.True(t, j.run(rest-time.Second, following, sound))
		require.False(t, j.run(2*time.Second, following, sound))
	}
}

func TestARobbedNodeIsSlowForAsLongAsItsRivalsStay(t *testing.T) {
	var j judged
	require.True(t, j.run(timeout.Lag, robbedHot, sound))
	for range 100 {
		require.True(t, j.run(time.Minute, unharmed, sound))
	}
	require.False(t, j.run(timeout.Memory+time.Second, following, sound))
}

func TestShortProcessorsAreTriedEverMoreSeldom(t *testing.T) {
	var j judged
	for rest := timeout.Rest; rest <= timeout.LongestRest; rest *= 2 {
		require.True(t, j.run(timeout.Lag, slowCPU, sound))
		require.True(t, j.run(rest-time.Second, following, sound))
		require.False(t, j.run(2*time.Second, following, sound))
	}
}

func TestShardsComeBackForGoodIfThePeersDoWorseWithThem(t *testing.T) {
	var j judged
	require.True(t, j.run(timeout.Lag, slowCPU, sound))
	require.False(t, j.run(2*timeout.Lag, following, swamped))
	require.False(t, j.run(time.Minute, slowCPU, sound))
}

func TestRestsDoNotAddUpWhereEveryNodeLagsNowAndThen(t *testing.T) {
	j := judged{someSlow: true}
	for range 10 {
		require.True(t, j.run(timeout.Lag, slowCPU, sound))
		require.False(t, j.run(timeout.Memory+2*time.Second, following, sound))
		require.False(t, j.run(time.Minute, sound, sound))
	}
	// One that is slow for good is still tried ever more seldom.
	for rest := timeout.Memory; rest <= timeout.LongestRest; rest *= 2 {
		require.True(t, j.run(timeout.Lag, slowCPU, sound))
		require.True(t, j.run(rest-time.Second, following, sound))
		require.False(t, j.run(2*time.Second, following, sound))
	}
}

func TestReadinessDoesNotFlickerOnANodeThatLagsMostOfTheTime(t *testing.T) {
	var j judged
	j.run(2*timeout.Lag, slowCPU, sound)
	for range 20 {
		j.run(timeout.Heartbeat, following, sound)
		require.True(t, j.unwanted(j.now))
		j.run(2*timeout.Heartbeat, slowCPU, sound)
	}
	j.run(timeout.Lag, following, sound)
	require.False(t, j.unwanted(j.now))
}

func TestAHotShardDoesNotPassRoundItsReplicas(t *testing.T) {
	peers := Pace{Round: 6 * ms, Sync: 4 * ms, Work: 230, Taken: 54}
	behind := Pace{Round: 64 * ms, Sync: 5 * ms, Work: 700, Taken: 73, Overloaded: true}
	heir := judged{someSlow: true}
	require.False(t, heir.run(time.Minute, behind, peers), "the last owner has just given way, and this one fares no better")
	require.True(t, heir.run(2*timeout.Lag, robbedHot, sound), "rivals are still a reason")

	behind.Prolonged = 40 * ms
	require.False(t, new(judged).run(time.Minute, behind, peers), "its rounds are long because it works off a backlog")
}

func TestANodeThatRivalsLeaveNothingSendsItsClientsAway(t *testing.T) {
	starved := Pace{Round: 500 * ms, Sync: 2 * time.Second, Taken: 99}
	node := new(judged)
	require.True(t, node.run(3*timeout.Lag, starved, sound))
	require.True(t, node.overrun, "though its syncs are late too")

	starved.Round = 2 * sound.Round
	node.run(timeout.Lag, starved, sound)
	require.False(t, node.overrun, "it can pass calls on")
}
