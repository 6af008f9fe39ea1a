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

// noteReplaced has the backup of each cluster that the restore replaces retire that cluster, should both come back.
func (r *restorer) noteReplaced(ctx context.Context) {
	if !r.Replaces {
		return
	}
	r.leaveWord(ctx, r.origin.Cluster, r.plan.Addrs, r.lastCut, r.cutAge)
	others := slices.Concat(r.successors, r.predecessors)
	for _, m := range others {
		if isLatest := !slices.ContainsFunc(others, func(other *archive.Manifest) bool { return other.Cluster == m.Cluster && other.Cut > m.Cut }); isLatest {
			r.leaveWord(ctx, m.Cluster, m.Addrs, m.Cut, 0)
		}
	}
}

// leaveWord takes a cluster's latest cut when the restore began, and the least age that it then had. It leaves no word for a cluster
// that was seen to be retired, or whose backup may not have stopped: that is the live cluster, beside a rehearsal that can't reach it.
func (r *restorer) leaveWord(ctx context.Context, id string, addrs []string, lastCut uint64, age time.Duration) {
	const maxWait = time.Minute
	if slices.ContainsFunc(addrs, func(addr string) bool { _, retired := r.sawRetired.Load(addr); return retired }) {
		return
	}
	series := r.plan.Series
	series.Cluster, series.Name = id, archive.Following
	age = max(age+time.Since(r.began), r.now().Sub(time.UnixMicro(int64(lastCut)))-maxClocksBehind)
	cuts, err := series.Cuts(ctx)
	wait := overdueAfter(cuts) - age
	if wait > 0 && wait <= maxWait && sleep.For(ctx, wait) == nil {
		wait = 0
		cuts, err = series.Cuts(ctx)
	}
	switch {
	case err != nil || len(cuts) == 0:
	case cuts[len(cuts)-1].Time > lastCut:
		r.Say(fmt.Sprintf("the backup of cluster %s has saved cuts during this restore, so that cluster runs. Unless this is a rehearsal, retire it now", id))
	case wait <= 0:
		err = series.NoteReplaced(ctx, r.cluster.view().Cluster)
	default:
		err = errors.New("that backup's next cut is not yet overdue, so it may still run")
	}
	if err != nil {
		r.Say(fmt.Sprintf("could not leave word for the backup of cluster %s, which would retire that cluster if it came back: %v", id, err))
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

// keepHeedingRestores retires the cluster once a restore has replaced it. The backup goes on, and so keeps what the cluster has taken meanwhile.
func (t *taker) keepHeedingRestores(ctx context.Context) error {
	const every = 5 * time.Second
	for {
		if by, err := t.series.ReplacedBy(ctx); err == nil && by != "" {
			t.note(t.retireFor(ctx, by))
		}
		if err := sleep.For(ctx, every); err != nil {
			return err
		}
	}
}

// retireFor then deletes the restore's word, so that an operator can open the cluster again.
func (t *taker) retireFor(ctx context.Context, by string) error {
	id := t.series.Cluster
	if err := t.cluster.call(ctx, "retire", admin.RetireRequest{Cluster: id, Retired: true}, new(admin.Edited)); err != nil {
		return fmt.Errorf("retiring this cluster, which a restore has replaced by %s: %w", by, err)
	}
	t.Say(fmt.Sprintf("a restore has replaced this cluster by %s, so it is now retired. If that one has had no clients, `waybill retire %s --undo` opens this one again", by, id))
	return t.series.ForgetReplaced(ctx, by)
}
