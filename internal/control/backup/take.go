package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/base/cluster"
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
	// Key, unless it is nil, encrypts all that is stored.
	Key *archive.Key
	// Unencrypted is the operator's word that earlier backups which can't be read have no key either.
	Unencrypted bool
	// Job, if set, names the backup. Workers with the same one share it.
	Job string
	// NodeRate bounds the images' bytes a second from each node, unless it is 0. The nodes' own budget knows of processors, and not of links or disks.
	NodeRate int
	// Follow goes on after the first cut. The fields below it apply only then.
	Follow bool
	// Interval is the time between cuts, and ImagesEvery the longest between two images of a shard.
	Interval, ImagesEvery time.Duration
	// Keep is how far back the cluster stays restorable.
	Keep time.Duration
	// WorthwhileLog is the fewest bytes of log that new images of all shards are taken for, or 0 for a gigabyte.
	WorthwhileLog int64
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

// taker is one worker of a backup. The passes over the log, and the cuts between them, are one goroutine's.
type taker struct {
	Config
	cluster *remote
	series  archive.Series
	meter   *meter
	crew    *crew
	began   time.Time
	// mark is the leader's, and recap and seenOffers are for the cuts.
	mark       string
	recap      archive.Recap
	seenOffers map[string]bool
	// revoked, tokenKeys and certificates are those of the last manifest, unless the cluster is tokenless. Only the cuts use these.
	revoked      revocation.Entries
	tokenKeys    []string
	certificates pki.Certificates
	tokenless    bool
	// dates are the listing's alone (watch.go).
	dates archive.Dates
	// foundUndone is set from when a pass has seen shards go back until keepWarning has noticed.
	foundUndone atomic.Bool

	mu       sync.Mutex
	limiters map[cluster.NodeID]*rate.Limiter
	// Until the worker leads, it goes by what it is told.
	leads  bool
	told   notice
	shards []shardState
	// offers are not yet settled. All that were made within rounds have been seen.
	offers []offer
	rounds []uint32
	// stamps are the cuts of this line of manifests that images may still be stamped with, and latestCut the series' last in any line.
	stamps    []uint64
	latestCut uint64
	// stamp is the last cut, or before the first the time of the start.
	stamp uint64
	// next is the manifest that is being gathered, and last its parent if it has one.
	next archive.Manifest
	last archive.Cut
	// floor is no earlier than any write that was acknowledged before the start, once all shards are current.
	floor uint64
	// dropping is the stamp before which objects may be deleted, and cuts counts those of this run.
	dropping uint64
	cuts     int
	trouble  error
	// proven means that an earlier run or another worker follows to here, and refused that the destination failed the last write.
	proven, refused bool

	// unchecked is set while a start looks over what earlier runs saved (readback.go). Cuts rest on it, but none is called saved.
	unchecked bool
	// stuck is set from when a reading fails until one gets further. What it could not read may be lost, so no cut is called saved either.
	stuck bool
	// saved is the last cut that was.
	saved uint64
	// spoilt is why no more cuts may rest on the series, and starts counts the times that it has started again.
	spoilt error
	starts int
	// damaged are images that no more cuts may rest on.
	damaged []damagedImage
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
	// offer names that of newer, if it has one.
	offer string
	// logged is the bytes of log since the last image.
	logged int64
	// leadersOwn is set if the nodes did not keep the log for as long as another worker took over the image.
	leadersOwn bool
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
	err = checkKey(ctx, config.To, config.Key, cluster.view().Cluster)
	if vouched := config.Unencrypted && errors.Is(err, archive.ErrWithheld); err != nil && !vouched {
		return err
	}
	for first := true; ; first = false {
		t, err := newTaker(config, cluster)
		if err != nil {
			return err
		}
		if first {
			if err := t.checkNameIsFree(ctx); err != nil {
				return err
			}
		}
		if err = t.run(ctx); !errors.Is(err, errDeposed) {
			return err
		}
		t.Say(errDeposed.Error())
	}
}

