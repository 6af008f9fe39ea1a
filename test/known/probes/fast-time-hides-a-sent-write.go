//go:build ignore

package machine

import (
	"os"
	"testing"
)

func TestAFloorThatARestoreOrARecoveryMayHaveDropped(t *testing.T) {
	w, ahead := newWorld(t, 1, 2), int64(hour)
	if os.Getenv("CONTROL") != "" {
		ahead = 0
	}
	newer, home, claims := sendFromAnOlderCopy(w, w.newDevice(file{}).open(), ahead)
	w.sleep(2 * hour)
	w.recover(claims, 0)
	w.recover(home, w.now)
	w.newDevice(newer).open()
	w.drain(hour)
	w.check()
}
