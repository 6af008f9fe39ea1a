package core

import (
	"io"
	"math"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/storage/longlog"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// The shared log's files are renewed twice in the time that entries are kept, but no oftener than this.
const shortestRenewal = 3 * checkpointInterval

// aging is what makes old entries leave the disk, also that of an idle node.
type aging struct {
	// stopwatch is the node's, as of the last beat.
	stopwatch uint64
	trimmedAt time.Duration
	// renewedAt is the long log's clock when the latest renewal began, and renewedEnd was the shared log's end.
	renewedAt  time.Duration
	renewedEnd uint64
}

// LongLog returns the long log, which any goroutine may read.
func (c *Core) LongLog() *longlog.Log { return c.long }

// LivePeers returns the other nodes that have a voter of a shard, and that this node heeds.
func (c *Core) LivePeers(shard uint32) (peers []cluster.Node) {
	if replica := c.Source(shard); replica != nil {
		for _, m := range replica.Summary().Group.Members {
			if node, listed := c.layout.Node(m.ID.Node()); listed && m.Votes() && node.ID != c.config.Self && c.peers.Live(node.ID) {
				peers = append(peers, node)
			}
		}
	}
	return peers
}

func (c *Core) openLongLog() (err error) {
	var replicas []longlog.Replica
	for _, stored := range c.config.Checkpoint.Summaries {
		// Core.restore refuses any summary that is left out here.
		if summary, err := shard.DecodeSummary(stored.Data); err == nil && !summary.IsTombstone() && int(summary.Shard) < c.layout.Shards {
			replicas = append(replicas, inLongLog(&summary))
		}
	}
	c.long, err = longlog.Open(c.config.LongLog, c.layout.Shards, replicas)
	return err
}

func inLongLog(s *shard.Summary) longlog.Replica {
	return longlog.Replica{Shard: s.Shard, Generation: s.Replica.Generation(), Applied: longlog.Mark{Index: s.Applied.Index, Term: s.Applied.Term}}
}

// age runs the long log's clock by the stopwatch. That clock outlasts the process, and a renewal that a restart has cut short begins again.
func (c *Core) age() {
	passed := time.Duration(c.now.Stopwatch-c.aging.stopwatch) * time.Microsecond
	c.aging.stopwatch = c.now.Stopwatch
	now, period := c.long.Advance(passed, c.layout.KeepLog), max(c.layout.KeepLog/2, shortestRenewal)
	c.long.SetLag(time.Duration(max(int64(c.now.Moment)-int64(c.now.Stopwatch), 0)) * time.Microsecond)
	forRoom := c.standing.room.wantsRenewal(c.log.End()-c.aging.renewedEnd) && !c.log.Renewing()
	if last := max(c.aging.renewedAt, c.long.Renewed()); now/period > last/period || forRoom {
		c.aging.renewedAt, c.aging.renewedEnd = now, c.log.End()
		c.log.Renew()
	} else if !c.log.Renewing() {
		c.long.NoteRenewed(last)
	}
}

// tellDropped has owners tell of their commits, if the long log has dropped entries that followers may not yet have applied.
// Until they have, no replica can give those to a consumer, or say that they are lost.
func (c *Core) tellDropped() {
	if c.long.Outlasts(timeout.Longest) {
		return
	}
	for _, s := range c.slots {
		if s.replica != nil && s.replica.Owns() {
			s.touch()
			s.replica.TellCommit()
		}
	}
}

func (c *Core) trimDue() bool {
	return c.now.Mono-max(c.aging.trimmedAt, c.storeJobs.at) >= checkpointInterval
}

// trimLongLog is for a node that makes no checkpoints.
func (c *Core) trimLongLog() {
	c.storeJobs.running, c.aging.trimmedAt = true, c.now.Mono
	c.host.Go(c.long.Trim, func() { c.storeJobs.running = false })
}

// withLog is a snapshot that has been received, with the long log that came after it.
type withLog struct {
	state.Staged
	log *longlog.Staged
}

// Discard implements state.Staged.
func (w withLog) Discard() {
	w.Staged.Discard()
	w.log.Discard()
}

// ExportLog writes what StageLog reads. It waits for the disk, and may run on any goroutine.
func (c *Core) ExportLog(to io.Writer, summary shard.Summary) error {
	return c.long.Export(to, inLongLog(&summary).Whole(), math.MaxInt)
}

// StageLog reads the rest of a peer's snapshot, after the store has staged its part. It returns the
// whole for ReceiveSnapshot, or discards that part. It waits for the disk, and may run on any goroutine.
func (c *Core) StageLog(summary shard.Summary, data state.Staged, r io.Reader) (state.Staged, error) {
	log, err := c.long.Stage(r, inLongLog(&summary).Whole())
	if err != nil {
		data.Discard()
		return nil, err
	}
	return withLog{data, log}, nil
}

// parts returns what the store and the long log each have to swap.
func (r *replacement) parts() (state.Replacement, longlog.Replacement) {
	swap := state.Replacement{Summary: r.summary.Encode(), Data: r.data}
	logSwap := longlog.Replacement{Replica: inLongLog(&r.summary)}
	if both, ok := r.data.(withLog); ok {
		swap.Data, logSwap.Copy = both.Staged, both.log
	}
	return swap, logSwap
}
