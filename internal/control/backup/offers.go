package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
)

// An offer is an image that another worker has taken, or an earlier run. The leader adopts
// it once a node has shown that the shard's log goes on from that very entry.
type offer struct {
	name  string
	image *archive.Image
	// inherited means that it was there before this worker led.
	inherited bool
}

// makesOffers is false for a single backup without a name, which nobody could go on with.
func (t *taker) makesOffers() bool { return t.Follow || t.Job != "" }

// shareImages adopts the images that are offered, and asks for those that are still wanted. It must run between passes.
func (t *taker) shareImages(ctx context.Context, patience time.Duration) (err error) {
	// A worker makes its offer before it calls a piece done. So all that these rounds count are about to be seen.
	rounds, _ := t.crew.tally()
	if t.makesOffers() && t.imagesLeft() > 0 {
		if err := t.readOffers(ctx); err != nil {
			return fmt.Errorf("reading the images that are offered: %w", err)
		}
		err = t.settleOffers(ctx, patience)
	}
	t.mu.Lock()
	t.rounds = rounds
	t.mu.Unlock()
	t.crew.wake()
	return errors.Join(err, t.postNotice(ctx))
}

func (t *taker) readOffers(ctx context.Context) error {
	names, err := t.series.Offers(ctx)
	if err != nil {
		return err
	}
	seen, found := map[string]bool{}, make([]offer, len(names))
	var reading errgroup.Group
	reading.SetLimit(archive.Readers)
	for i, name := range names {
		if seen[name] = true; t.seenOffers[name] {
			continue
		}
		reading.Go(func() error {
			image, err := t.series.Offered(ctx, name)
			// What has lain there since an earlier run may have been damaged.
			if err == nil && t.seenOffers == nil {
				err = t.series.CheckImage(ctx, image)
			}
			if err == nil && int(image.Shard) < len(t.shards) {
				found[i] = offer{name: name, image: image, inherited: t.seenOffers == nil}
			} else if errors.Is(err, archive.ErrBroken) || errors.Is(err, archive.ErrKey) {
				return nil // No cut rests on it. Today's workers have the leader's key.
			}
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.seenOffers, t.offers = seen, append(t.offers, slices.DeleteFunc(found, func(o offer) bool { return o.image == nil })...)
	return nil
}

// settleOffers leaves those about which no node could tell.
func (t *taker) settleOffers(ctx context.Context, patience time.Duration) error {
	var useless []string
	cursors, asked := map[uint32]feed.Cursor{}, map[uint32]string{}
	t.mu.Lock()
	t.offers = slices.DeleteFunc(t.offers, func(o offer) (settled bool) {
		switch shard := o.image.Shard; {
		case t.shards[shard].imaging:
			return false
		case t.fits(o.image):
			cursors[shard], asked[shard] = cursorAfter(o.image), o.name
			return false
		case t.shards[shard].offer != o.name:
			useless = append(useless, o.name)
		}
		return true
	})
	t.mu.Unlock()

	probe := t.newPass(patience)
	probe.probes = true
	probe.askReplicas(ctx, slices.Collect(maps.Values(cursors)))

	t.mu.Lock()
	t.offers = slices.DeleteFunc(t.offers, func(o offer) (settled bool) {
		s := &t.shards[o.image.Shard]
		switch got := probe.got[o.image.Shard]; {
		case asked[o.image.Shard] != o.name || s.imaging || !t.fits(o.image):
			return false
		case got.Gone:
			useless, s.leadersOwn = append(useless, o.name), s.leadersOwn || !o.inherited
		case got.Count > 0 || got.More || got.Current:
			t.adopt(o)
		default:
			return false
		}
		return true
	})
	t.mu.Unlock()
	_ = t.series.Withdraw(ctx, useless) // What stays is dropped with its parts.
	if probe.trouble != nil || slices.ContainsFunc(t.offers, func(o offer) bool { return asked[o.image.Shard] == o.name }) {
		return errors.Join(probe.trouble, errors.New("some shards have no owner that commits"), t.cluster.look(ctx))
	}
	return nil
}

func cursorAfter(image *archive.Image) feed.Cursor {
	return feed.Cursor{Shard: image.Shard, Generation: image.Generation, Next: image.Index + 1, Follows: image.Last}
}

// fits reports whether cuts could rest on an image, if it is of the shard's present history. The caller holds t.mu.
func (t *taker) fits(image *archive.Image) bool {
	s := &t.shards[image.Shard]
	if !s.wanted || s.newer != nil || image.Stamp > t.stamp {
		return false
	}
	if s.image == nil {
		// An earlier stamp may be given up at any moment.
		return image.Stamp >= t.latestCut
	}
	// An image has all that was committed when it was begun. So the entries after it were saved under its
	// stamp or later, if that is a cut of this line of manifests, and the log has not broken off since.
	_, ofThisLine := slices.BinarySearch(t.stamps, image.Stamp)
	return ofThisLine && image.Stamp > max(s.image.Stamp, s.image.LogStamp) && image.Generation == s.cursor.Generation
}

// adopt is called under t.mu.
func (t *taker) adopt(o offer) {
	s, image := &t.shards[o.image.Shard], o.image
	if s.image == nil {
		s.breakOff()
		s.following, s.reached, s.cursor = true, image.Time, cursorAfter(image)
		image.LogStamp, image.Skip = t.stamp, len(t.next.Log)
	} else {
		// An earlier leader counted objects that it never put into a manifest.
		s.renewal, image.Skip = &image.ImageHead, 0
	}
	t.takeImage(image, o.name)
}
