package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/limit"
)

// manyShards is a cluster that keeps all of its log.
func manyShards(count int) shape {
	shape := calmShape(3)
	shape.shards = count
	shape.segmentSize, shape.checkpointSize, shape.retainedLog = 1<<20, 64<<20, 64<<20
	return shape
}

// afterOutage has one node miss some writes to every shard, and come back just as another is lost.
func afterOutage(t *testing.T, shape shape, writes int, story func(s script, witness, laggard *machine)) {
	t.Parallel()
	result := newWorld(shape, newDice(1), nil).play(func(w *world) {
		s := script{world: w, Assertions: require.New(t)}
		s.runFor(2 * time.Second)
		s.rest()
		witness, lost, laggard := s.cast()
		laggard.stop(killed)
		s.runFor(time.Second)
		for range writes {
			for _, key := range s.keys[:shape.shards] {
				c := s.newClient()
				c.offset = int64(witness.process.clusterTime()) - s.now.Microseconds()
				s.submitWrite(witness, c.draft(key))
			}
			s.runFor(time.Second)
		}
		lost.stop(killed)
		laggard.start()
		story(s, witness, laggard)
		lost.start()
		s.settle()
	})
	require.Nil(t, result.Failure)
}

// timeToCatchUp runs until a node is ready.
func (s script) timeToCatchUp(m *machine) time.Duration {
	began := s.now
	s.until("the laggard has caught up", func() bool { return m.process.core.Ready() == nil })
	return s.now - began
}

// A node that lacks one entry on every shard is needed for their majorities.
// Rounds are slow on a busy machine, so each must serve many of those shards.
func TestManyShardsCatchUpInFewRounds(t *testing.T) {
	shape := manyShards(512)
	shape.pace = 20 * time.Millisecond
	afterOutage(t, shape, 1, func(s script, _, laggard *machine) {
		// It waits a second for the lost node to answer. Four shards a round would need over two more.
		s.Less(s.timeToCatchUp(laggard), 3*time.Second)
	})
}

// On a starved machine every answer is late. That is no reason to leave a shard without a majority.
func TestAMemberThatIsNeededCatchesUpHoweverLateItAnswers(t *testing.T) {
	afterOutage(t, manyShards(64), 1, func(s script, _, laggard *machine) {
		s.until("the laggard knows the time", func() bool { return laggard.process.core.Now().Cluster != 0 })
		usual := s.shape.pace
		s.shape.pace = 350 * time.Millisecond
		s.Less(s.timeToCatchUp(laggard), 10*time.Second)
		s.shape.pace = usual
	})
}

// The same goes for the time, without which a node that starts serves nothing.
func TestANodeStartsAmongPeersThatAllAnswerLate(t *testing.T) {
	shape := manyShards(64)
	shape.window, shape.keepOutcomes = 2*time.Minute, 2*time.Minute
	afterOutage(t, shape, 1, func(s script, _, laggard *machine) {
		usual := s.shape.pace
		s.shape.pace = 350 * time.Millisecond
		s.Less(s.timeToCatchUp(laggard), 15*time.Second)
		s.shape.pace = usual
	})
}

// overloadable is a cluster whose nodes admit 50 calls a second.
func overloadable(shards int) shape {
	shape := manyShards(shards)
	shape.pace, shape.limits[limit.RoundWork] = 20*time.Millisecond, 1
	return shape
}

// overload asks a node for more reads of its own shards than it admits, until the returned function is called.
func (s script) overload(m *machine) (stop func()) {
	stopped := false
	var ask func()
	ask = func() {
		owned := func(key string) bool {
			replica := m.process.core.Replica(api.ShardOf(key, s.shape.shards))
			return replica != nil && replica.Owns()
		}
		if i := slices.IndexFunc(s.keys, owned); i >= 0 {
			s.submit(m, recordRequest(s.keys[i]), nil, nil)
		}
		if !stopped {
			s.after(5*time.Millisecond, ask)
		}
	}
	ask()
	return func() { stopped = true }
}

func TestOverloadedNodeSendsTheSnapshotsThatClientsWaitFor(t *testing.T) {
	shape := overloadable(200)
	shape.checkpointSize, shape.retainedLog = 4096, 0
	afterOutage(t, shape, 4, func(s script, witness, laggard *machine) {
		defer s.overload(witness)()
		// One at a time would take over 10 s.
		s.Less(s.timeToCatchUp(laggard), 5*time.Second)
		s.True(witness.process.core.Pressure().Overloaded)
		s.Greater(witness.process.core.Stats().SnapshotsSent, uint64(shape.shards/2))
	})
}

// After an outage only the node with the longest logs can win elections. It must not
// keep the shards of a node that is still away, as it would then have two thirds of the load.
func TestSurvivorsShareAnAbsentNodesShards(t *testing.T) {
	shape := manyShards(300)
	afterOutage(t, shape, 1, func(s script, witness, laggard *machine) {
		before := witness.process.core.Stats()
		s.runFor(10 * time.Second)
		for _, m := range []*machine{witness, laggard} {
			s.InDelta(shape.shards/2, m.process.core.Stats().Owned, 15)
		}
		s.Less(witness.process.core.Stats().Ownerships-before.Ownerships, uint64(shape.shards*2/3), "it served shards that it then gave away")
	})
}

// refillsTogether empties a disk, and reports whether several of its snapshots ever ended in one round.
func (s script) refillsTogether() (together bool) {
	sender, victim, _ := s.cast()
	s.wipe(victim)
	victim.start()
	sent := sender.process.core.Stats().SnapshotsSent
	s.until("the disk is full again", func() bool {
		before := sent
		sent = sender.process.core.Stats().SnapshotsSent
		together = together || sent > before+1
		return victim.process.core.Ready() == nil
	})
	s.Positive(sent)
	s.rest()
	return together
}

// One at a time, each snapshot would wait for several syncs and rounds, and thousands would take minutes.
func TestEvenAnOverloadedNodeRefillsManyShardsAtATime(t *testing.T) {
	tellOn(t, overloadable(30), func(s script) {
		s.True(s.refillsTogether())
		s.runFor(15 * time.Second)

		sender, _, _ := s.cast()
		defer s.overload(sender)()
		s.until("the sender is overloaded", func() bool { return sender.process.core.Pressure().Overloaded })
		s.True(s.refillsTogether())
	})
}
