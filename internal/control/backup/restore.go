package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
	"github.com/parcelwise/waybill/internal/control/revocation"
)

// RestoreConfig says what to restore, and into which cluster.
type RestoreConfig struct {
	Client *admin.Client
	From   bucket.Bucket
	// Key is nil if the backup is not encrypted.
	Key *archive.Key
	// Cluster is needed only if the bucket has backups of several.
	Cluster string
	// At is a cluster time, or 0 for the latest cut.
	At uint64
	// Scratch is a directory with room for the log since the images, or "" for the system's.
	Scratch string
	Say     func(string)
	// ClockAhead is added to this machine's clock, for tests.
	ClockAhead time.Duration
	// WasAhead, if not nil, is the operator's word for how far the lost time was ahead of the clocks as they are now.
	WasAhead *time.Duration
	// Replaces has the restore fail if the old cluster may still serve.
	Replaces bool
	// Rehearsal is the operator's word that the restored cluster will never take the old one's place.
	Rehearsal bool
	// ForgetOutcomes lets the cluster keep outcomes for less long than the old one did.
	ForgetOutcomes bool
}

type restorer struct {
	RestoreConfig
	cluster *remote
	plan    *archive.Plan
	origin  admin.Origin
	began   time.Time
	// sawRetired has the addresses at which a node of an old cluster has said that it is retired.
	sawRetired sync.Map
	// firstSeen has, for each of those clusters, the time of its continuous backup's last cut when the restore first looked.
	firstSeen sync.Map
	// revoked has all that the old cluster is known to have revoked, up to the time revokedAt. That is 0 if nothing is known.
	revoked   revocation.Entries
	revokedAt uint64
	// successors are the latest manifests of the clusters that have since been restored from it, and others those of all other clusters there.
	successors, others []*archive.Manifest
	// oldKeys are the keys of those tokens, if they are known.
	oldKeys []string
	// revokeLast is what would revoke the restore's own token, and owed what the nodes revoke by themselves in case it does not get to that.
	revokeLast, owed revocation.Entries
	// certificates are those that the old cluster had revoked.
	certificates pki.Certificates
	// lastCut is the old cluster's latest, at which its time was so far ahead of its wall clocks.
	lastCut  uint64
	wasAhead time.Duration
	// cutAge is how long ago that was saved, by the destination's clock, or 0.
	cutAge time.Duration
	// fence is 0 until all shards are whole.
	fence uint64
	// crew and shards are for the plan, until quit is called.
	crew   *crew
	shards *shardReader
	quit   func()
	// meter counts what this worker has sent, and checked what it has read besides.
	meter, checked *meter
	// stage returns the present line of progress.
	stage atomic.Pointer[func() string]
}

// Restore fills an empty cluster, and returns when it serves. It touches the cluster only once it has read all
// that it needs. If it is interrupted, the cluster stays closed, and calling it again goes on from there.
// Calls for the same cut share the work, from any machines.
func Restore(ctx context.Context, config RestoreConfig) (Summary, error) {
	cluster, err := connect(ctx, config.Client)
	if err != nil {
		return Summary{}, err
	}
	defer cluster.close()
	r := &restorer{RestoreConfig: config, cluster: cluster, began: time.Now(), meter: newMeter(), checked: newMeter(), quit: func() {}}
	defer func() { r.quit() }()
	r.show(func() string { return "finding the cut" })
	defer showProgress(r.Say, func() string { return (*r.stage.Load())() })()
	if err := r.prepare(ctx); err != nil {
		return Summary{}, fmt.Errorf("%w\nThe cluster was not changed", err)
	}

	if err := r.revokeAgain(ctx); err != nil {
		return Summary{}, fmt.Errorf("revoking the tokens that the old cluster had revoked: %w", err)
	}
	if err := r.revokeCertificates(ctx); err != nil {
		return Summary{}, fmt.Errorf("revoking the certificates that the old cluster had revoked: %w", err)
	}
	if err := r.restoreReplicas(ctx); err != nil {
		return Summary{}, err
	}
	if err := r.fill(ctx); err != nil {
		return Summary{}, err
	}
	summary := Summary{Series: r.plan.Series, Cut: r.plan.Time, Volume: r.meter.String()}
	// Opening cannot be undone, so the long wait comes before it.
	if err := r.awaitFence(ctx); err != nil {
		return summary, err
	}
	if err := r.checkOldIsGone(ctx); err != nil { // It may have come back meanwhile.
		return summary, fmt.Errorf("%w\nThe cluster stays closed until a restore ends", err)
	}
	r.noteRehearsal(ctx)
	r.owed = r.ownTokensEnd(time.UnixMicro(int64(r.fence)))
	if err := r.stepWithSettings(ctx, "open"); err != nil {
		return summary, err
	}
	r.noteReplaced(ctx)
	if err := errors.Join(r.awaitService(ctx), r.revoke(ctx, r.revokeLast.Revocations())); err != nil {
		return summary, fmt.Errorf("the cluster is restored and open, but: %w", err)
	}
	r.awaitReadyNodes(ctx)
	return summary, nil
}

func (r *restorer) show(line func() string) { r.stage.Store(&line) }

