package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// source picks a replica that may be copied out.
func source(id uint32) func(*core.Core) *shard.Replica {
	return func(c *core.Core) *shard.Replica { return c.Source(id) }
}

// withSnapshot pins the replica that pick returns, for as long as use runs.
func (t *transfer) withSnapshot(id uint32, pick func(*core.Core) *shard.Replica, use func(shard.Summary, state.Snapshot) error) error {
	n := t.node
	leave, err := takePlace(t.ctx(), n.host.snapshots.copying)
	if err != nil {
		return errors.New("this node is busy with other backups or exports")
	}
	defer leave()
	var summary shard.Summary
	// To give up on the answer would leave the shard pinned.
	snapshot, err := ask(context.Background(), n, func(c *core.Core) state.Snapshot {
		replica := pick(c)
		if replica == nil {
			return nil
		}
		summary = *replica.Summary()
		return n.store.Export(id)
	})
	if snapshot == nil {
		return errors.Join(fmt.Errorf("this node has no usable replica of shard %d", id), err)
	}
	return errors.Join(use(summary, snapshot), snapshot.Close())
}

func (t *transfer) sendImage() error {
	id, err := t.shard()
	if err != nil {
		return err
	}
	t.patience = timeout.Destination
	var last uint32
	pick := func(c *core.Core) *shard.Replica {
		replica := c.Source(id)
		if replica != nil {
			last = replica.Log().Checksum(replica.Summary().Applied.Index)
		}
		return replica
	}
	return t.withSnapshot(id, pick, func(summary shard.Summary, snapshot state.Snapshot) error {
		out := t.stream()
		err := out.JSON(feed.ImageHead{
			Format: t.node.dataFormat(), Generation: summary.Replica.Generation(), Index: summary.Applied.Index,
			Time: summary.Times.Time, Last: last, Summary: summary.Encode().Data,
		})
		if err != nil {
			return err
		}
		if _, err := snapshot.WriteTo(out); err != nil {
			return err
		}
		return out.End()
	})
}

// dataFormat bounds the format of all that the node has. Every node knows that one is required before any uses it.
func (n *Node) dataFormat() cluster.Format { return n.catalog.Map().Formats.AtLeastBase().Required }

// passBarriers has the shards that are owned here log the time, and returns those that soon have.
func (t *transfer) passBarriers(shards []uint32, limit time.Duration) (map[uint32]bool, error) {
	passed := map[uint32]bool{}
	var raised map[uint32]shard.Barrier
	_, err := t.await(limit, func(c *core.Core) bool {
		if raised == nil {
			raised = map[uint32]shard.Barrier{}
			for _, id := range shards {
				if barrier, ok := c.RaiseBarrier(id); ok {
					raised[id] = barrier
				}
			}
		}
		for id, barrier := range raised {
			if replica := c.Source(id); replica != nil && replica.Passed(barrier) {
				passed[id] = true
				delete(raised, id)
			}
		}
		return len(raised) == 0
	})
	if err != nil {
		return nil, err // The question may still be running.
	}
	return passed, nil
}

func (t *transfer) readCursors() (cursors []feed.Cursor, shards []uint32, err error) {
	const maxCursorSize = 100
	count := t.node.catalog.Map().Shards
	if err := json.NewDecoder(io.LimitReader(t, int64(count+1)*maxCursorSize)).Decode(&cursors); err != nil {
		return nil, nil, err
	}
	for _, c := range cursors {
		if int(c.Shard) >= count {
			return nil, nil, fmt.Errorf("there is no shard %d", c.Shard)
		}
		shards = append(shards, c.Shard)
	}
	if len(slices.Compact(slices.Sorted(slices.Values(shards)))) < len(shards) {
		return nil, nil, errors.New("a shard is named twice")
	}
	return cursors, shards, nil
}

func (t *transfer) sendLog() error {
	n := t.node
	cursors, shards, err := t.readCursors()
	if err != nil {
		return err
	}
	leave, err := takePlace(t.ctx(), n.host.snapshots.extracting)
	if err != nil {
		return errors.New("this node is busy with other backups")
	}
	defer leave()
	passed, err := t.passBarriers(shards, timeout.Barrier)
	if err != nil {
		return err
	}
	progress, extracts := make([]feed.Progress, len(cursors)), make([]*raftlog.Extract, len(cursors))
	_, err = ask(t.ctx(), n, func(c *core.Core) bool {
		room := extractSize(n.config.Memory)
		for i, at := range cursors {
			if extracts[i], progress[i] = planRun(c, at, passed[at.Shard], room); extracts[i] != nil {
				room -= extracts[i].Size
			}
		}
		return true
	})
	if err != nil {
		return err
	}
	out := t.stream()
	raftlog.ReadExtracts(n.core.Log(), slices.DeleteFunc(slices.Clone(extracts), func(e *raftlog.Extract) bool { return e == nil }))
	runs := encodeRuns(cursors, extracts, progress)
	if err := errors.Join(out.JSON(feed.LogHead{Format: n.dataFormat(), Progress: progress}), out.Message(runs)); err != nil {
		return err
	}
	return out.End()
}

// planRun returns no extract if this node has nothing for the cursor. Passed says that its replica has passed a barrier.
func planRun(c *core.Core, at feed.Cursor, passed bool, room int) (*raftlog.Extract, feed.Progress) {
	replica := c.Source(at.Shard)
	if replica == nil || replica.Summary().Replica.Generation() != at.Generation {
		// An earlier generation commits again if all disks were put back to before a recovery.
		return nil, feed.Progress{Gone: passed || c.Map().Generation(at.Shard) > at.Generation}
	}
	log := replica.Log()
	before := log.Checksum(at.Next - 1)
	wentBack := passed && log.Applied() < at.Next || before != 0 && at.Follows != 0 && before != at.Follows
	extract := c.Extract(at.Shard, at.Next, room)
	if extract == nil || wentBack {
		return nil, feed.Progress{Gone: true}
	}
	last := at.Next + uint64(extract.Len()) - 1
	// A busy owner nearly always has entries that are applied and not yet on its own disk. Those are for the next pass.
	more := last < replica.Readable()
	return extract, feed.Progress{More: more, Current: passed && !more}
}

// extractSize bounds the entries in one answer. Each byte is held three times for a moment.
func extractSize(memory int64) int { return int(min(memory/64, 32<<20)) }

// encodeRuns also completes progress with what was read.
func encodeRuns(cursors []feed.Cursor, extracts []*raftlog.Extract, progress []feed.Progress) (runs []byte) {
	var run feed.Run
	for i, extract := range extracts {
		if extract == nil || extract.Len() == 0 {
			continue
		}
		if extract.Failed {
			progress[i] = feed.Progress{Gone: true}
			continue
		}
		run.Cursor, run.Entries = cursors[i], run.Entries[:0]
		for number, data := range extract.Data {
			e := feed.Entry{Data: data}
			if len(data) > 0 {
				e.Time = entry.Read(data).Times.Time
				progress[i].Count, progress[i].Time, progress[i].Last = number+1, e.Time, extract.Checksum(number)
			}
			run.Entries = append(run.Entries, e)
		}
		// A run ends with an entry that has a time. A new leader's empty one is the same in any history, so no cursor follows it.
		if run.Entries = run.Entries[:progress[i].Count]; len(run.Entries) > 0 {
			runs = run.Append(runs)
		}
	}
	return runs
}
