package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/base/escape"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
)

type exporter struct {
	cluster *remote
	prefix  string
	events  bool

	mu      sync.Mutex
	out     exportOutput
	records atomic.Int64
}

// Export writes a line of JSON for each record whose key has a prefix, in no order. Each has every
// write that was acknowledged before the call. Shards are read one by one, so the whole is not of one moment.
func Export(ctx context.Context, client *admin.Client, prefix string, events bool, out io.Writer, say func(string)) error {
	cluster, err := connect(ctx, client)
	if err != nil {
		return err
	}
	defer cluster.close()
	e := &exporter{cluster: cluster, prefix: prefix, events: events, out: exportOutput{out: out}}
	shards := cluster.view().Settings.Shards
	var done atomic.Int64
	defer showProgress(say, func() string {
		return fmt.Sprintf("%d of %d shards, %d records", done.Load(), shards, e.records.Load())
	})()

	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(perNode)
	for shard := range uint32(shards) {
		group.Go(func() error {
			var last []byte
			if err := cluster.persist(ctx, func() error { return e.resume(ctx, shard, &last) }); err != nil {
				return fmt.Errorf("the export is incomplete: shard %d: %w", shard, err)
			}
			done.Add(1)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return e.out.close()
}

// resume writes a shard's records that come after the last line written.
func (e *exporter) resume(ctx context.Context, shard uint32, last *[]byte) error {
	var after struct{ Key string }
	if *last != nil {
		if err := json.Unmarshal(*last, &after); err != nil {
			return final{err}
		}
	}
	query := shardQuery(shard)
	query.Set("prefix", e.prefix)
	query.Set("after", after.Key)
	req := request{node: e.cluster.view().Shards[shard].Owner, method: "GET", path: feed.RecordsPath, query: query, patience: timeout.Stuck}
	if e.events {
		req.path = feed.EventsPath
	}
	return e.cluster.stream(ctx, req, func(response io.Reader) error {
		for in := feed.NewReader(response); ; {
			switch line, err := e.readLine(in); {
			case errors.Is(err, io.EOF):
				return nil
			case err != nil:
				return err
			case len(line) > 0:
				if err := e.write(line); err != nil {
					return final{err}
				}
				*last = line
			}
		}
	})
}

// readLine joins the fragments of a line with events.
func (e *exporter) readLine(in feed.Reader) ([]byte, error) {
	line, err := in.Message()
	for e.events && err == nil && len(line) > 0 && line[len(line)-1] != '\n' {
		var more []byte
		more, err = in.Message()
		line = append(line, more...)
	}
	return line, err
}

func (e *exporter) write(line []byte) error {
	e.records.Add(1)
	line = escape.JSON(bytes.TrimSuffix(line, []byte("\n")))
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.out.writeLine(line)
}
