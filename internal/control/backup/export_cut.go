package backup

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/store"
)

// CutConfig says what to export from a backup.
type CutConfig struct {
	From bucket.Bucket
	// Key is nil if the backup is not encrypted.
	Key *archive.Key
	// Cluster is needed only if the bucket has backups of several.
	Cluster string
	// At is a cluster time, or 0 for the latest cut.
	At     uint64
	Prefix string
	// Events adds the histories' events, and a first and a last line that tell an import that this is a whole cut.
	Events bool
	// Scratch is a directory with room for a few shards and some of the log, or "" for the system's.
	Scratch string
	Say     func(string)
}

// A cutExporter gives each shard to a store of its own, as only a store can read an image.
type cutExporter struct {
	exporter
	dir       string
	shards    *shardReader
	followUps *underWay
	// next is the next shard to begin, and done counts those that have ended.
	next, done atomic.Int64
	// lapsed has the keys of the records that were past their deadlines, and not yet erased.
	lapsed sync.Map
}

// ExportCut is Export for one cut of a backup, and needs no cluster. It also writes a line
// for each follow-up that was then listed as refused, and last for each that had yet to apply.
func ExportCut(ctx context.Context, config CutConfig, out io.Writer) error {
	series, err := seriesOf(ctx, config.From, config.Key, config.Cluster, config.Say)
	if err != nil {
		return err
	}
	plan, err := archive.Choose(ctx, series, config.At)
	if err != nil {
		return err
	}
	if format := plan.Manifest.Format; format < cluster.OldestFormat || format > cluster.NewestFormat {
		return fmt.Errorf("the backup has format %d, and this program reads only %d to %d", format, cluster.OldestFormat, cluster.NewestFormat)
	}
	e := &cutExporter{exporter: exporter{prefix: config.Prefix, events: config.Events, out: exportOutput{out: out}}, dir: config.Scratch}
	if e.followUps, err = newUnderWay(e.dir, len(plan.Images)); err != nil {
		return err
	}
	defer e.followUps.close()
	e.shards = newShardReader(plan, e.dir, func(int) {})
	defer e.shards.close()

	config.Say(fmt.Sprintf("exporting %v as of %s", plan.Series, archive.Describe(plan.Time)))
	defer showProgress(config.Say, func() string {
		return fmt.Sprintf("%d of %d shards, %d records", e.done.Load(), len(plan.Images), e.records.Load())
	})()
	if e.events {
		if err := e.out.writeLine(fmt.Appendf(nil, `{"cut":{"time":"%d"}}`, plan.Time)); err != nil {
			return err
		}
	}
	const mostStores = 8
	group, reading := errgroup.WithContext(ctx)
	for range min(runtime.GOMAXPROCS(0), mostStores) {
		group.Go(func() (err error) {
			for err == nil && int(e.next.Load()) < len(plan.Images) {
				err = e.fillStore(reading)
			}
			return err
		})
	}
	if err = group.Wait(); err == nil {
		err = e.followUps.each(e.writeQueued)
	}
	if err == nil && e.events {
		err = e.out.writeLine(fmt.Appendf(nil, `{"end":{"lines":"%d"}}`, e.records.Load()))
	}
	if err == nil {
		err = e.out.close()
	}
	if err != nil {
		return fmt.Errorf("the export is incomplete: %w", err)
	}
	return nil
}

// fillStore exports shards through one new store, until it is worth deleting.
func (e *cutExporter) fillStore(ctx context.Context) (err error) {
	const enough, memory = 256 << 20, 8 << 20
	// A file without a name can't be closed and opened again, so each keeps a descriptor.
	const enoughFiles = 64
	files := newNamelessFS(e.dir)
	defer files.close()
	data, _, err := store.Open(store.Config{
		FS: files, Dir: "/store", FilterMemory: memory, StageMemory: memory,
		Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {}, // Its methods then return the error.
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, data.Close()) }()
	plan := e.shards.plan
	for size := int64(0); size < enough && files.count() < enoughFiles; {
		next := e.next.Add(1) - 1
		if int(next) >= len(plan.Images) {
			return nil
		}
		for earlier := range plan.BandOf(uint32(next)) {
			e.shards.drop(earlier)
		}
		read := newMeter()
		if err := e.exportShard(ctx, data, plan.Images[next], read); err != nil {
			return fmt.Errorf("shard %d: %w", next, err)
		}
		size += read.bytes.Load()
		e.done.Add(1)
	}
	return nil
}

