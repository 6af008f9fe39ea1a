package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// refillSlowly empties a follower's disk, and holds up its snapshot for some writes, with
// a checkpoint after nearly each. It returns how many snapshots the follower needs.
func (s script) refillSlowly(writesBefore, writesMeanwhile int) uint64 {
	owner, follower, _ := s.cast()
	for range writesBefore {
		s.apply(owner)
	}
	s.rest()
	s.until("the owner has counted any earlier snapshot", func() bool { return owner.process.core.Stats().SnapshotsWaiting == 0 })
	before := owner.process.core.Stats().SnapshotsSent
	s.wipe(follower)
	follower.start()
	s.until("a snapshot is on its way", func() bool { return owner.process.core.Stats().SnapshotsWaiting > 0 })
	follower.workDelay = time.Duration(writesMeanwhile) * 200 * time.Millisecond
	for range writesMeanwhile {
		s.apply(owner)
		s.runFor(100 * time.Millisecond)
	}
	follower.workDelay = 0
	last := s.ledgers[0].last.index
	s.until("the follower has all the writes, and the owner knows", func() bool {
		replica := follower.process.core.Replica(0)
		return replica != nil && replica.Summary().Applied.Index >= last && owner.process.core.Stats().SnapshotsWaiting == 0
	})
	return owner.process.core.Stats().SnapshotsSent - before
}

func keepingNoLog() shape {
	shape := calmShape(3)
	shape.segmentSize, shape.checkpointSize, shape.retainedLog = 256, 128, 0
	return shape
}

func TestLargeShardNeedsOneSnapshot(t *testing.T) {
	tellOn(t, keepingNoLog(), func(s script) { s.EqualValues(1, s.refillSlowly(200, 20)) })
}

// Here a second snapshot is cheaper than the log.
func TestCrawlingSnapshotDoesNotKeepTheLogForEver(t *testing.T) {
	tellOn(t, keepingNoLog(), func(s script) { s.EqualValues(2, s.refillSlowly(1, 20)) })
}

// Many shards begin to move to a new node. Then a disk is lost, which leaves the others a replica short.
func TestRepairsOvertakeMoves(t *testing.T) {
	t.Parallel()
	const moving, harmed = 400, 20
	shape := manyShards(moving + harmed)
	shape.nodes, shape.founders = 5, 5
	result := newWorld(shape, newDice(1), nil).play(func(w *world) {
		s := script{world: w, Assertions: require.New(t)}
		sender, newcomer, lost := s.machine(1), s.machine(4), s.machine(5)
		for shard := range uint32(moving) {
			s.place(shard, 1, 2, 3)
		}
		for shard := range uint32(harmed) {
			s.place(moving+shard, 1, 2, 5)
		}
		s.runFor(15 * time.Second)
		s.rest()

		newcomer.workDelay = 2 * time.Second
		before := sender.process.core.Stats().SnapshotsSent
		for shard := range uint32(moving) {
			s.place(shard, 1, 2, 4)
		}
		s.until("the moves have queued", func() bool { return sender.process.core.Stats().SnapshotsWaiting > moving/2 })
		s.wipe(lost)
		lost.start()
		s.timeToCatchUp(lost)
		s.Less(sender.process.core.Stats().SnapshotsSent-before, uint64(moving/2))
		newcomer.workDelay = 0
		s.settle()
	})
	require.Nil(t, result.Failure)
}

// Files are spoilt until one has its bad block in a segment. The node must then keep its disk, and get only some shards.
func TestBadBlockCostsOnlyItsShards(t *testing.T) {
	t.Parallel()
	shape := calmShape(3)
	shape.shards, shape.store = 8, &storeShape{pack: 256, fanIn: 8, cacheSize: 1 << 20, tidyGap: time.Second}
	result := newWorld(shape, newDice(1), nil).play(func(w *world) {
		s := script{world: w, Assertions: require.New(t)}
		s.runFor(2 * time.Second)
		s.rest()
		victim := s.machine(2)
		for try := range 100 {
			// A checkpoint of only one shard's writes makes tables that hold no other.
			s.apply(victim)
			s.runFor(12 * time.Second)
			disk, lost, installed := victim.disk, s.reached[ShardLost], s.reached[SnapshotInstalled]
			s.spoilTable(victim)
			s.runFor(15 * time.Second)
			s.rest()
			if lost = s.reached[ShardLost] - lost; victim.disk == disk && 0 < lost && lost < shape.shards {
				s.LessOrEqual(s.reached[SnapshotInstalled]-installed, lost)
				break
			}
			s.Less(try, 99, "no bad block cost less than the node")
		}
		s.settle()
	})
	require.Nil(t, result.Failure)
}

