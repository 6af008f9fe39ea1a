// Package audit checks a trace against Waybill's promises. It was written from
// the promises, the public API and the schema, and imports nothing of the store.
//
// An audit makes four passes:
//
//  1. Each exchange alone: its form and its wait. It is then spilled by key.
//  2. Each key's ledger. Results say what a write found and what it left, so
//     the order of a field's writes can be read off and need not be searched
//     for. Porcupine searches all the same, on a sample of keys.
//  3. Each client's writes to each shard, for their order across keys.
//  4. Each write with parts, for one moment that fits all its records.
//
// Apart from sorting within a partition, the time is linear in the trace.
// Several hosts can share the work (panel.go).
package audit

import (
	"cmp"
	"context"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/verify/trace"
)

// Options tune an audit. The zero value is good.
type Options struct {
	// Workers is the number of cores to use: by default all, up to 8.
	Workers int
	// TempDir takes scratch files of about twice the trace's size.
	TempDir string
	// PartitionSize is how many bytes of trace files a worker checks at a time.
	PartitionSize int64
	// SampleSize is about how many exchanges Porcupine gets. It also gets
	// every key that the ledger could not check in full.
	SampleSize int64
	// Leap is the trace.Leap of the nodes' machine, from their first start to the trace's end.
	Leap time.Duration

	// Hosts, if set, lists the addresses of all the hosts that share the audit.
	// This is the one at index Host, and takes the others' calls on Listener.
	Hosts    []string
	Host     int
	Listener net.Listener
}

func (o *Options) fill() {
	o.Workers = cmp.Or(o.Workers, min(runtime.GOMAXPROCS(0), 8))
	o.PartitionSize = cmp.Or(o.PartitionSize, 16<<20)
	o.SampleSize = cmp.Or(o.SampleSize, 2_000_000)
}

// auditor is one worker.
type auditor struct {
	tally
	header trace.Header
	leap   micros
	// One key in sampleEvery goes to Porcupine.
	sampleEvery uint64

	timeline *Timeline
	byKey    *dealer
	byClient *spillWriter
	byWrite  *spillWriter
	scratch  []byte
}

// Run audits the trace in paths. An error means that the audit could not be
// made. Broken promises are in the report, which only the first of several hosts gets.
func Run(ctx context.Context, paths []string, options Options) (*Report, error) {
	options.fill()
	source, err := openSource(paths)
	if err != nil {
		return nil, err
	}
	partitions := options.Workers + int(source.size/options.PartitionSize)
	byKey, err := newSpill(options.TempDir, partitions)
	if err != nil {
		return nil, err
	}
	defer byKey.file.Close()
	byClient, err := newSpill(options.TempDir, partitions)
	if err != nil {
		return nil, err
	}
	defer byClient.file.Close()
	byWrite, err := newSpill(options.TempDir, partitions)
	if err != nil {
		return nil, err
	}
	defer byWrite.file.Close()

	panel, err := convene(ctx, options, source.header)
	if err != nil {
		return nil, err
	}
	defer panel.close()
	defer context.AfterFunc(ctx, panel.close)()

	team := make([]*auditor, options.Workers)
	for i := range team {
		team[i] = &auditor{header: source.header, leap: span(options.Leap), timeline: newTimeline(), byClient: byClient.writer()}
		team[i].byWrite = byWrite.writer()
	}
	all, err := panel.deal(ctx, source, team, byKey)
	if err != nil {
		return nil, err
	}
	faults := all.Faults
	for _, a := range team {
		a.faults, a.sampleEvery = spansOf(faults), uint64(1+all.Exchanges/options.SampleSize)
	}
	if err := eachGroup(ctx, team, byKey, (*auditor).checkKeys); err != nil {
		return nil, err
	}
	for _, a := range team {
		a.byClient.flush()
		a.byWrite.flush()
	}
	if err := eachGroup(ctx, team, byClient, (*auditor).checkShardOrder); err != nil {
		return nil, err
	}
	if err := eachGroup(ctx, team, byWrite, (*auditor).checkOneMoment); err != nil {
		return nil, err
	}
	first := team[0]
	for _, a := range team[1:] {
		first.merge(&a.tally)
		first.timeline.merge(a.timeline)
	}
	if err := panel.gather(first); err != nil || panel.self != 0 {
		return nil, err
	}
	first.checkWaits(first.timeline, faults)
	return newReport(&first.tally, first.timeline, faults), nil
}

// take is the first pass.
func (a *auditor) take(x *exchange, clockError time.Duration) {
	a.counts.Exchanges++
	a.checkForm(x)
	a.timeline.add(x)
	x.Sent, x.Received = x.Sent.Add(-clockError-maxStale(x)), x.Received.Add(clockError)
	a.scratch = trace.AppendExchange(a.scratch[:0], x)
	a.byKey.add(x.Request.Key(), a.scratch)
	a.dealFollowUps(x)
	a.dealParts(x)
}

// checkKeys checks the keys that share a hash, which is nearly always one.
func (a *auditor) checkKeys(records [][]byte) (err error) {
	all := make([]*exchange, len(records))
	for i, record := range records {
		if all[i], err = trace.ParseExchange(record); err != nil {
			return err
		}
	}
	slices.SortFunc(all, func(x, y *exchange) int {
		return cmp.Or(cmp.Compare(x.Request.Key(), y.Request.Key()), x.Received.Compare(y.Received))
	})
	for len(all) > 0 {
		key, end := all[0].Request.Key(), 1
		for end < len(all) && all[end].Request.Key() == key {
			end++
		}
		a.checkLedger(newLedger(key, all[:end]))
		all = all[end:]
	}
	return nil
}

func eachGroup(ctx context.Context, team []*auditor, s *spill, check func(*auditor, [][]byte) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var taken atomic.Int64
	for _, a := range team {
		group.Go(func() error {
			for ctx.Err() == nil {
				partition := int(taken.Add(1)) - 1
				if partition >= len(s.chunks) {
					return nil
				}
				if err := s.groups(partition, func(records [][]byte) error { return check(a, records) }); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}