func (e *cutExporter) exportShard(ctx context.Context, data *store.Store, image *archive.Image, read *meter) error {
	summary, err := shard.DecodeSummary(image.Summary)
	if err != nil {
		return err
	}
	err = e.shards.withShard(ctx, image.Shard, func(write func(context.Context, io.Writer) error) error {
		return pipe(ctx,
			func(ctx context.Context, w io.Writer) error { return write(ctx, counted{w, read}) },
			func(r io.Reader) error { return install(data, &summary, feed.Reader{Reader: bufio.NewReader(r)}) })
	})
	if err != nil {
		return err
	}
	times := summary.Times
	if times.Unmetered { // Its deadlines were put off by the cluster, and a restore would owe them that too.
		times.Skipped += min(e.shards.plan.Manifest.Lag.Skip.Most(), times.Odometer())
	}
	snapshot, prefix, private := data.Export(image.Shard), []byte(e.prefix), newPrivateRecords()
	err = data.ScanEvents(snapshot, "", e.events, func(key, head []byte, events state.EventWalk) error {
		if entry.IsPrivate(key) {
			return private.add(key, head)
		}
		line, err := feed.RecordLine(key, head, prefix, times)
		if line != nil && e.events {
			line, err = withEvents(line, head, events)
		} else if e.events && record.Expired(head, times.Odometer()) {
			e.lapsed.Store(string(key), true)
		}
		if line != nil && err == nil {
			err = e.write(line)
		}
		return cmp.Or(err, ctx.Err())
	})
	if err := errors.Join(err, snapshot.Close()); err != nil {
		return err
	}
	for position := private.state.Cleared + 1; position <= private.state.Refused; position++ {
		head, err := data.Head(image.Shard, followup.RefusedKey(position, private.state.Spill).String())
		if err != nil {
			return err
		}
		refused, err := followup.ReadRefused(head)
		if err == nil && refused.Position == position {
			err = e.writeFollowUp("refused", refused)
		}
		if err != nil {
			return err
		}
	}
	return e.followUps.add(image.Shard, private)
}

func withEvents(line, head []byte, events state.EventWalk) (whole []byte, err error) {
	err = feed.AddEvents(line, head, events, func(fragment []byte) error {
		whole = append(whole, fragment...)
		return nil
	})
	return whole, err
}

// writeQueued tells an import which are the commits of parts. Those hold their records' locks, and so apply before any follow-up.
func (e *cutExporter) writeQueued(queued *api.QueuedFollowUp) error {
	if _, lapsed := e.lapsed.Load(queued.FollowUp.Key); queued.Lock == nil || !e.events {
		queued.Lock = nil
	} else if lapsed {
		return nil // The record would be erased as soon as this had applied.
	} else {
		queued.Lock.Reset() // Its numbers mean nothing outside the cluster.
	}
	queued.Then, queued.FirstThen = nil, 0
	return e.writeFollowUp("queued", queued)
}

// install does to a store what a restore does to a node's.
func install(data *store.Store, summary *shard.Summary, in feed.Reader) error {
	staged, err := data.Stage(summary.Shard, in)
	if err != nil {
		return err
	}
	if err := data.Extend(staged, summary.Taking(in.Message)); err != nil {
		staged.Discard()
		return err
	}
	return data.Replace([]state.Replacement{{Summary: summary.Encode(), Data: staged}})
}

// listedFollowUp is a queued one, or a refused one.
type listedFollowUp interface {
	proto.Message
	GetFollowUp() *api.FollowUp
}

func (e *cutExporter) writeFollowUp(kind string, listed listedFollowUp) error {
	// A gap that a recovery has left has no key, and may concern any.
	if f := listed.GetFollowUp(); f != nil && !strings.HasPrefix(f.Key, e.prefix) {
		return nil
	}
	text, err := protojson.Marshal(listed)
	if err != nil {
		return err
	}
	line, err := json.Marshal(map[string]json.RawMessage{kind: text})
	if err != nil {
		return err
	}
	return e.write(line)
}
