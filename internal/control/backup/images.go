package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/desk"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
)

// objectSize is when a part of an image, or an object of runs, ends.
const objectSize = 8 << 20

// takeImages takes this worker's share of the images that are wanted.
func (t *taker) takeImages(ctx context.Context) error {
	return t.crew.work(ctx, shift{wanted: t.imagesToTake, do: t.copyShard, troubled: t.troubled})
}

func (t *taker) imagesToTake(context.Context) (claims []desk.Claim, over bool, _ error) {
	view := t.cluster.view()
	t.mu.Lock()
	defer t.mu.Unlock()
	if claims = slices.Clone(t.told.Wanted); t.leads {
		claims = t.wantedImages(true)
	}
	for i := range claims {
		claims[i].Node = view.Shards[claims[i].Piece].Owner
	}
	return claims, false, nil
}

// wantedImages puts first the shards without which there is no cut. The caller leads, and holds t.mu.
func (t *taker) wantedImages(forLeader bool) []desk.Claim {
	offered := map[uint32]bool{}
	for _, o := range t.offers {
		offered[o.image.Shard] = true
	}
	var first, renewals []desk.Claim
	for i := range min(len(t.rounds), len(t.shards)) {
		claim := desk.Claim{Piece: uint32(i), Round: t.rounds[i]}
		switch s := &t.shards[i]; {
		case !s.wanted || s.imaging || s.newer != nil || offered[claim.Piece] || s.leadersOwn && !forLeader:
		case s.image == nil:
			first = append(first, claim)
		default:
			renewals = append(renewals, claim)
		}
	}
	// A busy shard is soon due again, and must not keep an old image waiting.
	slices.SortFunc(renewals, func(a, b desk.Claim) int {
		return cmp.Compare(t.shards[a.Piece].image.Time, t.shards[b.Piece].image.Time)
	})
	return append(first, renewals...)
}

func (t *taker) copyShard(ctx context.Context, claim desk.Claim) (done bool, _ error) {
	err := t.cluster.persist(ctx, func() (err error) {
		// A new owner may have no place free, so the shard is claimed anew.
		if t.cluster.view().Shards[claim.Piece].Owner == claim.Node {
			err = t.tryImage(ctx, claim.Piece, claim.Node)
			done = err == nil
		}
		return err
	})
	if t.Follow && !isFinal(err) {
		err = nil
	}
	return done, err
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

// tryImage only offers the image, unless this worker leads.
func (t *taker) tryImage(ctx context.Context, shard uint32, owner cluster.NodeID) error {
	t.mu.Lock()
	leads, before, image := t.leads, t.shards[shard], &archive.Image{Shard: shard, Stamp: t.told.Stamp}
	if leads {
		image.Stamp, image.Skip, t.shards[shard].imaging = t.stamp, len(t.next.Log), true
	}
	t.mu.Unlock()
	defer func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.shards[shard].imaging = false
	}()
	if leads && (!before.wanted || before.newer != nil) || image.Stamp == 0 {
		return nil // An offer was adopted meanwhile, or the leader has gone.
	}
	req := request{node: owner, method: "GET", path: feed.ImagePath, query: shardQuery(shard), patience: timeout.Stuck}
	if !t.Follow {
		req.query.Set(feed.Began, time.Since(t.began).String())
	}
	if t.makesOffers() {
		req.query.Set(feed.Fresh, "true")
	}
	err := t.cluster.stream(ctx, req, func(response io.Reader) error {
		in := feed.NewReader(t.limit(ctx, req.node, response))
		if err := in.JSON(&image.ImageHead); err != nil {
			return err
		}
		if leads {
			if err := t.beginImage(image, before); err != nil {
				return err
			}
		}
		offer, err := t.saveImage(ctx, image, in)
		if err != nil || !leads {
			return err
		}
		return t.endImage(image, offer, before)
	})
	if err != nil {
		if err = fmt.Errorf("the image of shard %d: %w", shard, err); t.note(err) {
			return final{err}
		}
	}
	return err
}

// limit keeps all that the workers read from a node to NodeRate.
func (t *taker) limit(ctx context.Context, node cluster.NodeID, r io.Reader) io.Reader {
	if t.NodeRate == 0 {
		return r
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.limiters[node] == nil {
		t.limiters[node] = rate.NewLimiter(rate.Limit(t.NodeRate), burst)
	}
	return limited{ctx, r, t.limiters[node], func() rate.Limit { return rate.Limit(float64(t.NodeRate) * t.crew.shareOf(node)) }}
}

const burst = 256 << 10

type limited struct {
	ctx     context.Context
	reader  io.Reader
	limiter *rate.Limiter
	share   func() rate.Limit
}

func (l limited) Read(p []byte) (int, error) {
	n, err := l.reader.Read(p[:min(len(p), burst)])
	l.limiter.SetLimit(l.share())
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
		s.following, s.reached, s.cursor = true, image.Time, cursorAfter(image)
	case image.Generation != before.cursor.Generation || image.Index+1 < before.cursor.Next:
		// Its next entries would lie in objects from before its stamp.
		return errNoLog
	default:
		s.renewal = &image.ImageHead
	}
	return nil
}

var partBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// saveImage stores the image's parts, and then any offer of it.
func (t *taker) saveImage(ctx context.Context, image *archive.Image, in io.Reader) (offer string, err error) {
	part := partBuffers.Get().(*bytes.Buffer)
	defer partBuffers.Put(part)
	for {
		part.Reset()
		if _, err := part.ReadFrom(io.LimitReader(in, objectSize)); err != nil {
			return "", err
		} else if part.Len() == 0 {
			break
		}
		name, err := t.series.Put(ctx, image.Stamp, part.Bytes())
		if err != nil {
			return "", destination(err)
		}
		image.Parts, image.Size = append(image.Parts, name), image.Size+int64(part.Len())
		t.meter.add(part.Len())
	}
	if t.makesOffers() {
		offer, err = t.series.Offer(ctx, image)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.proven = t.proven || err == nil && t.Follow && !t.leads
	return offer, destination(err)
}

func (t *taker) endImage(image *archive.Image, offer string, before shardState) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.shards[image.Shard].breaks != before.breaks {
		return errNoLog
	}
	t.takeImage(image, offer)
	return nil
}

// takeImage has a whole image wait for a cut. The caller holds t.mu.
func (t *taker) takeImage(image *archive.Image, offer string) {
	s := &t.shards[image.Shard]
	t.next.Format = max(t.next.Format, image.Format)
	image.First, image.LogTotal = s.image == nil, t.next.LogTotal
	s.newer, s.offer, s.wanted, s.leadersOwn, s.logged = image, offer, false, false, 0
}

// renewImagesIfDue keeps what a restore replays of a shard smaller than its image. The oldest image decides
// how much log is read, so that is kept smaller than all images too. The caller holds t.mu.
func (t *taker) renewImagesIfDue() {
	worthwhile := cmp.Or(t.WorthwhileLog, 1<<30)
	var all int64
	for _, s := range t.shards {
		all += s.image.Size
	}
	for i := range t.shards {
		s := &t.shards[i]
		outgrown := s.logged > max(s.image.Size, worthwhile/int64(len(t.shards))) || t.next.LogTotal-s.image.LogTotal > max(all, worthwhile)
		if s.newer == nil && (outgrown || t.stamp > s.image.Time+uint64(t.ImagesEvery.Microseconds())) {
			s.wanted = t.Follow
		}
	}
}