// step takes one of the steps that package admin describes.
func (r *restorer) step(ctx context.Context, name string, shards []uint32, answer any) error {
	shownAt := time.Now()
	return r.cluster.persist(ctx, func() error {
		err := r.cluster.call(ctx, "restore/"+name, admin.RestoreRequest{Origin: r.origin, Shards: shards, Fence: r.fence, Revokes: r.owed}, answer)
		if err != nil && !isFinal(err) && time.Since(shownAt) > progressEvery {
			shownAt = time.Now()
			r.Say("trying again: " + err.Error())
		}
		return err
	})
}

// prepare chooses the cut, and checks it.
func (r *restorer) prepare(ctx context.Context) (err error) {
	if err := checkClocks(r.cluster.view(), r.now()); err != nil {
		return err
	}
	series, err := seriesOf(ctx, r.From, r.Key, r.Cluster, r.Say)
	if err != nil {
		return err
	}
	if err := admin.CheckNotRestored(r.cluster.view().Restore); err != nil {
		return err
	}
	if err := r.readLatest(ctx, series); err != nil {
		return err
	}
	if r.plan, err = archive.Choose(ctx, series, r.At); err != nil {
		return err
	}
	if err := r.readSuccessors(ctx, r.plan.Manifest.Cluster); err != nil {
		return err
	}
	if err := r.settleAhead(latestClock(r.cluster.view(), r.now()), time.UnixMicro(int64(r.plan.Time))); err != nil {
		return err
	}
	failure := r.check(ctx)
	for err = failure; errors.Is(err, archive.ErrBroken); err = r.check(ctx) {
		// Another series may hold the very same time.
		series = slices.DeleteFunc(series, func(s archive.Series) bool { return s.String() == r.plan.Series.String() })
		if r.plan, err = archive.Choose(ctx, series, r.plan.Time); err != nil {
			return failure
		}
	}
	return err
}

// check has the cluster agree to the plan, and reads all of it.
func (r *restorer) check(ctx context.Context) (err error) {
	m := r.plan.Manifest
	r.origin = admin.Origin{Cluster: m.Cluster, Cut: r.plan.Time, Format: m.Format, Settings: m.Settings, Skip: r.plan.Skip}
	for _, c := range m.Cursors {
		r.origin.Generation = max(r.origin.Generation, c.Generation)
	}
	if r.cluster.view().Predecessors != nil { // Nodes of format 8 refuse a field that they do not know.
		r.origin.Replaced = r.replaced()
	}
	if r.cluster.view().Past != nil {
		r.origin.Past = m.Past
	}
	if err := r.step(ctx, "check", nil, new(struct{})); err != nil {
		return err
	}
	if err := r.checkSettings(m.Settings, r.cluster.view().Settings); err != nil {
		return err
	}
	if err := r.checkOldIsGone(ctx); err != nil {
		return err
	}
	r.Say(fmt.Sprintf("restoring %v as of %s", r.plan.Series, archive.Describe(r.plan.Time)))

	r.joinRestore(ctx)
	return r.checkObjects(ctx)
}

// clientsLag is how much longer than the shards a verb waits for a fence, since a client's idea of cluster time errs behind.
const clientsLag = time.Second

// awaitFence asks for a fence, and returns once it has passed.
func (r *restorer) awaitFence(ctx context.Context) error {
	if err := r.awaitClocks(ctx, latestClock(r.cluster.view(), r.now())); err != nil {
		return err
	}
	var proposed admin.Proposed
	if err := r.step(ctx, "fence", nil, &proposed); err != nil {
		return err
	}
	r.fence = proposed.Fence
	return r.cluster.watch(ctx, func(view *admin.Whereabouts) (done bool, err error) { return r.showWait(r.fence, view) <= 0, nil })
}

func (r *restorer) showWait(fence uint64, view *admin.Whereabouts) time.Duration {
	wait := time.Duration(int64(fence)-int64(view.Now))*time.Microsecond + clientsLag
	r.show(func() string {
		return fmt.Sprintf("all shards are whole; they serve in %v, once old ids can be told from new ones", max(wait, 0).Round(time.Second))
	})
	return wait
}

// awaitService goes by the catalog's fence, which is later than ours if another run has set it.
func (r *restorer) awaitService(ctx context.Context) error {
	return r.cluster.watch(ctx, func(view *admin.Whereabouts) (done bool, err error) {
		if view.Restore == nil || view.Restore.Fence == 0 {
			return false, errors.New("the node that was asked does not have the latest map yet")
		}
		wait := r.showWait(view.Restore.Fence, view)
		closed := func(s admin.ShardWhereabouts) bool { return s.Owner == 0 || s.Fence > view.Now }
		if shard := slices.IndexFunc(view.Shards, closed); wait <= 0 && shard >= 0 {
			return false, fmt.Errorf("shard %d has no owner that serves", shard)
		}
		return wait <= 0, nil
	})
}

// awaitReadyNodes waits until the nodes that are up pass their health checks, which is a little after their shards serve.
// The restore is complete by now and can't be run again, so nothing here fails it. It may also have revoked its own token.
func (r *restorer) awaitReadyNodes(ctx context.Context) {
	r.show(func() string { return "waiting for the nodes to be ready" })
	ctx, cancel := context.WithTimeout(ctx, timeout.Stuck)
	defer cancel()
	for {
		var status admin.Status
		_, err := r.cluster.callAny(ctx, "GET", "status", timeout.Longest, nil, &status)
		if isFinal(err) || err == nil && !status.Restoring && status.NodesReady == status.NodesUp {
			return
		}
		if sleep.For(ctx, retryPause) != nil {
			r.Say("some nodes are not ready yet: see `waybill status`")
			return
		}
	}
}
