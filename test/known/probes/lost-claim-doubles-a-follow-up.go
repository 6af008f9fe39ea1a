//go:build ignore

package machine

import (
	"os"
	"testing"
)

func TestABackupWhoseClaimIsLostOnAClockThatWentBack(t *testing.T) {
	w := newWorld(t, 1, 2)
	d := w.newDevice(file{}).open()
	key, claims := d.keyApartFromClaims()
	d.scanOffline(key)
	backup := d.copy()
	if os.Getenv("CONTROL") == "" {
		queued := backup.rows[1]
		queued.Since += 2 * w.keep
		backup.rows[1] = queued
	}
	w.drain(5 * second)
	w.recover(claims, 0)
	w.sleep(w.keep + hour)
	w.newDevice(backup).open()
	w.drain(hour)
	w.check()
}
