package core

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/call"
)

// playTurns has a round in each millisecond. It checks each shard's order, and returns the longest wait, and the calls that a visit to a shard had.
func playTurns(t *testing.T, callsInRound int, lapAt func(round int) time.Duration) (longest time.Duration, together float64) {
	const shards, rounds = 640, 1000
	var held turns
	var waiting [shards][]*call.Call
	var visitedAt [shards]time.Duration
	dice, visits := rand.New(rand.NewPCG(1, 2)), 0
	for round := 1; round <= rounds; round++ {
		now, lap := time.Duration(round)*time.Millisecond, lapAt(round)
		for range callsInRound {
			shard, c := dice.Uint32N(shards), &call.Call{Deadline: now}
			waiting[shard] = append(waiting[shard], c)
			held.add(shard, c)
		}
		if round == rounds {
			lap = 0
		}
		held.take(now, lap, func(shard uint32, c *call.Call) {
			require.Same(t, waiting[shard][0], c)
			waiting[shard], longest = waiting[shard][1:], max(longest, now-c.Deadline)
			if visitedAt[shard] != now {
				visitedAt[shard], visits = now, visits+1
			}
		})
		require.True(t, held.count == 0 || held.due > now && held.due <= now+lap/turnsInLap, "the next turn must bring a round")
	}
	for _, calls := range waiting {
		require.Empty(t, calls)
	}
	return longest, float64(rounds*callsInRound) / float64(visits)
}

func TestCallsWaitForTheirShardsTurnOnlyIfThatBringsThemTogether(t *testing.T) {
	const lap = 8 * time.Millisecond
	steady := func(int) time.Duration { return lap }

	longest, together := playTurns(t, 160, steady)
	require.Less(t, longest, lap)
	require.Greater(t, together, 2.0)

	longest, together = playTurns(t, 160, func(int) time.Duration { return 0 })
	require.Zero(t, longest)
	require.Less(t, together, 1.2)

	longest, _ = playTurns(t, 20, steady)
	require.Zero(t, longest, "so few calls would meet no others")
}

func TestCallsKeepTheirOrderWhileTheLapChanges(t *testing.T) {
	longest, _ := playTurns(t, 160, func(round int) time.Duration { return time.Duration(round/3%10) * time.Millisecond })
	require.Positive(t, longest)
	require.LessOrEqual(t, longest, 9*time.Millisecond)
}
