package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/parcelwise/waybill/internal/control/admin"
)

// A restore's fence needs a time that the old cluster never reached. The new one's
// clocks may all be slow, so its time must first pass what this machine's clock shows.

// maxClocksBehind is the most that a restore waits for that.
const maxClocksBehind = 5 * time.Minute

func (r *restorer) now() time.Time { return time.Now().Add(r.ClockAhead) }

// maxOldAhead is the most that it waits for an old cluster's time that is not seen to have been fast. Its wall clocks may have been slow instead, by years.
const maxOldAhead = time.Hour

// oldTime returns a time that the old cluster had not reached when this machine's clock showed now.
func (r *restorer) oldTime(now time.Time) time.Time {
	if time.UnixMicro(int64(r.lastCut)).After(now) {
		return now.Add(r.wasAhead)
	}
	return now.Add(min(r.wasAhead, maxOldAhead))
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
		wait, what := behind(view, r.oldTime(moment)), "this machine's clock"
		if r.wasAhead > 0 {
			what = "the old one's, which was ahead of its clocks"
		}
		r.show(func() string {
			return fmt.Sprintf("the cluster's time is behind %s: waiting %v for it", what, max(wait, 0).Round(time.Second))
		})
		return wait <= 0, nil
	})
}
