package backup

import (
	"context"
	"fmt"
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

// noteReplaced has the old cluster's backup retire it, should both come back. It leaves no word for one that was seen to be retired,
// or whose backup may not have stopped: that is the live cluster, beside a rehearsal that can't reach it.
func (r *restorer) noteReplaced(ctx context.Context) {
	if !r.Replaces || r.sawRetired.Load() {
		return
	}
	series := r.plan.Series
	series.Name = archive.Following
	cuts, err := series.Cuts(ctx)
	if err == nil && len(cuts) > 0 {
		if stoppedAt(cuts, r.lastCut, r.cutAge+time.Since(r.began)) {
			err = series.NoteReplaced(ctx, r.cluster.view().Cluster)
		} else if cuts[len(cuts)-1].Time > r.lastCut {
			r.Say("the old cluster's backup has saved cuts during this restore, so that cluster runs. Unless this is a rehearsal, retire it now")
		}
	}
	if err != nil {
		r.Say(fmt.Sprintf("could not leave word for the old cluster's backup, which would retire that cluster if it came back: %v", err))
	}
}

// stoppedAt reports whether a series ends with the cut that was the cluster's last some time ago, and the next is well overdue.
func stoppedAt(cuts []archive.Cut, lastCut uint64, ago time.Duration) bool {
	n := len(cuts)
	return n > 1 && cuts[n-1].Time == lastCut && ago > 3*time.Duration(cuts[n-1].Time-cuts[n-2].Time)*time.Microsecond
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
