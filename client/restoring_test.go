package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// doubtOldIDs answers the writes and cancels that are past their window as owners do after an outage.
func (f *fakeCluster) doubtOldIDs() {
	f.answer = func(_ *fakeNode, r *api.Request) *api.Response {
		seq := max(r.GetWrite().GetSeq(), r.GetCancel().GetSeq())
		if seq != 0 && seq+uint64(fakeWindow.Microseconds()) < f.now() {
			return refusal(api.Cause_RESTORING)
		}
		return nil
	}
}

func TestIDsWhoseAgeIsInDoubtAreLookedUp(t *testing.T) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		config.MaxInFlight = 2
		c := f.dial(config)
		before := issue(t.Context(), c, key, "before").applied(t).receipt
		f.with(func() {
			f.answer = func(_ *fakeNode, r *api.Request) *api.Response {
				if r.GetWrite() != nil {
					return refusal(api.Cause_TIMED_OUT)
				}
				return nil
			}
		})
		issue(within(t, time.Second), c, keyOn(1), "given up").saved(t)
		lost := []*future{issue(t.Context(), c, key, "lost"), issue(t.Context(), c, key, "lost")}
		time.Sleep(5 * time.Second)
		f.with(func() {
			f.slept += 2 * fakeWindow
			f.doubtOldIDs()
		})

		issue(t.Context(), c, keyOn(1), "new").applied(t)
		for _, w := range lost {
			requireOnly(t, w.wait(t), ErrNotApplied)
		}
		again, err := c.Retry(within(t, time.Minute), SavedWrite{ID: before.ID, Ops: []Op{Append("log", "before")}})
		require.NoError(t, err)
		require.Len(t, again.Results, 1)
		_, err = c.Cancel(within(t, time.Minute), before.ID)
		require.NoError(t, err)
		require.Equal(t, []string{"before"}, f.history(key))
		require.Equal(t, []string{"new"}, f.history(keyOn(1)))
	})
}

// The id is past its window, and not yet past the grace. A look-up settles nothing, so the write must keep its place.
func TestAWriteThatIsStillOpenKeepsItsPlaceAfterALookUp(t *testing.T) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		c := f.dial(config)
		f.with(func() {
			f.answer = func(_ *fakeNode, r *api.Request) *api.Response {
				if r.GetWrite() != nil {
					return refusal(api.Cause_RESTORING)
				}
				return nil
			}
		})
		first := issue(t.Context(), c, key, "first")
		time.Sleep(time.Second)
		f.with(func() {
			f.slept += fakeWindow
			f.doubtOldIDs()
		})
		second := issue(t.Context(), c, key, "second")
		time.Sleep(10 * time.Second)
		require.Empty(t, f.history(key))
		f.with(func() { f.answer = nil })
		first.applied(t)
		second.applied(t)
		require.Equal(t, []string{"first", "second"}, f.history(key))
	})
}
