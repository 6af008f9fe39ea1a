package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/time/rate"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
)

// objectSize is when a part of an image, or an object of runs, ends.
const objectSize = 8 << 20

// takeImages takes one wanted image after another.
func (t *taker) takeImages(ctx context.Context) error {
	var part bytes.Buffer
	for {
		shard, wanted := t.claimShard()
		if wanted {
			err := t.cluster.persist(ctx, func() error { return t.tryImage(ctx, shard, &part) })
			t.releaseShard(shard)
			if err != nil && (isFinal(err) || !t.Follow) {
				return err
			}
		} else if err := sleep.For(ctx, retryPause); err != nil {
			return err
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

// claimShard prefers a shard without which there is no cut.
func (t *taker) claimShard() (shard uint32, wanted bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	free := func(s shardState) bool { return s.wanted && !s.imaging && s.newer == nil }
	i := slices.IndexFunc(t.shards, func(s shardState) bool { return free(s) && s.image == nil })
	if i < 0 {
		i = slices.IndexFunc(t.shards, free)
	}
	if i >= 0 {
		t.shards[i].imaging = true
	}
	return uint32(i), i >= 0
}

func (t *taker) releaseShard(shard uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.shards[shard].imaging = false
}

func (t *taker) imagesLeft() (count int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, s := range t.shards {
		if s.wanted {
			count++
		}
	}
	return count
}

func (t *taker) tryImage(ctx context.Context, shard uint32, part *bytes.Buffer) error {
	t.mu.Lock()
	before, image := t.shards[shard], &archive.Image{Shard: shard, Stamp: t.stamp, Skip: len(t.next.Log)}
	t.mu.Unlock()
	req := request{node: t.cluster.view().Shards[shard].Owner, method: "GET", path: feed.ImagePath, query: shardQuery(shard), patience: timeout.Stuck}
	err := t.cluster.stream(ctx, req, func(response io.Reader) error {
		in := feed.NewReader(t.limit(ctx, req.node, response))
		if err := in.JSON(&image.ImageHead); err != nil {
			return err
		}
		if err := t.beginImage(image, before); err != nil {
			return err
		}
		if err := t.saveParts(ctx, image, in, part); err != nil {
			return err
		}
		return t.endImage(image, before)
	})
	if err != nil {
		if err = fmt.Errorf("the image of shard %d: %w", shard, err); t.note(err) {
			return final{err}
		}
	}
	return err
}

// limit keeps all that is read from a node to NodeRate.
func (t *taker) limit(ctx context.Context, node cluster.NodeID, r io.Reader) io.Reader {
	if t.NodeRate == 0 {
		return r
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.limiters[node] == nil {
		t.limiters[node] = rate.NewLimiter(rate.Limit(t.NodeRate), burst)
	}
	return limited{ctx, r, t.limiters[node]}
}

const burst = 256 << 10

type limited struct {
	ctx     context.Context
	reader  io.Reader
	limiter *rate.Limiter
}

func (l limited) Read(p []byte) (int, error) {
	n, err := l.reader.Read(p[:min(len(p), burst)])
	return n, cmp.Or(err, l.limiter.WaitN(l.ctx, n))
}

var errNoLog = errors.New("the log that is held does not follow on from it")

// beginImage has the log followed while the image streams, so that the nodes need not keep it meanwhile.
func (t *taker) beginImage(image *archive.Image, before shardState) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch s := &t.shards[image.Shard]; {
	case s.breaks != before.breaks:
		return errNoLog
	case !s.following:
		s.following, s.reached = true, image.Time
		s.cursor = feed.Cursor{Shard: image.Shard, Generation: image.Generation, Next: image.Index + 1, Follows: image.Last}
	case image.Generation != before.cursor.Generation || image.Index+1 < before.cursor.Next:
		// Its next entries would lie in objects from before its stamp.
		return errNoLog
	default:
		s.renewal = &image.ImageHead
	}
	return nil
}

func (t *taker) saveParts(ctx context.Context, image *archive.Image, in io.Reader, part *bytes.Buffer) error {
	for {
		part.Reset()
		if _, err := part.ReadFrom(io.LimitReader(in, objectSize)); err != nil || part.Len() == 0 {
			return err
		}
		name, err := t.series.Put(ctx, image.Stamp, part.Bytes())
		if err != nil {
			return destination(err)
		}
		image.Parts, image.Size = append(image.Parts, name), image.Size+int64(part.Len())
		t.meter.add(part.Len())
	}
}

func (t *taker) endImage(image *archive.Image, before shardState) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := &t.shards[image.Shard]
	if s.breaks != before.breaks {
		return errNoLog
	}
	t.next.Format = max(t.next.Format, image.Format)
	image.First = s.image == nil
	s.newer, s.wanted = image, false
	return nil
}

// renewImagesIfDue keeps the log that a restore must replay no longer than the images. All are
// taken anew together, as the oldest decides how much log is read. The caller holds t.mu.
func (t *taker) renewImagesIfDue() {
	const worthwhileLog = 1 << 30
	var size int64
	for _, s := range t.shards {
		if s.wanted || s.newer != nil {
			return
		}
		size += s.image.Size
	}
	if t.Follow && (t.logSize > max(size, worthwhileLog) || t.stamp > t.imagesAt+uint64(t.ImagesEvery.Microseconds())) {
		t.logSize, t.imagesAt = 0, t.stamp
		for i := range t.shards {
			t.shards[i].wanted = true
		}
	}
}
