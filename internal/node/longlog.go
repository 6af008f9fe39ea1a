package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/storage/longlog"
)

// logPoll is how often a reader that waits looks for new entries.
const logPoll = 10 * time.Millisecond

// ReadLog returns a run of committed entries for each cursor. It serves them in order until it has about
// maxSize bytes, and leaves the other runs empty. So a reader that is behind should let its cursors take turns at being first.
func (n *Node) ReadLog(ctx context.Context, cursors []longlog.Cursor, maxSize int) ([]longlog.Run, error) {
	if !n.running.Load() {
		return nil, errNoCluster
	}
	for _, at := range cursors {
		if int(at.Shard) >= n.catalog.Map().Shards {
			return nil, fmt.Errorf("there is no shard %d", at.Shard)
		}
	}
	runs, extracts := make([]longlog.Run, len(cursors)), make([]*raftlog.Extract, len(cursors))
	_, err := ask(ctx, n, func(c *core.Core) bool {
		for i, at := range cursors {
			run, replica := &runs[i], c.Source(at.Shard)
			if replica == nil || replica.Summary().Replica.Generation() < at.Generation {
				run.Status = longlog.Elsewhere
				continue
			}
			run.Generation, run.Last = replica.Summary().Replica.Generation(), replica.Readable()
			before := replica.Log().Checksum(at.Next - 1)
			if run.Generation > at.Generation || before != 0 && at.Follows != 0 && before != at.Follows {
				run.Status = longlog.Rewound
			} else if extracts[i] = c.Extract(at.Shard, at.Next, maxSize); extracts[i] == nil {
				run.Status = longlog.Gone
				run.First, _ = replica.Log().FirstIndex()
			} else {
				maxSize -= extracts[i].Size
			}
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	raftlog.ReadExtracts(n.core.Log(), slices.DeleteFunc(slices.Clone(extracts), func(e *raftlog.Extract) bool { return e == nil }))
	for i, extract := range extracts {
		if extract != nil && extract.Failed {
			runs[i].Status, runs[i].First = longlog.Gone, cursors[i].Next+uint64(extract.Len())
		} else if extract != nil {
			for number, data := range extract.Data {
				runs[i].Entries = append(runs[i].Entries, longlog.Entry{Index: cursors[i].Next + uint64(number), Stored: append([]byte{0}, data...)})
			}
		}
	}
	return runs, nil
}

// AwaitLog returns once ReadLog may have news for some cursor, or with the context's error.
func (n *Node) AwaitLog(ctx context.Context, cursors []longlog.Cursor) error {
	for {
		runs, err := n.ReadLog(ctx, cursors, 0)
		for i, run := range runs {
			if run.Status != longlog.Found || run.Last >= cursors[i].Next {
				return nil
			}
		}
		if err == nil {
			err = sleep.For(ctx, logPoll)
		}
		if err != nil {
			return err
		}
	}
}
