package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/storage/longlog"
)

const (
	// logPoll is how often a reader that waits looks for new entries.
	logPoll = 10 * time.Millisecond
	// By default the long log may take a fifth of the disk.
	longLogShare = 5
)

func (n *Node) longLogConfig() (longlog.Config, error) {
	warnings := rate.Sometimes{Interval: time.Minute}
	config := longlog.Config{
		FS:            n.disk,
		Dir:           n.directory.LongLog(),
		Usage:         func() (vfs.DiskUsage, error) { return vfs.Default.GetDiskUsage(n.config.Dir) },
		HasOtherNames: hasOtherNames,
		Mono:          n.mono,
		Compress:      n.diskIsShort,
		OnDamage: func(path string, err error) {
			warnings.Do(func() {
				n.config.Logger.Warn("part of the long log can't be read, and must come from other replicas", "file", path, "error", err)
			})
		},
	}
	if n.config.RetainedLog != nil {
		config.MaxBytes = *n.config.RetainedLog
		return config, nil
	}
	disk, err := config.Usage()
	config.MaxBytes = disk.TotalBytes / longLogShare
	return config, err
}

// shrinkLongLog comes before a start writes to the catalog or the store.
func (n *Node) shrinkLongLog() {
	config, err := n.longLogConfig()
	if err == nil {
		err = longlog.GiveWay(config)
	}
	if err != nil {
		n.config.Logger.Warn("the long log could not make room on the disk", "error", err)
	}
}

// ReadLog returns a run of committed entries for each cursor. It serves them in order, a little at a time, until it has
// about maxSize bytes, and so may leave the last runs empty. A reader that is behind should let its cursors take turns at being first.
func (n *Node) ReadLog(ctx context.Context, cursors []longlog.Cursor, maxSize int) ([]longlog.Run, error) {
	if err := n.checkCursors(cursors); err != nil {
		return nil, err
	}
	// A replica that is founded after the question may be a rehearsal's, so only the generation that it met may be read.
	generations, err := ask(ctx, n, func(c *core.Core) map[uint32]uint64 {
		generations := make(map[uint32]uint64, len(cursors))
		for _, at := range cursors {
			if replica := c.Source(at.Shard); replica != nil {
				generations[at.Shard] = replica.Summary().Replica.Generation()
			}
		}
		return generations
	})
	if err != nil {
		return nil, err
	}
	runs := n.core.LongLog().Read(cursors, maxSize)
	for i, at := range cursors {
		if generation, usable := generations[at.Shard]; !usable || runs[i].Generation != generation {
			runs[i] = longlog.Run{Status: longlog.Elsewhere}
		}
	}
	return runs, nil
}

// AwaitLog returns once ReadLog may have news for some cursor, or with the context's error.
func (n *Node) AwaitLog(ctx context.Context, cursors []longlog.Cursor) error {
	hasNews := func(at longlog.Cursor) bool {
		generation, last := n.core.LongLog().Last(at.Shard)
		return last >= at.Next || last == 0 || generation != at.Generation
	}
	err := n.checkCursors(cursors)
	for err == nil && !slices.ContainsFunc(cursors, hasNews) {
		err = sleep.For(ctx, logPoll)
	}
	return err
}

func (n *Node) checkCursors(cursors []longlog.Cursor) error {
	if !n.running.Load() {
		return errNoCluster
	}
	shards := n.catalog.Map().Shards
	for _, at := range cursors {
		if int(at.Shard) >= shards {
			return fmt.Errorf("there is no shard %d", at.Shard)
		}
	}
	return nil
}

func (n *Node) reportLongLog(report *cluster.Report) {
	stats := n.core.LongLog().Stats()
	report.LongLog = cluster.LongLog{Bytes: stats.Bytes, Reach: uint64(stats.Age.Seconds())}
	report.Space = n.space.read(n.directory.Store(), n.directory.Log(), stats.Bytes)
}

func (n *Node) collectLongLog(m metricSink, of *core.Stats) {
	stats := n.core.LongLog().Stats()
	m.gauge("long_log_bytes", "Disk space of the long log.", stats.Bytes)
	m.gauge("long_log_age_seconds", "How far back the long log reaches.", uint64(stats.Age.Seconds()))
	m.counter("long_log_read_bytes", "Bytes read from its files, for followers, copies, backups and changes.", stats.BytesRead)
	m.counter("long_log_damaged_reads", "Reads of its files that failed.", stats.Damaged)
	m.counter("long_log_replayed_bytes", "Bytes of entries taken from it for followers that were behind.", of.ReplayedBytes)
}
