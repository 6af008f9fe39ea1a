package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/storage/rundir"
)

// A restore's fence needs a time that the old cluster never reached. The new one's
// clocks may all be slow, so its time must first pass what this machine's clock shows.

// maxClocksBehind is the most that a restore waits for that.
const maxClocksBehind = 5 * time.Minute

func (r *restorer) now() time.Time { return time.Now().Add(r.ClockAhead) }

const (
	// maxOldAhead is the most that it waits for an old cluster's time unasked. Its wall clocks may have been slow instead, by years.
	maxOldAhead = time.Hour
	// clocksDiffer is more than sound clocks do.
	clocksDiffer = 3 * time.Second
)

// latestClock returns what this machine's clock or most of the nodes' show, whichever is later.
func latestClock(view *admin.Whereabouts, now time.Time) time.Time {
	if walls := time.UnixMicro(int64(view.Now) - int64(view.Ahead)); walls.After(now) {
		return walls
	}
	return now
}

// aheadOfClocks returns by how many µs the cluster's time is ahead of the earlier of them. A restore may run by either.
func aheadOfClocks(view *admin.Whereabouts, now time.Time) uint64 {
	if ahead := -behind(view, now); ahead > clocksDiffer {
		return max(view.Ahead, uint64(ahead.Microseconds()))
	}
	return view.Ahead
}

func dateByBoot(view *admin.Whereabouts) archive.Boot {
	if view.Now == 0 {
		return archive.Boot{}
	}
	return archive.Boot{ID: rundir.BootID(), At: int64(view.Now) - rundir.SinceBoot().Microseconds()}
}

// ageOfCut goes by no wall clock of ours. It returns 0 if no other can tell.
func ageOfCut(ctx context.Context, s archive.Series, m *archive.Manifest) (time.Duration, error) {
	if m.Boot.ID != "" && m.Boot.ID == rundir.BootID() {
		return rundir.SinceBoot() + time.Duration(m.Boot.At-int64(m.Cut))*time.Microsecond, nil
	}
	return s.Age(ctx, m)
}

// settleAhead decides how far the old cluster's time was ahead of the clocks. The backup's
// word holds unless they have been stepped since. Where that shows, only the operator can say.
func (r *restorer) settleAhead(now, cut time.Time) error {
	// The new cluster's time jumps to a cut that is ahead of it.
	wait := r.wasAhead - max(cut.Sub(now), 0)
	switch toCut := time.UnixMicro(int64(r.lastCut)).Add(r.cutAge).Sub(now); {
	case r.WasAhead != nil:
		r.wasAhead = *r.WasAhead
	case toCut > r.wasAhead+clocksDiffer:
		return fmt.Errorf("the clocks have gone back by %v or more since the backup's last cut, so the old cluster's ids can't be fenced. %s",
			(toCut - r.wasAhead).Round(time.Second), feed.AskWasAhead)
	case wait > maxOldAhead:
		return fmt.Errorf("the old cluster's time was %v ahead of its clocks, so its ids may be fenced only in %v. If no client will write to this cluster, give --was-ahead 0s. %s",
			r.wasAhead.Round(time.Second), wait.Round(time.Second), feed.AskWasAhead)
	case toCut > r.wasAhead+clientsLag:
		r.wasAhead = toCut
	}
	return nil
}

// behind returns how long it is until the cluster's time reaches a moment.
func behind(view *admin.Whereabouts, moment time.Time) time.Duration {
	return moment.Sub(time.UnixMicro(int64(view.Now)))
}

func checkClocks(view *admin.Whereabouts, now time.Time) error {
	if wait := behind(view, now); view.Now != 0 && wait > maxClocksBehind {
		return fmt.Errorf("the cluster's time is %v behind this machine's clock, so the old cluster's ids can't be fenced. "+
			"Mend the clocks that are wrong, and if they are the nodes', stop all nodes and start them again", wait.Round(time.Second))
	}
	return nil
}

// awaitClocks returns once the cluster's time has passed this moment, also as the old cluster would have told it.
func (r *restorer) awaitClocks(ctx context.Context, moment time.Time) error {
	return r.cluster.watch(ctx, func(view *admin.Whereabouts) (done bool, err error) {
		if err := checkClocks(view, moment); err != nil {
			return false, final{err}
		} else if view.Now == 0 {
			return false, errors.New("no node knows the time")
		}
		wait, what := behind(view, moment.Add(r.wasAhead)), "this machine's clock"
		if r.wasAhead > 0 {
			what = "the old one's, which was ahead of its clocks"
		}
		r.show(func() string {
			return fmt.Sprintf("the cluster's time is behind %s: waiting %v for it", what, max(wait, 0).Round(time.Second))
		})
		return wait <= 0, nil
	})
}