func newTaker(config Config, source *remote) (*taker, error) {
	view := source.view()
	if view.Restore != nil && view.Restore.Fence == 0 {
		return nil, errors.New("the cluster is being restored, and has nothing to back up yet")
	}
	if view.Now == 0 {
		return nil, errors.New("the cluster is still starting")
	}
	t := &taker{
		Config: config, cluster: source, meter: newMeter(), began: time.Now(), stamp: view.Now,
		limiters: map[cluster.NodeID]*rate.Limiter{},
		series:   archive.Series{Bucket: config.To, Cluster: view.Cluster, Key: config.Key},
		next:     archive.Manifest{Cluster: view.Cluster},
		shards:   slices.Repeat([]shardState{{wanted: true}}, view.Settings.Shards),
	}
	const suffix = 6
	switch {
	case t.Follow:
		t.series.Name = archive.Following
	case t.Job != "":
		t.series.Name = archive.JobPrefix + t.Job
	default:
		t.series.Name = archive.Timestamp(view.Now) + "-" + rand.Text()[:suffix]
	}
	return t, nil
}

func (t *taker) run(ctx context.Context) error {
	var leave func()
	ask := ownDesk()
	if t.Job != "" {
		ask = t.cluster.askDesk
	}
	t.crew, leave = join(ctx, t.series.Name+" "+t.Job, len(t.shards)+1, ask)
	defer leave()
	defer showProgress(t.Say, t.progress)()

	work, finish := context.WithCancel(ctx)
	defer finish()
	group, work := errgroup.WithContext(work)
	group.Go(func() error { return t.takeImages(work) })
	group.Go(func() error {
		err := t.lead(work, group)
		if err == nil {
			finish()
		}
		return err
	})
	switch err := group.Wait(); {
	case t.saved != 0 && (!t.Follow || ctx.Err() != nil):
		t.tell(context.WithoutCancel(ctx), t.saved)
		return nil
	case t.Follow && t.mark != "" && !t.leads && ctx.Err() != nil:
		return nil
	case !t.makesOffers():
		cleanUp, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout.Stuck)
		defer cancel()
		_ = t.series.DropBefore(cleanUp, math.MaxUint64) // What stays has no manifest, and does no harm.
		fallthrough
	default:
		return errors.Join(errors.New("no cut was saved"), err)
	}
}

// lead waits for this worker's turn, and then makes the cuts. It adds to a group what goes on beside them.
func (t *taker) lead(ctx context.Context, beside *errgroup.Group) error {
	if err := t.awaitLead(ctx); err != nil {
		return err
	}
	if cut, err := t.jobsCut(ctx); err != nil || cut != 0 {
		if cut != 0 {
			t.saved = cut
			t.announce(cut)
		}
		return err
	}
	if err := t.takeOver(ctx); err != nil {
		return err
	}
	if t.Follow {
		beside.Go(func() error { return t.keepPruning(ctx) })
		beside.Go(func() error { return t.keepChecking(ctx, listing) })
		beside.Go(func() error { return t.keepChecking(ctx, reading) })
		beside.Go(func() error { return t.keepTelling(ctx) })
		beside.Go(func() error { return t.keepWarning(ctx) })
		beside.Go(func() error { return t.keepHeedingRestores(ctx) })
	}
	beside.Go(func() error { return t.keepLead(ctx) })
	return t.makeCuts(ctx)
}

// jobsCut returns the cut of a single backup with a name, or 0 if no worker has saved one.
func (t *taker) jobsCut(ctx context.Context) (uint64, error) {
	if t.Follow || t.Job == "" {
		return 0, nil
	}
	m, err := t.series.Latest(ctx)
	if m == nil {
		return 0, err
	}
	// The worker that wrote it may have died before it looked.
	if err := t.series.Confirm(ctx, m); err != nil {
		return 0, fmt.Errorf("the job %s has a manifest, but: %w", t.Job, err)
	}
	return m.Cut, nil
}

// checkNameIsFree keeps an old backup from passing for a new one.
func (t *taker) checkNameIsFree(ctx context.Context) error {
	cut, err := t.jobsCut(ctx)
	if cut != 0 {
		return fmt.Errorf("the job %s has ended already, with the cut %s. Give another --job for a new backup", t.Job, archive.Describe(cut))
	}
	return err
}

func (t *taker) announce(cut uint64) {
	if t.Saved != nil {
		t.Saved(Summary{Series: t.series, Cut: cut, Volume: t.meter.String()})
	}
}
