package node

import (
	"context"
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDataSetAsideGoesEarlyOnlyIfItMustAndMay(t *testing.T) {
	const size = 1 << 20
	for name, c := range map[string]struct {
		free, total       uint64
		allOwned, deleted bool
	}{
		"the disk is filling":        {free: size / 4, total: 2 * size, allOwned: true, deleted: true},
		"a shard has no owner":       {free: size / 4, total: 2 * size},
		"there is room for a while":  {free: size / 2, total: 2 * size, allOwned: true},
		"there is room for the data": {free: 2 * size, total: 100 * size, allOwned: true},
	} {
		t.Run(name, func(t *testing.T) {
			d := &directory{root: t.TempDir(), logger: slog.New(slog.DiscardHandler)}
			require.NoError(t, os.Mkdir(d.path(""), 0o755))
			require.NoError(t, os.WriteFile(d.path("log"), make([]byte, size), 0o644))
			require.NoError(t, d.setAside())
			usage := func() (vfs.DiskUsage, error) { return vfs.DiskUsage{AvailBytes: c.free, TotalBytes: c.total}, nil }
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				d.makeRoom(ctx, usage, func() bool { return c.allOwned })
			})
			require.Equal(t, c.deleted, len(d.listSetAside()) == 0)
		})
	}
}
