//go:build ignore

package machine

import (
	"os"
	"testing"
)

func TestABackupWhoseFloorARestoreHasDropped(t *testing.T) {
	w := newWorld(t, 1, 2)
	d := w.newDevice(file{}).open()
	if key, _ := d.keyApartFromClaims(); os.Getenv("CONTROL") == "" {
		runFast(w, d, key)
	} else {
		d.scan(key)
		w.drain(5 * second)
		w.sleep(minute)
		w.restore(0)
	}
	backup := loseAClaim(w, d)
	w.sleep(2 * hour)
	w.newDevice(backup).open()
	w.drain(hour)
	w.check()
}
