package test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func TestRestartsOnATmpfsLeaveTheReserve(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Shards: 1})
	small := c.Node("n3")
	c.onSmallDisk(small)
	c.awaitStatus("healthy")
	free := func() int64 {
		var disk syscall.Statfs_t
		require.NoError(t, syscall.Statfs(small.Dir, &disk))
		return int64(disk.Bavail) * int64(disk.Bsize)
	}
	before := free()
	for range 4 {
		small.Kill()
		c.restart(small)
		c.awaitStatus("healthy")
	}
	require.Less(t, before-free(), int64(3<<19))
}
