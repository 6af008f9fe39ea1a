package core

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/call"
)

const turnShards = 640

// turnPlay has a round in each millisecond, and takes the lanes' calls in their stead.
type turnPlay struct {
	callsInRound int
	lapAt        func(round int) time.Duration
	owns         func(round int, shard uint32) bool
	// forwarded is how many of each four calls come from another node.
	forwarded int
}

// run checks each shard's order, and returns the longest wait, and the calls that a visit to a shard had.
func (p turnPlay) run(t *testing.T) (longest time.Duration, together float64) {
	const rounds = 1000
	c := newTrio(t, turnShards).nodes[0].core
	var calls, visitors [turnShards][]*call.Call
	var visitedAt [turnShards]time.Duration
	dice, visits := rand.New(rand.NewPCG(1, 2)), 0
	take := func(given *[]arrival, waiting *[turnShards][]*call.Call) {
		for _, a := range *given {
			shard, now := a.slot.shard, c.now.Mono
			require.Same(t, waiting[shard][0], a.call)
			waiting[shard], longest = waiting[shard][1:], max(longest, now-a.call.Deadline)
			if visitedAt[shard] != now {
				visitedAt[shard], visits = now, visits+1
			}
		}
		*given = nil
	}
	for round := 1; round <= rounds; round++ {
		c.now.Mono += time.Millisecond
		c.round.beats.next = c.now.Mono + time.Hour
		lap := p.lapAt(round)
		if round == rounds {
			lap = 0
		}
		for shard := range uint32(turnShards) {
			c.turns.noteOwned(shard, p.owns == nil || p.owns(round, shard))
		}
		c.takeTurn(lap)
		for i := range p.callsInRound {
			shard, next := dice.Uint32N(turnShards), &call.Call{Deadline: c.now.Mono}
			if i%4 < p.forwarded {
				visitors[shard] = append(visitors[shard], next)
				c.slots[shard].queueVisitor(next)
			} else {
				calls[shard] = append(calls[shard], next)
				c.queueCall(shard, next)
			}
		}
		for _, l := range c.lanes {
			take(&l.visitors, &visitors)
			take(&l.calls, &calls)
		}
		if slices.ContainsFunc(c.lanes, func(l *lane) bool { return !l.early.isEmpty() }) {
			require.LessOrEqual(t, c.NextRound(), c.turns.due(), "the next turn must bring a round")
			require.True(t, c.turns.due() > c.now.Mono && c.turns.due() <= c.now.Mono+lap)
		}
	}
	for shard := range turnShards {
		require.Empty(t, calls[shard])
		require.Empty(t, visitors[shard])
	}
	return longest, float64(rounds*p.callsInRound) / float64(visits)
}

func TestCallsWaitForTheTurnOnlyIfThatBringsThemTogether(t *testing.T) {
	const lap = 8 * time.Millisecond
	steady := func(int) time.Duration { return lap }

	for _, forwarded := range []int{0, 1, 4} {
		longest, together := turnPlay{callsInRound: 160, lapAt: steady, forwarded: forwarded}.run(t)
		require.Less(t, longest, lap)
		require.Greater(t, together, 2.0)
	}

	longest, together := turnPlay{callsInRound: 160, lapAt: func(int) time.Duration { return 0 }, forwarded: 1}.run(t)
	require.Zero(t, longest)
	require.Less(t, together, 1.2)

	longest, _ = turnPlay{callsInRound: 20, lapAt: steady}.run(t)
	require.Zero(t, longest, "so few calls would meet no others")

	longest, _ = turnPlay{callsInRound: 160, lapAt: steady, owns: func(int, uint32) bool { return false }}.run(t)
	require.Zero(t, longest, "these wait at their owners")
}

func TestCallsKeepTheirOrderWhileTheLapAndTheOwnersChange(t *testing.T) {
	longest, _ := turnPlay{
		callsInRound: 160, forwarded: 1,
		lapAt: func(round int) time.Duration { return time.Duration(round/3%10) * time.Millisecond },
		owns:  func(round int, shard uint32) bool { return (round+int(shard))/2%2 == 0 },
	}.run(t)
	require.Positive(t, longest)
	require.LessOrEqual(t, longest, 9*time.Millisecond)
}

func TestForwardedWritesShareTheEntriesOfTheOwnersOwnClients(t *testing.T) {
	const shards, writesInRound, laps, roundsInLap = 24, 300, 20, 6
	nodes := newTrio(t, shards)
	nodes.lap, nodes.anyNode = roundsInLap*2*time.Millisecond, true
	entries := func() (sum uint64) {
		for _, l := range nodes.nodes[0].core.lanes {
			sum += l.shards.Stats.EntriesApplied
		}
		return sum
	}
	play := func() {
		for range laps * roundsInLap {
			nodes.round(writesInRound)
		}
	}
	play()
	before := entries()
	play()
	require.LessOrEqual(t, entries()-before, uint64(shards*(laps+1)), "each shard makes one entry in a lap")

	for range 3 * roundsInLap {
		nodes.round(0)
	}
	require.Equal(t, 2*laps*roundsInLap*writesInRound, nodes.applied, "a write that was overtaken is not applied")
}

func TestLateRoundsDoNotMoveTheTurns(t *testing.T) {
	const lap = 12 * time.Millisecond
	var ts turns
	for now := time.Second; now < 2*time.Second; now += 1700 * time.Microsecond {
		was := ts
		ts.counted += worthALap
		if ts.begin(now, lap); was.lap == lap {
			require.Zero(t, (ts.last-was.last)%lap)
			require.Less(t, now-ts.last, lap)
		}
	}
	require.Equal(t, lap, ts.lap)
}
