package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
)

// An old cluster that comes back after a restore hears of that from nobody but its own continuous backup,
// which finds the restore's word in the destination. See journal/bugs/old-cluster-serves-after-restore.md.

// noteRehearsal goes on if it can't write, as a rehearsal may well have keys only for reading.
func (r *restorer) noteRehearsal(ctx context.Context) {
	if !r.Rehearsal {
		return
	}
	if err := archive.NoteRehearsal(ctx, r.From, r.cluster.view().Cluster); err != nil {
		r.Say(fmt.Sprintf("could not note beside the backup that this is a rehearsal, so do not back this cluster up to the same place: %v", err))
	}
}

// oldBackup is the continuous backup, if any, of a cluster that the restore replaces.
type oldBackup struct {
	archive.Series
	// lastCut was that cluster's latest when the restore began, and was then at least so old.
	lastCut uint64
	age     time.Duration
}

// oldBackups leaves out the clusters that were seen to be retired.
func (r *restorer) oldBackups() (all []oldBackup) {
	add := func(id string, addrs []string, lastCut uint64, age time.Duration) {
		if !slices.ContainsFunc(addrs, func(addr string) bool { _, retired := r.sawRetired.Load(addr); return retired }) {
			all = append(all, oldBackup{archive.Series{Bucket: r.From, Cluster: id, Name: archive.Following}, lastCut, age})
		}
	}
	add(r.origin.Cluster, r.plan.Addrs, r.lastCut, r.cutAge)
	others := r.othersReplaced()
	for _, m := range others {
		if isLatest := !slices.ContainsFunc(others, func(other *archive.Manifest) bool { return other.Cluster == m.Cluster && other.Cut > m.Cut }); isLatest {
			add(m.Cluster, m.Addrs, m.Cut, 0)
		}
	}
	return all
}

// hasGrown compares a backup's cuts with those that it had when the restore first looked. Its last manifest may have been damaged even then.
func (r *restorer) hasGrown(b oldBackup, cuts []archive.Cut) bool {
	var last uint64
	if len(cuts) > 0 {
		last = cuts[len(cuts)-1].Time
	}
	first, _ := r.firstSeen.LoadOrStore(b.Cluster, last)
	return last > first.(uint64)
}

// checkOldBackups finds an old cluster that runs out of the restore's reach.
func (r *restorer) checkOldBackups(ctx context.Context) error {
	for _, b := range r.oldBackups() {
		cuts, err := b.Cuts(ctx)
		if err != nil {
			return err
		}
		if r.hasGrown(b, cuts) {
			return fmt.Errorf("the old cluster %s still runs, as its backup has saved cuts during this restore. If this restore is to replace it, "+
				"stop it, or retire it and stop that backup. If no client will write to the restored one, give --beside-old", b.Cluster)
		}
	}
	return nil
}

// noteReplaced has the backup of each cluster that the restore replaces retire that cluster, should both come back.
func (r *restorer) noteReplaced(ctx context.Context) {
	if r.Replaces {
		for _, b := range r.oldBackups() {
			r.leaveWord(ctx, b)
		}
	}
}

// leaveWord leaves none for a backup that may not have stopped: that is the live cluster's, beside a rehearsal that can't reach it.
func (r *restorer) leaveWord(ctx context.Context, b oldBackup) {
	const maxWait = time.Minute
	age := max(b.age+time.Since(r.began), r.now().Sub(time.UnixMicro(int64(b.lastCut)))-maxClocksBehind)
	cuts, err := b.Cuts(ctx)
	wait := overdueAfter(cuts) - age
	if wait > 0 && wait <= maxWait && sleep.For(ctx, wait) == nil {
		wait = 0
		cuts, err = b.Cuts(ctx)
	}
	switch {
	case err != nil || len(cuts) == 0:
	case r.hasGrown(b, cuts):
		r.Say(fmt.Sprintf("the backup of cluster %s has saved cuts during this restore, so that cluster runs. Unless this is a rehearsal, retire it now", b.Cluster))
	case wait <= 0:
		err = b.NoteReplaced(ctx, r.cluster.view().Cluster)
	default:
		err = errors.New("that backup's next cut is not yet overdue, so it may still run")
	}
	if err != nil {
		r.Say(fmt.Sprintf("could not leave word for the backup of cluster %s, which would retire that cluster if it came back: %v", b.Cluster, err))
	}
}

// overdueAfter returns how long after its last cut a series has missed several. It goes
// by the median of the latest gaps, as a cluster that is lost has often stalled just before.
func overdueAfter(cuts []archive.Cut) time.Duration {
	const latest = 9
	if len(cuts) < 2 {
		return math.MaxInt64
	}
	var gaps []uint64
	for i := max(1, len(cuts)-latest); i < len(cuts); i++ {
		gaps = append(gaps, cuts[i].Time-cuts[i-1].Time)
	}
	slices.Sort(gaps)
	return 3 * time.Duration(gaps[(len(gaps)-1)/2]) * time.Microsecond
}

const heedEvery = 5 * time.Second

// keepHeedingRestores retires the cluster once a restore has replaced it. The backup goes on, and so keeps what the cluster has taken meanwhile.
func (t *taker) keepHeedingRestores(ctx context.Context) error {
	for {
		if by, err := t.series.ReplacedBy(ctx); err == nil && by != "" {
			t.note(t.retireFor(ctx, by))
		}
		if err := sleep.For(ctx, heedEvery); err != nil {
			return err
		}
	}
}

// retireFor then deletes the restore's word, so that an operator can open the cluster again.
func (t *taker) retireFor(ctx context.Context, by string) error {
	id := t.series.Cluster
	request := admin.RetireRequest{Cluster: id, Retired: true}
	// The shards serve without a catalog, so the nodes are closed first.
	if !t.cluster.view().Retired {
		t.tellNodes(ctx, "retire/node", request)
	}
	editing, cancel := context.WithTimeout(ctx, heedEvery) // A node that restarts meanwhile must be closed again.
	defer cancel()
	if err := t.cluster.call(editing, "retire", request, new(admin.Edited)); err != nil {
		t.Say(fmt.Sprintf("a restore has replaced this cluster by %s. The nodes that answer are closed, but it can't be retired yet: %v", by, err))
		return err
	}
	t.Say(fmt.Sprintf("a restore has replaced this cluster by %s, so it is now retired. If that one has had no clients, `waybill retire %s --undo` opens this one again", by, id))
	return t.series.ForgetReplaced(ctx, by)
}
