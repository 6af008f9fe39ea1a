package core

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// checkpointInterval is the longest that applied entries wait for a checkpoint.
// A node that starts reads the log of up to two intervals, and applies one again.
const checkpointInterval = 10 * time.Second

// replayedCheckpoints is how many checkpoints' worth of log a start usually reads, at most.
const replayedCheckpoints = 2

// storeJobs runs checkpoints and replacements, one at a time. So a checkpoint
// never meets a replica that is half replaced.
type storeJobs struct {
	running bool
	queued  []replacement

	// replayFrom is where recovery starts: at the checkpoint before the last. A
	// restarted node can then still bring a follower that was only a moment behind
	// up to date from its log, where it would otherwise send snapshots of everything.
	replayFrom uint64

	// These describe the last checkpoint.
	restatedAt     uint64
	at             time.Duration
	entriesApplied uint64
	restatedSize   uint64

	// savedAt is when the last checkpoint that has ended began. SavedWithin wants one that begins at wantedAt or later.
	savedAt, wantedAt time.Duration
	// At sweptAt, the owners had blanked the follow-ups that were acknowledged before sweptFor.
	sweptFor, sweptAt time.Duration
}

// sweepWait is longer than an owner that can sweep at all leaves an acknowledged follow-up in its slot.
const sweepWait = 7 * time.Second

// SavedWithin reports whether the store's files have all that was applied a span ago, and no follow-up that had been delivered by then.
// If not, a sweep or a checkpoint begins soon.
func (c *Core) SavedWithin(span time.Duration) bool {
	jobs, since := &c.storeJobs, max(c.now.Mono-span, 1)
	// The spans of one backup's requests differ by their ways, and they all share one sweep and one checkpoint.
	if since > jobs.sweptFor {
		swept := true
		for _, s := range c.slots {
			swept = (s.replica == nil || s.replica.SweptSince(since)) && swept
		}
		if !swept && span < sweepWait {
			return false
		}
		jobs.sweptFor, jobs.sweptAt = min(since+timeout.Tick, c.now.Mono), c.now.Mono
	}
	since = jobs.sweptAt
	if jobs.savedAt >= since || !jobs.running && c.config.Store.Buffered() == 0 {
		return true
	}
	jobs.wantedAt = max(jobs.wantedAt, since)
	return false
}

func (c *Core) startStoreJob() {
	if c.layout.Formats.Uses(cluster.Format9) {
		c.long.UseCompactCoding()
		c.log.PadBatches()
	}
	if c.round.beat {
		c.age()
	}
	switch jobs := &c.storeJobs; {
	case jobs.running:
	case c.round.beat && c.checkpointDue():
		c.checkpoint()
	case len(jobs.queued) > 0:
		c.replace()
	case c.round.beat && c.trimDue():
		c.trimLongLog()
	}
}

func (c *Core) checkpointDue() bool {
	jobs, size := &c.storeJobs, c.config.CheckpointSize
	buffered, logged := c.config.Store.Buffered(), int64(c.log.End()-jobs.restatedAt-jobs.restatedSize)
	if !c.standing.room.holdsCheckpoint(buffered) {
		return false
	}
	if max(buffered, logged) >= size || jobs.at < jobs.wantedAt || c.standing.room.wantsCheckpoint(buffered, logged) {
		return true
	}
	return c.now.Mono-jobs.at >= checkpointInterval && (c.entriesApplied() != jobs.entriesApplied || c.log.Renewing())
}

func (c *Core) entriesApplied() (sum uint64) {
	for _, l := range c.lanes {
		sum += l.shards.Stats.EntriesApplied
	}
	return sum
}

// checkpoint makes applied state durable in the store, so that recovery can
// start from here. All that is not applied is logged again, so even a shard
// that has been stuck for days pins no old part of the log.
func (c *Core) checkpoint() {
	jobs := &c.storeJobs
	jobs.replayFrom, jobs.restatedAt = c.nextReplayFrom(), c.log.End()
	checkpoint := state.Checkpoint{ReplayFrom: jobs.replayFrom, Formats: c.layout.Formats}
	c.batch.Note(c.peers.AppendMarks(nil, true))
	c.noteTime()
	c.batch.Flush(c.log)
	summaries := make([][]state.Summary, len(c.lanes))
	c.host.Parallel(len(c.lanes), func(i int) { summaries[i] = c.lanes[i].restate() })
	checkpoint.Summaries = slices.Concat(summaries...)
	c.standing.room.flushing = c.config.Store.Buffered()
	checkpoint.Room = c.bufferRoom()
	if c.layout.Formats.Uses(cluster.Format9) {
		checkpoint.Borrow = c.long.Borrow
	}
	checkpoint.Beside = c.long.BeginCheckpoint()
	finish := c.config.Store.BeginCheckpoint(checkpoint)

	jobs.running, jobs.at, jobs.entriesApplied = true, c.now.Mono, c.entriesApplied()
	jobs.restatedSize = c.log.End() - jobs.restatedAt
	c.afterSync(func() {
		c.host.Go(finish, func() {
			jobs.savedAt = jobs.at
			c.standing.room.checkpointEnded()
			c.tellDropped()
			c.truncateLog()
		})
	})
}

// bufferRoom returns what the store may buffer before the node admits no calls, as a late checkpoint still holds its own buffer.
func (c *Core) bufferRoom() int64 {
	size := c.config.CheckpointSize
	return max((maxCheckpointsBehind+1)*size-c.standing.room.flushing, size)
}

// nextReplayFrom returns where recovery is to start, once a checkpoint that begins now has ended.
// A node's first checkpoint knows of no earlier one than that which it recovered from. If it
// always kept that, a node that crashes before its second would have more to replay each time, and would end no renewal.
func (c *Core) nextReplayFrom() uint64 {
	jobs, end := &c.storeJobs, c.log.End()
	if first := jobs.at == 0; first && (end-jobs.restatedAt > replayedCheckpoints*uint64(c.config.CheckpointSize) || c.log.Renewing()) {
		return end
	}
	return jobs.restatedAt
}

func (l *lane) restate() (summaries []state.Summary) {
	l.shards.Owners.CheckpointBegins()
	raft := &l.shards.Raft
	raft.Batch.NewDictionary()
	summaries = make([]state.Summary, 0, len(l.slots))
	for slots := range slices.Chunk(l.slots, prefetchBatch) {
		prefetchRestates(slots)
		for _, s := range slots {
			if s.replica != nil {
				raft.Batch.Restate(s.replica.Log())
				summaries = append(summaries, s.replica.Summary().Encode())
			}
		}
	}
	raft.Flush(l.core.log)
	return summaries
}

// truncateLog drops the part of the log that neither recovery nor a repair needs. The long log has its entries.
func (c *Core) truncateLog() {
	first := c.storeJobs.replayFrom
	start, kept := first, c.keptForRepairs(first)
	for _, s := range c.slots {
		from, repairing := kept[s.shard]
		if !repairing {
			from = first
		}
		start, s.trimTo = min(start, from), from
	}
	for _, l := range c.lanes {
		l.shards.LogStart = max(l.shards.LogStart, start)
	}
	c.host.Go(func() error { return c.log.DropBefore(start) }, func() { c.storeJobs.running = false })
}
