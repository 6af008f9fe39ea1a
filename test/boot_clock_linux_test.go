package test

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

func TestTheBackupsMachineSeesThatAllWallClocksWentBack(t *testing.T) {
	shape := devcluster.Config{Nodes: 1, Shards: 1, Window: shortWindow}
	old, dir := start(t, shape), t.TempDir()
	begin(t, nil, "backup", "--to", dir, old.addr()).succeeds()
	editManifest(t, dir, func(m *archive.Manifest) { m.Boot.At += time.Hour.Microseconds() })
	old.destroy()
	begin(t, nil, "restore", "--from", dir, old.another(shape).addr()).fails("the clocks have gone back")
}
