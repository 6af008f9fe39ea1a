//go:build ignore

package machine

import (
	"os"
	"testing"
)

func TestAFarewellThatARecoveryLoses(t *testing.T) {
	w := newWorld(t, 1, 2)
	d := w.newDevice(file{}).open()
	key, claims := d.keyApartFromClaims()
	d.scanOffline(key)
	backup := d.copy()
	w.drain(minute)
	w.restore(0)
	d.open().scan(key)
	w.drain(5 * second)
	d.close()
	w.sleep(minute)
	if os.Getenv("CONTROL") == "" {
		w.recover(claims, 0)
	}
	w.newDevice(backup).open()
	w.drain(minute)
	if log := w.shardOf(key).log; log[len(log)-1].scan == w.scans[0] {
		t.Fatal("the undone write applied after the later one")
	}
}
