package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/control/revocation"
)

// Config says what to back up, and how.
type Config struct {
	Client *admin.Client
	To     bucket.Bucket
	// NodeRate bounds the images' bytes a second from each node, unless it is 0. The nodes' own budget knows of processors, and not of links or disks.
	NodeRate int
	// Follow goes on after the first cut. The fields below it apply only then.
	Follow bool
	// Interval is the time between cuts, and ImagesEvery the longest between two images of a shard.
	Interval, ImagesEvery time.Duration
	// Keep is how far back the cluster stays restorable.
	Keep time.Duration
	// Say is told of progress and of trouble, and Saved of each complete cut.
	Say   func(string)
	Saved func(Summary)
}

// Summary describes a backup or a restore.
type Summary struct {
	Series archive.Series
	Cut    uint64
	// Volume gives the bytes and the rate, in words.
	Volume string
}

// taker takes one backup. The passes over the log, and the cuts between them, are one goroutine's.
type taker struct {
	Config
	cluster *remote
	series  archive.Series
	meter   *meter
	// revoked and tokenKeys are those of the last manifest, unless the cluster is tokenless. Only the cuts use these.
	revoked   revocation.Entries
	tokenKeys []string
	tokenless bool

	mu       sync.Mutex
	limiters map[cluster.NodeID]*rate.Limiter
	shards   []shardState
	// stamp is the last cut, or before the first the time of the start.
	stamp uint64
	// next is the manifest that is being gathered, and last its parent if it has one.
	next archive.Manifest
	last archive.Cut
	// floor is no earlier than any write that was acknowledged before the start, once all shards are current.
	floor uint64
	// logSize is the bytes of log since all images were last asked for, at imagesAt.
	logSize  int64
	imagesAt uint64
	// dropping is the stamp before which objects may be deleted, and cuts counts those of this run.
	dropping uint64
	cuts     int
	trouble  error
	// resumed means that an earlier run has saved here, and refused that the destination failed the last write.
	resumed, refused bool

	// unchecked is set until what an earlier run saved has been read back. Cuts rest on it, but none is called saved.
	unchecked bool
	// saved is the last cut that was.
	saved uint64
	// spoilt is why no more cuts may rest on the series, and starts counts the times that it has started again.
	spoilt error
	starts int
}

// shardState is how far the backup has got with one shard.
type shardState struct {
	// following is set while cursor is valid: the log is held without a gap, from an image's start up to there.
	following bool
	cursor    feed.Cursor
	// breaks counts the times that the log broke off, and reached is the latest shard time in it.
	breaks  int
	reached uint64
	// current is set once it has held all that was acknowledged before the start.
	current bool

	// image is the one that the last cut rests on. newer is saved, and waits for a cut that is not before it.
	image, newer *archive.Image
	// wanted asks for an image, and imaging is set while one is on its way.
	wanted, imaging bool
	// renewal is the last image that was begun while the log was followed. The log must pass through it.
	renewal *feed.ImageHead
}

// breakOff has the shard begin again from an image. Any that is on its way is of no use.
func (s *shardState) breakOff() {
	*s = shardState{breaks: s.breaks + 1, wanted: true, imaging: s.imaging}
}

// Take returns when a whole cut is saved, or with Follow when ctx ends.
func Take(ctx context.Context, config Config) error {
	cluster, err := connect(ctx, config.Client)
	if err != nil {
		return err
	}
	defer cluster.close()
	t, err := newTaker(ctx, config, cluster)
	if err != nil {
		return err
	}
	defer showProgress(t.Say, t.progress)()

	work, finish := context.WithCancel(ctx)
	defer finish()
	group, work := errgroup.WithContext(work)
	for range perNode {
		group.Go(func() error { return t.takeImages(work) })
	}
	if t.Follow {
		group.Go(func() error { return t.keepPruning(work) })
		group.Go(func() error { return t.keepChecking(work, listing) })
		group.Go(func() error { return t.keepChecking(work, reading) })
	}
	group.Go(func() error { return t.keepTelling(work) })
	group.Go(func() error {
		defer finish()
		return t.makeCuts(work)
	})
	err = group.Wait()
	if t.saved != 0 && (!t.Follow || ctx.Err() != nil) {
		t.tell(context.WithoutCancel(ctx), t.saved)
		return nil
	}
	if !t.Follow {
		cleanUp, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout.Stuck)
		defer cancel()
		_ = t.series.DropBefore(cleanUp, math.MaxUint64) // What stays has no manifest, and does no harm.
	}
	return errors.Join(errors.New("no cut was saved"), err)
}

func newTaker(ctx context.Context, config Config, source *remote) (*taker, error) {
	view := source.view()
	if view.Restore != nil && view.Restore.Fence == 0 {
		return nil, errors.New("the cluster is being restored, and has nothing to back up yet")
	}
	if view.Now == 0 {
		return nil, errors.New("the cluster is still starting")
	}
	t := &taker{
		Config: config, cluster: source, meter: newMeter(), stamp: view.Now, imagesAt: view.Now,
		limiters: map[cluster.NodeID]*rate.Limiter{},
		series:   archive.Series{Bucket: config.To, Cluster: view.Cluster, Name: archive.Following},
		next:     archive.Manifest{Cluster: view.Cluster, Settings: view.Settings},
		shards:   slices.Repeat([]shardState{{wanted: true}}, view.Settings.Shards),
	}
	if t.Follow {
		return t, t.resume(ctx)
	}
	const suffix = 6
	t.series.Name = archive.Timestamp(view.Now) + "-" + rand.Text()[:suffix]
	return t, nil
}

