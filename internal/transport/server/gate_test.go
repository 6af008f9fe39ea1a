package server

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
)

// keyIn returns a key of the given shard.
func keyIn(shard int) string {
	for i := 0; ; i++ {
		if key := fmt.Sprint("k", i); int(api.ShardOf(key, testShards)) == shard {
			return key
		}
	}
}

func testGate() *gate {
	g := newGate()
	g.setShards(testShards)
	return g
}

// fill enters up to count calls for a shard, and stops at the first refusal.
func fill(g *gate, shard, count int) (tickets []ticket) {
	request := write(1, keyIn(shard))
	for range count {
		t, refusal := g.enter(request, 100, 0)
		if refusal != nil {
			break
		}
		tickets = append(tickets, t)
	}
	return tickets
}

var served = (&api.Answer{Outcome: api.Outcome_APPLIED}).Response()

func TestHotShardIsRefusedAlone(t *testing.T) {
	g := testGate()
	tickets := fill(g, 0, 1<<20)
	require.Len(t, tickets, minShare+maxAside)
	require.False(t, g.busy())
	require.Len(t, fill(g, 1, 1), 1)

	for _, ticket := range tickets {
		g.leave(ticket, served)
	}
	require.EqualValues(t, 1, g.open.Load())
	require.EqualValues(t, 1, g.pressure())
}

func TestStalledShardsDoNotHoldBackOthers(t *testing.T) {
	g := testGate()
	var tickets []ticket
	for shard := range testShards / 3 {
		tickets = append(tickets, fill(g, shard, 500)...)
	}
	require.True(t, g.busy())

	for i := range stalledReviews {
		g.leave(tickets[i], api.Refusal(api.Cause_NO_OWNER, "").Response())
		g.review(false)
	}
	require.Zero(t, g.pressure())
	_, refusal := g.enter(write(1, keyIn(0)), 100, maxPerStream/2)
	require.NotNil(t, refusal, "stalled shards may fill only half of a connection")
	_, refusal = g.enter(write(1, keyIn(testShards-1)), 100, maxPerStream/2)
	require.Nil(t, refusal)

	g.leave(tickets[stalledReviews], served)
	g.review(false)
	require.EqualValues(t, 500-stalledReviews, g.pressure(), "a shard that serves again counts again")
}

func TestStrainedNodeKeepsItsGateShut(t *testing.T) {
	g := testGate()
	for shard := range testShards / 3 {
		fill(g, shard, 500)
	}
	for range 10 * stalledReviews {
		g.review(true)
	}
	require.True(t, g.busy(), "its own slowness was taken for that of its shards")

	for range stalledReviews {
		g.review(false)
	}
	require.False(t, g.busy(), "it has time now, and the shards still serve nothing")
}

func TestLimitFollowsThroughput(t *testing.T) {
	g := testGate()
	for perReview, limit := range map[int]int{0: minLimit, 5000: 5000 * recentReviews, 20000: maxLimit} {
		for range recentReviews {
			for _, ticket := range fill(g, 0, perReview) {
				g.leave(ticket, served)
			}
			g.review(false)
		}
		require.EqualValues(t, limit, g.limit.Load())
	}
}

func TestEveryBoundHolds(t *testing.T) {
	g := testGate()
	_, refusal := g.enter(write(1, "k"), 100, maxPerStream)
	require.Equal(t, api.Cause_OVERLOADED, refusal.GetCause())

	g.setShards(1 << 12)
	for i := 0; g.open.Load() < 1<<20; i++ {
		if _, refusal := g.enter(write(1, fmt.Sprint(i)), api.MaxWriteSize, 0); refusal != nil {
			return
		}
	}
	t.Fatal("the gate let in a gigabyte")
}

// jam makes the gate full, as other clients would, until the returned function is called.
func (r *rig) jam() (clear func()) {
	r.gate.shared.Add(maxLimit)
	return func() { r.gate.shared.Add(-maxLimit) }
}

func TestHeldStreamsAreReassuredAndTakeTurns(t *testing.T) {
	eachTransport(t, func(t *testing.T, via transport) {
		const flood = 1000
		order := make(chan string, flood+1)
		r := startRig(t, via, func(c *call.Call) { order <- c.Request.Key(); apply(c) })
		hub, scanner := r.dial(), r.dial()
		clear := r.jam()
		var requests []*api.Request
		for tag := range uint64(flood) {
			requests = append(requests, write(tag+1, "hub"))
		}
		hub.send(requests...)
		scanner.send(write(1, "scanner"))
		for _, p := range []*peer{hub, scanner, hub, scanner} {
			notice := p.receive()
			require.Zero(t, notice.Tag)
			require.Equal(t, api.Cause_OVERLOADED, notice.GetAnswer().GetCause())
		}
		require.Empty(t, order)

		clear()
		ahead := 0
		for <-order != "scanner" {
			ahead++
		}
		require.LessOrEqual(t, ahead, turnFrames)
		for range flood {
			require.Equal(t, api.Outcome_APPLIED, hub.receiveAnswer().GetAnswer().GetOutcome(), "nothing is refused")
		}
	})
}

func TestHTTPIsRefusedAtTheDoorBeyondItsPart(t *testing.T) {
	r := startRig(t, transport{}, apply)
	defer r.jam()()
	require.Equal(t, api.Outcome_APPLIED, r.fetch("/v1/write", goodWrite).answer(t).Outcome)

	r.door.inside.Add(maxLimit)
	got := r.fetch("/v1/write", goodWrite)
	require.Equal(t, 503, got.status)
	require.Equal(t, api.Cause_OVERLOADED, got.answer(t).Cause)
}

func TestOnlyALastingQueueMakesANodeSwamped(t *testing.T) {
	g := testGate()
	review := func(waiting int64, times int) bool {
		g.waiting.Store(waiting)
		for range times {
			g.review(false)
		}
		return g.swamped.Load()
	}
	require.False(t, review(1, swampedReviews-1))
	require.True(t, review(1, 100*swampedReviews))
	require.True(t, review(0, 1), "a moment without a queue does not end it")
	require.False(t, review(0, swampedReviews))
}

func TestBacklogCountsAtOnceAndForAWhile(t *testing.T) {
	s := &Server{gate: testGate()}
	s.gate.waiting.Store(1)
	s.gate.review(false)
	s.gate.waiting.Store(0)
	for range backlogReviews {
		require.True(t, s.Backlogged())
		s.gate.review(false)
	}
	require.False(t, s.Backlogged())
}
