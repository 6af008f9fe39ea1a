package conformance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestABackupOf100FindsTheSecondID saves a file whose first write has an id that never arrives. 1.0.0 then sends both writes, under a new identity.
func TestABackupOf100FindsTheSecondID(t *testing.T) {
	withEach(t, releases[:1], func(t *testing.T, older, newer string) {
		r := newRig(t, older, window, 1)
		settings, path := withOutbox(t)
		r.network.setOnline(false)
		d := r.start(settings)
		d.put(parcel, "1")
		d.put(parcel, "2")
		r.network.trap(leaving, d.kill)
		r.network.setOnline(true)
		_, replied := d.try("wait", object{"number": 1})
		require.False(t, replied)
		backup := copyOf(t, path)
		time.Sleep(pastWindow)
		requireApplied(t, r.start(settings).wait(2), collected(2)...)

		r.command = newer
		d = r.start(backup)
		require.Equal(t, "EXPIRED", d.wait(1).Outcome)
		require.Equal(t, "EXPIRED", d.wait(2).Outcome)
		r.requireStored(parcel, "1", "2")
	})
}

// TestABackupOf110OutlastsItsOutcomes has a write that leaves an event, and one that leaves only a total.
func TestABackupOf110OutlastsItsOutcomes(t *testing.T) {
	withEach(t, releases[1:2], func(t *testing.T, older, newer string) {
		t.Run("outcomes-forgotten", func(t *testing.T) {
			r := newRig(t, older, window, 1)
			settings, path := withOutbox(t)
			r.network.setOnline(false)
			d := r.start(settings)
			d.put(parcel, "1")
			d.do("put", object{"key": "hub", "note": "", "ops": []object{add("bags", 1)}})
			d.kill()
			backup := copyOf(t, path)
			r.network.setOnline(true)
			d = r.start(settings)
			for _, sent := range []reply{d.wait(1), d.wait(2)} {
				require.Equal(t, "APPLIED", sent.Outcome)
				require.Eventually(t, func() bool { return d.do("outcome", object{"id": sent.ID}).Outcome == "EXPIRED" }, patience, 200*time.Millisecond)
			}

			r.command = newer
			d = r.start(backup)
			require.Equal(t, "EXPIRED", d.wait(1).Outcome)
			require.Equal(t, "EXPIRED", d.wait(2).Outcome)
			r.requireStored(parcel, "1")
			requireApplied(t, d.write("hub", add("bags", 1)), "2")
		})
	})
}