// makeCuts reads the log, and completes a cut whenever it can.
func (t *taker) makeCuts(ctx context.Context) error {
	var failingSince time.Time
	for failures := 0; ; {
		began := time.Now()
		t.startAgainIfSpoilt()
		// A node that is only slow must get the time that it needs in the end.
		more, err := t.followLogs(ctx, min(timeout.Extract<<(failures/3), timeout.Stuck))
		cut, failure := t.cut(ctx)
		if cut && !t.Follow {
			return nil
		}
		if err = errors.Join(err, failure); err == nil {
			failures = 0
		} else if failures = min(failures+1, 12); failures == 1 {
			failingSince = began
		}
		if t.note(err) || err != nil && !t.Follow && time.Since(failingSince) > timeout.Outage {
			return err
		}
		pause := t.pause(time.Since(began), cut, err)
		if more {
			pause = 0
		}
		if err := sleep.For(ctx, pause); err != nil {
			return err
		}
	}
}

// pause returns the time until the next pass.
func (t *taker) pause(took time.Duration, cut bool, failure error) time.Duration {
	switch {
	case failure != nil || !cut && t.imagesLeft() == 0:
		return retryPause
	case !cut || t.saved == 0:
		// The log that follows new images must be read before the nodes drop that too.
		return min(t.Interval-took, 2*retryPause)
	}
	return t.Interval - took
}

// errDestination marks a failure of the bucket.
var errDestination = errors.New("cannot write to the destination")

func destination(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errDestination, err)
}

// note keeps an error for the next line of progress, and reports whether it ends the
// backup. Once one that follows has worked, it waits for its destination as for its cluster.
func (t *taker) note(err error) (fatal bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err != nil {
		t.trouble = err
	}
	refused := errors.Is(err, errDestination)
	t.refused = t.refused || refused
	return isFinal(err) || refused && t.cuts == 0 && !t.resumed
}

// cut writes a manifest, if there is a new time that every shard's log has passed and has an image for.
func (t *taker) cut(ctx context.Context) (bool, error) {
	m, needs, complete := t.draft()
	if !complete {
		return false, nil
	}
	// The manifest must tell of any outage or jump of the time that its log has passed.
	if err := t.cluster.look(ctx); err != nil {
		return false, fmt.Errorf("asking how the clocks stand: %w", err)
	}
	view := t.cluster.view()
	m.Addrs, m.Ahead = nodeAddrs(view), view.Ahead
	if err := t.readRevoked(ctx); err != nil {
		return false, fmt.Errorf("reading the list of revoked tokens: %w", err)
	}
	m.Revoked, m.TokenKeys = t.revoked, t.tokenKeys
	last, err := t.series.Commit(ctx, m, needs)
	if errors.Is(err, archive.ErrBroken) {
		t.mu.Lock()
		t.spoilt = err
		t.mu.Unlock()
	}
	if err != nil {
		return false, destination(err)
	}
	t.mu.Lock()
	for _, image := range m.Images {
		t.shards[image.Shard].image, t.shards[image.Shard].newer = image, nil
	}
	t.stamp, t.dropping, t.last, t.next.Log, t.refused = m.Cut, max(t.dropping, m.KeptFrom), last, nil, false
	t.cuts++
	t.renewImagesIfDue()
	sound := !t.unchecked && t.spoilt == nil
	if sound {
		t.saved = m.Cut
	}
	t.mu.Unlock()
	if sound && t.Saved != nil {
		t.Saved(Summary{Series: t.series, Cut: m.Cut, Volume: t.meter.String()})
	}
	return true, nil
}

func (t *taker) draft() (m archive.Manifest, needs uint64, complete bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	m = t.next
	m.Parent, m.Cut, needs = t.last.Name, math.MaxUint64, math.MaxUint64
	for _, s := range t.shards {
		if !s.following || !s.current || s.reached == 0 {
			return m, 0, false
		}
		// Further entries may have the very time that was reached.
		m.Cut = min(m.Cut, s.reached-1)
	}
	for _, s := range t.shards {
		image := s.image
		if s.newer != nil && s.newer.Time <= m.Cut {
			image, m.Images = s.newer, append(m.Images, s.newer)
		}
		if image == nil {
			return m, 0, false
		}
		needs, m.Cursors = min(needs, image.Stamp), append(m.Cursors, s.cursor)
	}
	return m, needs, m.Cut > t.stamp && m.Cut >= t.floor
}

func (t *taker) progress() string {
	left := t.imagesLeft()
	t.mu.Lock()
	defer t.mu.Unlock()
	var line string
	if left > 0 {
		line = fmt.Sprintf("images of %d of %d shards; %v", len(t.shards)-left, len(t.shards), t.meter)
	} else if t.unchecked {
		line = "reading back what earlier runs saved, before any cut is called saved"
	}
	if t.trouble != nil {
		line, t.trouble = fmt.Sprintf("trying again: %v", t.trouble), nil
	}
	return line
}
