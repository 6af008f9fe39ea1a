package conformance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestASoundOlderFileOutlastsAllOutcomes has a bare move of a field that exists, which would leave no sign if it had been sent.
func TestASoundOlderFileOutlastsAllOutcomes(t *testing.T) {
	withEach(t, releases[:2], func(t *testing.T, older, newer string) {
		t.Run("outcomes-forgotten", func(t *testing.T) {
			r := newRig(t, older, window, 1)
			settings, _ := withOutbox(t)
			r.network.setOnline(false)
			d := r.start(settings)
			d.do("put", object{"key": parcel, "note": "", "ops": []object{move("state", "out", "delivered")}})
			d.kill()
			r.network.setOnline(true)

			r.command = newer
			others, _ := withOutbox(t)
			d = r.start(others)
			awaitForgotten(t, d, d.write(parcel, move("state", "", "out")))
			require.Equal(t, "APPLIED", r.start(settings).wait(1).Outcome)
			require.Equal(t, "APPLIED", d.write(parcel, move("state", "delivered", "paid")).Outcome)
		})
	})
}

func awaitForgotten(t *testing.T, d *driver, sent reply) {
	require.Equal(t, "APPLIED", sent.Outcome)
	require.Eventually(t, func() bool { return d.do("outcome", object{"id": sent.ID}).Outcome == "EXPIRED" }, patience, 200*time.Millisecond)
}

// TestABackupOf110OutlastsItsOutcomes has a write that leaves an event.
func TestABackupOf110OutlastsItsOutcomes(t *testing.T) {
	withEach(t, releases[1:2], func(t *testing.T, older, newer string) {
		t.Run("outcomes-forgotten", func(t *testing.T) {
			r := newRig(t, older, window, 1)
			settings, path := withOutbox(t)
			r.network.setOnline(false)
			d := r.start(settings)
			d.put(parcel, "1")
			d.kill()
			backup := copyOf(t, path)
			r.network.setOnline(true)
			d = r.start(settings)
			awaitForgotten(t, d, d.wait(1))

			r.command = newer
			d = r.start(backup)
			require.Equal(t, "EXPIRED", d.wait(1).Outcome)
			r.requireStored(parcel, "1")
		})
	})
}
