//go:build ignore

package machine

import (
	"os"
	"testing"
)

func TestABackupWhoseClaimIsLostAfterItsOpeningHeardAFastTime(t *testing.T) {
	w := newWorld(t, 1, 2)
	d := w.newDevice(file{}).open()
	if os.Getenv("CONTROL") == "" {
		w.intercept = func(call Call) (*Reply, bool) {
			if call.Kind != Send {
				return nil, false
			}
			r := w.serve(call, []*scan{d.rows[call.Items[0].Number].scan})
			r.Now += hour
			return r, true
		}
	}
	d.scan(here)
	w.drain(5 * second)
	w.intercept = nil

	w.sleep(minute)
	key, claims := d.keyApartFromClaims()
	d.scanOffline(key)
	backup := d.copy()
	w.drain(5 * second)
	w.recover(claims, 0)
	w.sleep(2 * hour)
	w.newDevice(backup).open()
	w.drain(hour)
	w.check()
}
