package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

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
	// took is how long the asking did.
	took time.Duration

	mu sync.Mutex
	// got has, for each shard, the answer that has entries to give or else the owner's.
	got map[uint32]feed.Progress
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
	return &pass{taker: t, patience: patience, got: map[uint32]feed.Progress{}, runs: new(archive.Runs), sizes: map[uint32]int{}}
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

	began := time.Now()
	p.askReplicas(ctx, cursors)
	p.took = time.Since(began)
	if p.save(ctx, p.runs); p.failure != nil {
		return false, destination(p.failure)
	}
	if err := p.keepUndone(ctx); err != nil {
		return false, destination(err)
	}
	more, late := p.advance(cursors)
	if len(late) > 0 {
		if p.trouble == nil {
			p.trouble = fmt.Errorf("%d shards have no owner that commits, such as shard %d", len(late), late[0])
		}
		p.trouble = errors.Join(p.trouble, t.cluster.look(ctx))
	}
	return more, p.trouble
}

func (p *pass) askReplicas(ctx context.Context, cursors []feed.Cursor) {
	view := p.cluster.view()
	p.askAll(ctx, cursors, func(shard uint32) cluster.NodeID { return view.Shards[shard].Owner })
	// An owner that came by a snapshot lacks entries that the others may still have.
	for i := range view.Settings.Replicas + 1 {
		p.askAll(ctx, cursors, func(shard uint32) cluster.NodeID {
			if s := view.Shards[shard]; p.got[shard].Gone && i < len(s.Voters) && s.Voters[i] != s.Owner {
				return s.Voters[i]
			}
			return 0
		})
	}
}

// askAll asks about each shard the node that source names, if any.
func (p *pass) askAll(ctx context.Context, cursors []feed.Cursor, source func(shard uint32) cluster.NodeID) {
	const nodesAtOnce = 32
	byNode := map[cluster.NodeID][]feed.Cursor{}
	for _, c := range cursors {
		if node := source(c.Shard); node != 0 {
			byNode[node] = append(byNode[node], c)
		}
	}
	var group errgroup.Group
	group.SetLimit(nodesAtOnce)
	for node, cursors := range byNode {
		// An answer has a bound, and the same shards must not always be left out.
		rand.Shuffle(len(cursors), func(i, j int) { cursors[i], cursors[j] = cursors[j], cursors[i] })
		group.Go(func() error { return p.ask(ctx, node, cursors) })
	}
	if err := group.Wait(); err != nil {
		p.trouble = fmt.Errorf("reading the log: %w", err)
	}
}

func (p *pass) ask(ctx context.Context, node cluster.NodeID, cursors []feed.Cursor) error {
	var head feed.LogHead
	var runs []byte
	req := request{node: node, method: "POST", path: feed.LogPath, query: url.Values{}, body: asJSON(cursors), patience: p.patience}
	err := p.cluster.stream(ctx, req, func(response io.Reader) (err error) {
		in := feed.NewReader(response)
		if err := in.JSON(&head); err != nil || len(head.Progress) != len(cursors) {
			return errors.Join(errors.New("no answer for each shard"), err)
		}
		runs, err = in.Message()
		return err
	})
	if err != nil {
		return err
	}

	if p.probes {
		runs = nil
	}
	strays, err := p.strays(runs)
	if err != nil {
		return err
	}

	p.mu.Lock()
	p.strayed = append(p.strayed, strays...)
	for i, c := range cursors {
		if _, asked := p.got[c.Shard]; !asked || head.Progress[i].Count > 0 || head.Progress[i].More {
			p.got[c.Shard] = head.Progress[i]
		}
	}
	p.format = max(p.format, head.Format)
	// Many nodes share an object, as each costs a request. A pass has one run a shard, so their order is free.
	_ = feed.EachRun(runs, func(run *feed.Run) error { // They have been read once.
		p.sizes[run.Shard] += p.runs.Add(run, len(p.shards))
		return nil
	})
	full := new(archive.Runs)
	if p.runs.Size >= objectSize {
		full, p.runs = p.runs, full
	}
	p.mu.Unlock()
	p.save(ctx, full)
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
	earliest := uint64(math.MaxUint64)
	for shard := range uint32(len(p.shards)) {
		got := p.got[shard]
		if !got.Current || got.Count == 0 {
			return 0, false
		}
		earliest, latest = min(earliest, got.Time), max(latest, got.Time)
	}
	// One that is ahead may have been asked first.
	return latest, latest-earliest+uint64(p.took.Microseconds()) < uint64(time.Second.Microseconds())
}
