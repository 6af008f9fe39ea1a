package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/desk"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/longlog"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/store"
)

// source picks a replica that may be copied out.
func source(id uint32) func(*core.Core) *shard.Replica {
	return func(c *core.Core) *shard.Replica { return c.Source(id) }
}

// withSnapshot pins the replica that pick returns, for as long as use runs.
func (t *transfer) withSnapshot(id uint32, pick func(*core.Core) *shard.Replica, use func(shard.Summary, state.Snapshot) error) error {
	return t.withExport(id, pick, t.node.store.Export, use)
}

func (t *transfer) withExport(id uint32, pick func(*core.Core) *shard.Replica, export func(uint32) state.Snapshot, use func(shard.Summary, state.Snapshot) error) error {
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
		return export(id)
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
	if err := t.awaitErasures(); err != nil {
		return err
	}
	if t.query(feed.Fresh) != "" {
		if err := t.passBarrier(id); err != nil {
			return err
		}
	}
	t.patience = timeout.Destination
	var last uint32
	pick := func(c *core.Core) *shard.Replica {
		replica := c.Source(id)
		if replica != nil {
			last = c.LongLog().LastChecksum(id)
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
		censor := once.NewCensor(&summary.Times, censorSize(t.node.config.Memory))
		pulse := func() error { return errors.Join(out.Pulse(), t.control.Flush()) }
		if _, err := store.Censored(snapshot, censor, pulse).WriteTo(out); err != nil {
			return err
		}
		return out.End()
	})
}

// awaitErasures keeps out of an image the records that were erased before its backup began. Only a checkpoint takes them out of the store's files.
func (t *transfer) awaitErasures() error {
	if t.query(feed.Began) == "" {
		return nil
	}
	ago, err := time.ParseDuration(t.query(feed.Began))
	if err != nil {
		return &admin.Error{Status: http.StatusBadRequest, Message: err.Error()}
	}
	// A node that makes no checkpoint, as on a full disk, must still give its images. So the wait ends, and for all of them at once.
	began := time.Now().Add(-ago)
	_, err = t.await(timeout.Stuck/2-ago, func(c *core.Core) bool { return c.SavedWithin(time.Since(began)) })
	return err
}

// censorSize is for each image that is being sent.
func censorSize(memory int64) int { return int(min(memory/64, 16<<20)) }

// dataFormat bounds the format of all that the node has. Every node knows that one is required before any uses it.
func (n *Node) dataFormat() cluster.Format { return n.catalog.Map().Formats.AtLeastBase().Required }

func (t *transfer) passBarrier(id uint32) error {
	if passed, err := t.passBarriers([]uint32{id}, timeout.Call); !passed[id] {
		return errors.Join(fmt.Errorf("this node does not serve shard %d", id), err)
	}
	return nil
}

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
	const maxCursorSize = 150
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
	// An earlier generation commits again, or a log is shorter than it was, if all disks were put back.
	wentBack, err := ask(t.ctx(), n, func(c *core.Core) map[uint32]bool {
		wentBack := map[uint32]bool{}
		for _, at := range cursors {
			if r := c.Source(at.Shard); r != nil && passed[at.Shard] && (r.Summary().Replica.Generation() != at.Generation || r.Log().Applied() < at.Next) {
				wentBack[at.Shard] = true
			}
		}
		return wentBack
	})
	if err != nil {
		return err
	}
	from := make([]longlog.Cursor, len(cursors))
	for i, c := range cursors {
		from[i] = longlog.Cursor{Shard: c.Shard, Generation: c.Generation, Next: c.Next, Follows: c.Follows}
	}
	found, err := n.ReadLog(t.ctx(), from, extractSize(n.config.Memory))
	if err != nil {
		return err
	}
	// This comes after the reading, so that it covers all that was read.
	steady, err := ask(t.ctx(), n, func(c *core.Core) (after []uint64) {
		for _, id := range shards {
			after = append(after, c.SteadyAfter(id))
		}
		return after
	})
	if err != nil {
		return err
	}
	out, layout, progress := t.stream(), n.catalog.Map(), make([]feed.Progress, len(cursors))
	var runs []byte
	for i, at := range cursors {
		switch status := found[i].Status; {
		case wentBack[at.Shard] || status == longlog.Gone || status == longlog.Rewound:
			progress[i].Gone = true
			recovered := max(layout.Generation(at.Shard), found[i].Generation) > at.Generation
			progress[i].WentBack = !recovered && (wentBack[at.Shard] || status == longlog.Rewound)
		case status == longlog.Elsewhere:
			progress[i].Gone = layout.Generation(at.Shard) > at.Generation
		default:
			runs, progress[i] = appendRun(runs, at, found[i], passed[at.Shard], len(layout.Nodes), steady[i])
		}
	}
	if err := errors.Join(out.JSON(feed.LogHead{Format: n.dataFormat(), Progress: progress}), out.Message(runs)); err != nil {
		return err
	}
	return out.End()
}

// extractSize bounds the entries in one answer. Each byte is held three times for a moment.
func extractSize(memory int64) int { return int(min(memory/64, 32<<20)) }

// appendRun encodes what was found from a cursor on, in a cluster of so many nodes. Passed says that its replica has passed a barrier.
func appendRun(runs []byte, at feed.Cursor, found longlog.Run, passed bool, nodes int, steadyAfter uint64) ([]byte, feed.Progress) {
	more := at.Next+uint64(len(found.Entries)) <= found.Last
	run, progress := feed.Run{Cursor: at}, feed.Progress{More: more, Current: passed && !more}
	for number, stored := range found.Entries {
		e := feed.Entry{Data: stored.Writes()}
		if len(e.Data) > 0 {
			times := entry.Read(e.Data).Times
			e.Time, progress.Leaps = times.Time, at.Pass(&times, nodes, steadyAfter, progress.Leaps)
			progress.Count, progress.Time, progress.Outran = number+1, e.Time, at.Outran
		}
		run.Entries = append(run.Entries, e)
	}
	if progress.Count == 0 {
		return runs, progress
	}
	// A run ends with an entry that has a time. A new leader's empty one is the same in any history, so no cursor follows it.
	run.Entries, progress.Last = run.Entries[:progress.Count], found.Entries[progress.Count-1].Checksum()
	return run.Append(runs), progress
}

// serveDesk answers a worker of a backup or a restore.
func (t *transfer) serveDesk(d *desk.Desk) error {
	const maxRequestSize = 4 << 20
	var req desk.Request
	if err := json.NewDecoder(io.LimitReader(t, maxRequestSize)).Decode(&req); err != nil {
		return err
	}
	answer, err := d.Serve(&req, time.Now())
	if err != nil {
		return &admin.Error{Status: http.StatusConflict, Message: err.Error()}
	}
	return json.NewEncoder(t).Encode(answer)
}
