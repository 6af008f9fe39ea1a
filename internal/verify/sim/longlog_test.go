package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/core"
)

// These are the stories of journal/long-log.md. Each ends with checkLongLog.

// withLongLog is a cluster whose shared logs soon forget.
func withLongLog(nodes int) shape {
	shape := calmShape(nodes)
	shape.segmentSize, shape.checkpointSize, shape.retainedLog = 1024, 1024, 64<<20
	return shape
}

func (s script) applyMany(count int) {
	for range count {
		s.apply(s.owner(0))
		s.runFor(20 * time.Millisecond)
	}
}

func (s script) repairs() (sum core.Stats) {
	for _, m := range s.machines {
		stats := m.process.core.Stats()
		sum.SnapshotsSent, sum.ReplayedBytes = sum.SnapshotsSent+stats.SnapshotsSent, sum.ReplayedBytes+stats.ReplayedBytes
	}
	return sum
}

func (s script) loggedSince(index uint64) (size uint64) {
	for _, e := range s.ledgers[0].entries {
		if e.index > index {
			size += uint64(len(e.data))
		}
	}
	return size
}

// The others have restarted meanwhile, and its own log ends in entries that never committed.
func TestFormerOwnerIsSentOnlyWhatItMissed(t *testing.T) {
	tellOn(t, withLongLog(3), func(s script) {
		owner, first, second := s.cast()
		s.applyMany(20)
		left := s.ledgers[0].last.index
		s.isolate(owner, time.Second)
		for range 30 {
			s.submitWrite(owner, s.stamped(owner))
			s.runFor(5 * time.Millisecond)
		}
		s.Greater(owner.process.core.Replica(0).Log().Last().Index, left+10)
		owner.stop(killed)
		s.runFor(3 * time.Second)
		for _, m := range []*machine{first, second} {
			s.applyMany(50)
			m.restart(killed, 0)
			s.runFor(5 * time.Second)
		}
		owner.start()
		s.rest()
		if sent, missed := s.repairs(), s.loggedSince(left); sent.SnapshotsSent > 0 || sent.ReplayedBytes > missed*3/2 {
			s.violate(Liveness, "it missed %d bytes, and was sent %d and %d snapshots", missed, sent.ReplayedBytes, sent.SnapshotsSent)
		}
		s.Positive(s.repairs().ReplayedBytes)
	})
}

func TestReplayKeepsToTheCopyRateUntilAMajorityNeedsIt(t *testing.T) {
	shape := withLongLog(3)
	shape.limits[limit.MessageBytes] = 500
	tellOn(t, shape, func(s script) {
		const rate = 500
		owner, first, second := s.cast()
		s.edit(func(layout *cluster.Map) { layout.CopyRate = rate })
		first.stop(killed)
		s.applyMany(300)
		first.start()
		s.runFor(10 * time.Second)
		s.InDelta(10*rate, s.repairs().ReplayedBytes, 4*rate)
		second.restart(killed, 10*time.Second)
		s.runFor(4 * time.Second)
		s.apply(owner)
	})
}

func TestLongLogOutlastsAllItsDisks(t *testing.T) {
	tellOn(t, withLongLog(6), func(s script) {
		s.applyMany(30)
		others := s.others()
		s.place(0, others[0].id, others[1].id, others[2].id)
		s.rest()
		for _, m := range others {
			s.applyMany(10)
			s.wipe(m)
			m.start()
			s.runFor(3 * time.Second)
			s.rest()
		}
		s.cutPower()
		s.startAll()
	})
}

func TestDamagedLongLogCostsASnapshotAndIsMended(t *testing.T) {
	shape := withLongLog(3)
	shape.retainedLog = roomyLog - 1
	tellOn(t, shape, func(s script) {
		owner, first, _ := s.cast()
		first.stop(killed)
		s.applyMany(100)
		process := owner.process
		owner.spoilLongLog(s.dice, process.directory.LongLog()+"/0-4.vol")
		first.start()
		s.rest()
		s.runFor(time.Second)
		s.Same(process, owner.process)
		s.EqualValues(1, s.repairs().SnapshotsSent)
		s.mendLongLog(first)
		s.mendLongLog(owner)
		s.Positive(s.reached[LongLogMended])
		s.shape.retainedLog = roomyLog // No gap is excused any more.
	})
}

// Here the store is in memory, so the files have only the two logs.
func TestIdleNodesForgetOldEntries(t *testing.T) {
	shape := manyShards(1)
	shape.onlyThisFormat = true // holdersOf cannot read the compact coding.
	shape.keepOutcomes = shape.window
	tellOn(t, shape, func(s script) {
		s.edit(func(layout *cluster.Map) { layout.KeepLog = 150 * time.Second })
		// It lies far into its file, and is not due at a renewal of the files.
		s.applyMany(300)
		s.runFor(30 * time.Second)
		data := s.apply(s.owner(0)).recorded.entry.data
		s.runFor(s.layout().KeepLog - time.Second)
		s.GreaterOrEqual(len(s.holdersOf(data)), len(s.machines))
		s.runFor(25 * time.Second)
		if left := s.holdersOf(data); len(left) > 0 {
			s.violate(WholeLog, "an old entry is still in %v", left)
		}
	})
}

// holdersOf returns the files that have an entry.
func (s script) holdersOf(data []byte) (paths []string) {
	for _, m := range s.machines {
		// A sector's checksum may lie within one half.
		paths = append(paths, slices.DeleteFunc(m.disk.pathsUnder("/"), func(path string) bool {
			content := m.disk.content(path)
			return !bytes.Contains(content, data[:len(data)/2]) && !bytes.Contains(content, data[len(data)/2:])
		})...)
	}
	return paths
}

func TestNodeThatKeepsRestartingForgetsOldEntries(t *testing.T) {
	shape := manyShards(1)
	shape.keepOutcomes = shape.window
	tellOn(t, shape, func(s script) {
		s.edit(func(layout *cluster.Map) { layout.KeepLog = time.Minute })
		owner, restless, _ := s.cast()
		s.applyMany(300)
		data := s.apply(owner).recorded.entry.data
		for range 12 {
			s.runFor(15 * time.Second)
			restless.stop(killed)
			restless.start()
		}
		s.Empty(s.holdersOf(data))
	})
}
