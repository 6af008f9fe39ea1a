package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func init() {
	plantedBugs = append(plantedBugs, plantedBug{
		name: "head-start-ignores-long-rounds", breaks: Liveness, script: "TestACandidateThatIsOneLongRoundLateKeepsItsTurn",
		file: "engine/shard/preference.go",
		old:  "r.env.Peers.Pace(m.ID.Node()).Round", new: "0*time.Duration(m.ID)",
	}, plantedBug{
		name: "overloaded-owner-keeps-shards", breaks: Liveness, script: "TestOverloadedOwnersGiveShardsBackAtOnce",
		file: "engine/shard/transfer.go",
		old:  "t.wouldRelieve(home[0])", new: "false",
	})
}

// strain has the hosts of some nodes report long rounds, and perhaps unread requests, until it is stopped.
func (s script) strain(took time.Duration, unread bool, machines ...*machine) (stop func()) {
	s.every(time.Millisecond, func() {
		for _, m := range machines {
			m.process.input.Took, m.process.input.Unread = took, unread
		}
	})
	return func() { machines = nil }
}

func TestACandidateThatIsOneLongRoundLateKeepsItsTurn(t *testing.T) {
	const round = timeout.Stagger * 3 / 2
	tell(t, 3, func(s script) {
		owner, first, second := s.cast()
		defer s.strain(round, false, first, second)()
		s.runFor(time.Second)
		owner.stop(powerCut)
		s.runFor(10 * time.Millisecond)
		// For the first shard, the turns go against the placement's order.
		second.process.pause(round)
		s.breakNews(owner, first, second)
		if s.electsWithin(2*round) != second {
			s.violate(Liveness, "%v has lost its turn", second)
		}
	})
}

func TestOverloadedOwnersGiveShardsBackAtOnce(t *testing.T) {
	t.Parallel()
	shape := manyShards(400)
	shape.pace = 2 * time.Millisecond
	result := newWorld(shape, newDice(1), nil).play(func(w *world) {
		s := script{world: w, Assertions: require.New(t)}
		s.runFor(2 * time.Second)
		s.rest()
		first, second, away := s.cast()
		owned := func() int { return int(away.process.core.Stats().Owned) }
		share := owned()
		s.isolate(away, 4*time.Second)
		s.runFor(3 * time.Second)
		for _, key := range s.keys[:shape.shards] {
			s.submit(first, recordRequest(key), nil, nil)
		}
		stop := s.strain(20*time.Millisecond, true, first, second)
		s.until("it knows that it has lost its shards", func() bool { return away.process.core.Ready() == nil && owned() == 0 })
		s.until("the first is back", func() bool { return owned() > 0 })
		if s.runFor(timeout.Return(shape.shards) / 2); owned() < share {
			s.violate(Liveness, "%v has only %d of its %d shards back", away, owned(), share)
		}
		stop()
		s.settle()
	})
	require.Nil(t, result.Failure, "timing 1: %v", result.Failure)
}

// Their notices once took most of the nodes' time. Clients then left, sent all again, and the cluster never caught up.
func TestThousandsOfHubServersInAnOverloadAreAllAnswered(t *testing.T) {
	effort.SkipUnlessThorough(t)
	if mendedShare == 1 {
		t.Skip("it is too slow under the race detector")
	}
	t.Parallel()
	s := Scenario{seed: 1, hardware: throngedNode, nodes: 3, skew: asMeasured, load: 3, surge: 5 * time.Second, trigger: noTrigger}
	figures, result := s.Play(nil)
	o := outcome{s, figures, result.Failure}
	assert.Nil(t, o.failure, "%v", o)
	for _, miss := range figures.Misses {
		assert.Contains(t, []Limit{Goodput, NearIdeal}, miss.Limit, "%v", o)
	}
}
