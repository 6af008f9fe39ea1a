//go:build ignore

package machine

import (
	"os"
	"testing"

	"github.com/parcelwise/waybill/api"
)

func TestAFloorThatIsAFastTime(t *testing.T) {
	w, ahead := newWorld(t, 1, 2), int64(hour)
	if os.Getenv("CONTROL") != "" {
		ahead = 0
	}
	w.tables = true
	const stream = "van/of-1.3.0"
	d, claims, key := w.newDevice(file{}), w.shardOf(api.ClaimKey(stream)), here
	if w.shardOf(key) == claims {
		key = there
	}
	d.queue(w.newScan(key), Write{Stream: stream, Lineage: w.lineage(), Floor: w.now + ahead})
	backup := d.copy()
	d.open().drain(minute)
	w.sleep(2 * hour)
	w.recover(claims, 0)
	w.newDevice(backup).open()
	w.drain(hour)
	w.check()
}
