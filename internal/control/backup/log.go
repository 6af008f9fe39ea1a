package backup

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
)

// A pass asks once for what each shard has logged. It moves no cursor until all that it got is saved.
type pass struct {
	*taker
	patience time.Duration
	stamp    uint64
	// probes is set if it only finds out whether the nodes could go on from its cursors.
	probes bool

	mu sync.Mutex
	// got has the best answer for each shard, and trips has when that was asked for and given.
	got   map[uint32]feed.Progress
	trips map[uint32]trip
	// strayed has the shards whose log has gone past their renewed image by another way.
	strayed []uint32
	// runs is not yet in objects.
	runs    *archive.Runs
	objects []string
	sizes   map[uint32]int
	format  cluster.Format
	// trouble is a node's, and failure the destination's.
	trouble, failure error
}

func (t *taker) newPass(patience time.Duration) *pass {
	return &pass{taker: t, patience: patience, got: map[uint32]feed.Progress{}, trips: map[uint32]trip{}, runs: new(archive.Runs), sizes: map[uint32]int{}}
}

// followLogs makes a pass, and reports whether the nodes have more.
func (t *taker) followLogs(ctx context.Context, patience time.Duration) (more bool, err error) {
	p := t.newPass(patience)
	var cursors []feed.Cursor
	t.mu.Lock()
	p.stamp = t.stamp
	for _, s := range t.shards {
		if s.following {
			cursors = append(cursors, s.cursor)
		}
	}
	t.mu.Unlock()

	p.askReplicas(ctx, cursors)
	if p.save(ctx, p.runs); p.failure != nil {
		return false, destination(p.failure)
	}
	if err := p.keepUndone(ctx); err != nil {
		return false, destination(err)
	}
	more, late := p.advance(cursors)
	if len(late) > 0 && p.trouble == nil {
		p.trouble = fmt.Errorf("%d shards have no owner that commits, such as shard %d", len(late), late[0])
	}
	return more, p.trouble
}

// add puts a shard's one run among those that are to be saved.
func (p *pass) add(run *feed.Run) error {
	p.sizes[run.Shard] = p.runs.Add(run, len(p.shards))
	return nil
}

// strays returns the shards whose runs show that a renewed image is of a history that has since been undone.
func (t *taker) strays(runs []byte) (shards []uint32, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	err = feed.EachRun(runs, func(run *feed.Run) error {
		if int(run.Shard) >= len(t.shards) {
			return fmt.Errorf("there is no shard %d", run.Shard)
		}
		if image := t.shards[run.Shard].renewal; image != nil && run.Contradicts(image.Index, image.Time) {
			shards = append(shards, run.Shard)
		}
		return nil
	})
	return shards, err
}

func (p *pass) save(ctx context.Context, runs *archive.Runs) {
	if runs.Size == 0 {
		return
	}
	name, err := p.series.PutRuns(ctx, p.stamp, runs)
	p.mu.Lock()
	defer p.mu.Unlock()
	if err != nil {
		p.failure = err
	}
	p.objects = append(p.objects, name)
}

// advance moves the cursors over what was saved. Late shards may have more than any node was found to give.
func (p *pass) advance(cursors []feed.Cursor) (more bool, late []uint32) {
	t := p.taker
	t.mu.Lock()
	defer t.mu.Unlock()
	t.next.Log = slices.Concat(t.next.Log, p.objects)
	t.next.Format = max(t.next.Format, p.format)
	for shard, size := range p.sizes {
		t.meter.add(size)
		t.shards[shard].logged += int64(size)
		t.next.LogBytes, t.next.LogTotal = t.next.LogBytes+int64(size), t.next.LogTotal+int64(size)
	}
	for _, c := range cursors {
		s, got := &t.shards[c.Shard], p.got[c.Shard]
		if got.Gone || slices.Contains(p.strayed, c.Shard) {
			s.breakOff()
			continue
		}
		if got.Count > 0 {
			s.cursor.Next, s.cursor.Follows, s.cursor.Outran = c.Next+uint64(got.Count), got.Last, got.Outran
			s.reached = max(s.reached, got.Time)
		}
		for _, span := range got.Leaps {
			t.next.Leaps = t.next.Leaps.With(span)
		}
		if got.Current && !s.current {
			s.current, t.floor = true, max(t.floor, s.reached)
		}
		if more = more || got.More; !got.Current && !got.More {
			late = append(late, c.Shard)
		}
	}
	if latest, abreast := p.abreast(); abreast {
		t.next.Leaps = t.next.Leaps.EndedBy(latest)
	}
	return more, late
}

// abreast reports whether the pass shows that no shard is ahead of the others, and returns the latest of their times.
func (p *pass) abreast() (latest uint64, _ bool) {
	// A shard logged its time during its trip, which bounds how far that time is ahead of this machine's.
	earliest := uint64(math.MaxUint64)
	most, least, now := int64(math.MinInt64), int64(math.MaxInt64), time.Now()
	for shard := range uint32(len(p.shards)) {
		got, trip := p.got[shard], p.trips[shard]
		if !got.Current || got.Count == 0 {
			return 0, false
		}
		atMost := int64(got.Time) + now.Sub(trip.asked).Microseconds()
		most, least = max(most, atMost), min(least, atMost-trip.answered.Sub(trip.asked).Microseconds())
		earliest, latest = min(earliest, got.Time), max(latest, got.Time)
	}
	// The time of one that was asked early may have stood still since.
	return latest, max(most-least, int64(latest-earliest)) < time.Second.Microseconds()
}
