package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/core"
)

func TestNodeWithAFullDiskTakesNoEntriesUntilThereIsRoom(t *testing.T) {
	tell(t, 3, func(s script) {
		full, follower, other := s.cast()
		s.apply(full)
		full.space = &core.DiskSpace{Size: 1 << 30, Free: 1 << 20}
		s.appliesWithin(follower, 3*time.Second)
		applied := full.process.core.Stats().EntriesApplied
		s.runFor(time.Minute)
		s.appliesWithin(follower, time.Second)
		s.NotEqual(full, s.owner(0))
		s.Equal(applied, full.process.core.Stats().EntriesApplied)
		s.ErrorContains(full.process.core.Ready(), "the disk is full")
		s.False(full.process.core.Report().DiskStuck, "its shards would fill the other disks")

		full.space = &core.DiskSpace{Size: 1 << 30, Free: 8 << 20}
		s.runFor(2 * timeout.Memory)
		s.NoError(full.process.core.Ready())
		other.stop(killed)
		s.appliesWithin(full, 3*time.Second)
	})
}

// forLargeWrites is a cluster whose checkpoints come early only for lack of room.
func forLargeWrites() shape {
	shape := calmShape(3)
	shape.segmentSize, shape.checkpointSize, shape.retainedLog = 1<<20, 64<<20, 64<<20
	return shape
}

const largeWrite = 60_000

func (s script) submitLarge(m *machine, key string) {
	c := s.newClient()
	c.offset = int64(m.process.clusterTime()) - s.now.Microseconds()
	wr := c.draft(key)
	wr.request.Ops = wr.request.Ops[:2]
	wr.request.Ops[0].GetAppend().Event += strings.Repeat(" ", largeWrite)
	wr.request.Ops[1].GetAdd().Max = nil
	s.submit(m, wr.copy(), wr, nil)
}

func TestFullNodeDoesNotLogItsUnappliedEntriesAgain(t *testing.T) {
	shape := forLargeWrites()
	shape.latency = 60 * time.Millisecond
	tellOn(t, shape, func(s script) {
		owner, full, _ := s.cast()
		logged := func() uint64 { return full.process.core.Stats().LogBytes }
		s.apply(owner)
		s.runFor(time.Second)
		before := logged()
		for range 8 {
			s.submitLarge(owner, s.keys[0])
		}
		s.until("the follower has the entries", func() bool { return logged() > before+8*largeWrite })
		full.space, before = &core.DiskSpace{Size: 1 << 30, Free: 2 << 20}, logged()
		s.runFor(time.Second)
		s.Less(logged()-before, uint64(largeWrite))
		full.space = nil
	})
}

func TestFullNodeAppliesWhatItHasThoughItsOwnerDoesNotKnowOfThat(t *testing.T) {
	for name, restarts := range map[string]bool{"its answer was lost": false, "the owner is new": true} {
		t.Run(name, func(t *testing.T) {
			shape := forLargeWrites()
			shape.latency = 60 * time.Millisecond
			tellOn(t, shape, func(s script) {
				owner, full, _ := s.cast()
				unapplied := func() int { return len(full.process.core.Replica(0).Log().Unapplied()) }
				s.apply(owner)
				s.runFor(time.Second)
				s.cut(full, owner, 200*time.Millisecond)
				s.submitLarge(owner, s.keys[0])
				s.until("the follower has the entry", func() bool { return unapplied() > 0 })
				full.space = &core.DiskSpace{Size: 1 << 30, Free: 2 << 20}
				s.submitLarge(owner, s.keys[0])
				if restarts {
					s.runFor(100 * time.Millisecond)
					owner.stop(killed)
					s.runFor(time.Second)
					owner.start()
				}
				s.runFor(15 * time.Second)
				s.Zero(unapplied(), "the node keeps room for these, which it can't use")
				full.space = nil
			})
		})
	}
}

func TestOwnerLogsNoMoreOfABurstThanFits(t *testing.T) {
	shape := forLargeWrites()
	shape.shards = 30
	shape.limits[limit.FirstInProgress] = 1 << 16 // A busy node admits more at once than an idle one.
	tellOn(t, shape, func(s script) {
		const free = 3 << 20
		for shard := range uint32(shape.shards) {
			s.place(shard, 1, 2, 3)
		}
		s.runFor(15 * time.Second)
		s.rest()
		owner := s.machine(1)
		s.apply(owner)
		before := owner.process.core.Stats().LogBytes
		owner.space = &core.DiskSpace{Size: 1 << 30, Free: free}
		for i := range 60 {
			s.submitLarge(owner, s.keys[i%shape.shards])
		}
		s.runFor(time.Second / 10)
		s.Less(owner.process.core.Stats().LogBytes-before, uint64(free), "the owner logged more than was free")
		owner.space = nil
	})
}

func TestRefusalNamesTheDiskWhenAllAreFull(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, _, _ := s.cast()
		for _, m := range s.machines {
			m.space = &core.DiskSpace{Size: 1 << 30, Free: 1 << 20}
		}
		s.runFor(5 * time.Second)
		wr := s.stamped(owner)
		s.Contains(s.ask(owner, wr.copy(), wr).Reason, "disk is full")
		for _, m := range s.machines {
			m.space = nil
		}
	})
}

func TestCheckpointWaitsForRoomThatAnotherProgramHasTaken(t *testing.T) {
	tellOn(t, forLargeWrites(), func(s script) {
		owner, full, _ := s.cast()
		s.apply(owner)
		s.runFor(time.Second)
		for range 20 {
			s.submitLarge(owner, s.keys[0])
		}
		s.until("the follower has applied them", func() bool { return full.disk.store.Buffered() > 20*largeWrite })
		full.space = &core.DiskSpace{Size: 1 << 30, Free: 10 * largeWrite}
		s.runFor(time.Minute)
		s.Greater(full.disk.store.Buffered(), int64(20*largeWrite))
		full.space = &core.DiskSpace{Size: 1 << 30, Free: 8 << 20}
		s.until("it has stored them", func() bool { return full.disk.store.Buffered() < largeWrite })
	})
}

func TestNodeWhoseReserveIsRunningOutFreesItsLog(t *testing.T) {
	tellOn(t, forLargeWrites(), func(s script) {
		owner, full, _ := s.cast()
		for range 8 {
			s.submitLarge(owner, s.keys[0])
		}
		s.runFor(time.Minute)
		files := slices.DeleteFunc(full.disk.pathsUnder("/"), func(path string) bool { return !strings.HasSuffix(path, ".log") })
		s.NotEmpty(files)
		full.space = &core.DiskSpace{Size: 1 << 30, Free: 1 << 20}
		s.runFor(time.Minute)
		for _, file := range files {
			s.NotContains(full.disk.pathsUnder("/"), file)
		}
		full.space = nil
	})
}

func TestNodeThatCatchesUpKeepsWithinItsBuffers(t *testing.T) {
	shape := manyShards(30)
	shape.checkpointSize = 1 << 20
	tellOn(t, shape, func(s script) {
		s.rest()
		witness, _, laggard := s.cast()
		laggard.stop(killed)
		s.runFor(5 * time.Second)
		for range 10 {
			for _, key := range s.keys[:shape.shards] {
				s.submitLarge(witness, key)
			}
			s.runFor(time.Second / 2)
		}
		laggard.start()
		var most int64
		end := s.now + 3*time.Second
		s.until("three seconds have passed", func() bool {
			most = max(most, laggard.disk.store.Buffered())
			return s.now > end
		})
		s.LessOrEqual(most, 3*shape.checkpointSize, "the store buffered %d checkpoints", most/shape.checkpointSize)
	})
}