// Every place for a snapshot is taken by a move that crawls. Then some other shards lose
// one replica, while their third has missed the log. Their writes must not wait for the moves.
func TestShardsWithoutAMajorityComeFirst(t *testing.T) {
	t.Parallel()
	const moving, harmed = 400, 20
	shape := manyShards(harmed + moving)
	shape.nodes, shape.founders = 6, 6
	shape.segmentSize, shape.checkpointSize, shape.retainedLog = 4096, 4096, 0
	result := newWorld(shape, newDice(1), nil).play(func(w *world) {
		s := script{world: w, Assertions: require.New(t)}
		sender, newcomer, laggard, lost := s.machine(1), s.machine(4), s.machine(5), s.machine(6)
		for shard := range uint32(harmed) {
			s.place(shard, 1, 5, 6)
		}
		for shard := range uint32(moving) {
			s.place(harmed+shard, 1, 2, 3)
		}
		s.runFor(15 * time.Second)
		s.rest()
		laggard.stop(killed)
		for range 4 {
			s.apply(sender)
			s.runFor(11 * time.Second)
		}

		newcomer.workDelay = 20 * time.Second
		before := sender.process.core.Stats().SnapshotsSent
		for shard := range uint32(moving) {
			s.place(harmed+shard, 1, 2, 4)
		}
		s.until("the moves have queued", func() bool { return sender.process.core.Stats().SnapshotsWaiting > moving/2 })
		lost.stop(killed)
		laggard.start()
		s.apply(sender)
		s.until("the laggard's snapshot is counted", func() bool { return sender.process.core.Stats().SnapshotsSent > before })
		s.LessOrEqual(sender.process.core.Stats().SnapshotsSent-before, uint64(harmed), "a move has ended first")
		s.Nil(newcomer.process.core.Replica(harmed))
		newcomer.workDelay = 0
		lost.start()
		s.settle()
	})
	require.Nil(t, result.Failure)
}

// A refill gives every shard a learner, long before most of them can be sent a snapshot.
func TestShardThatWaitsToSendASnapshotStaysOnTheFastPath(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, emptied, _ := s.cast()
		s.wipe(emptied)
		emptied.start()
		s.until("a snapshot is on its way", func() bool { return owner.process.core.Stats().SnapshotsWaiting > 0 })
		emptied.workDelay = 8 * time.Second
		s.runFor(3 * time.Second)
		before := owner.process.core.Stats()
		for range 10 {
			s.apply(owner)
			s.runFor(200 * time.Millisecond)
		}
		s.Equal(before.Fallbacks, owner.process.core.Stats().Fallbacks)
		emptied.workDelay = 0
		s.until("the snapshot is in", func() bool { return owner.process.core.Stats().SnapshotsSent > before.SnapshotsSent })
		s.Greater(owner.process.core.Stats().Fallbacks, before.Fallbacks, "the owner was never on the fast path")
	})
}

// A member on a slower disk is always some entries behind a busy shard, however well it keeps up.
func TestABusyShardGivesASlowerDiskItsVote(t *testing.T) {
	tellOn(t, manyShards(1), func(s script) {
		owner, follower, _ := s.cast()
		s.wipe(follower)
		follower.diskDelay = 200 * time.Millisecond
		follower.start()
		votes := func() bool {
			replica := follower.process.core.Replica(0)
			if replica == nil {
				return false
			}
			member, _ := replica.Summary().Group.Member(replica.Summary().Replica)
			return member.Votes()
		}
		for seconds := 0; !votes(); seconds++ {
			s.Less(seconds, 10, "it is still a learner")
			s.offer([]*machine{owner}, 500, time.Second)
		}
		follower.diskDelay = 0
	})
}
