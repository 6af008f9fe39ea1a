package test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/storage/directory"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// hogDisk takes the last byte of a small disk, and all that becomes free, until makeRoom.
func (c cluster) hogDisk(node *devcluster.Node) (makeRoom func()) {
	require.Eventually(c.t, func() bool {
		info, err := os.Stat(directory.Ballast(node.Dir))
		return err == nil && info.Size() > 0
	}, patience, 50*time.Millisecond)
	file, err := os.Create(filepath.Join(node.Dir, "filler"))
	require.NoError(c.t, err)
	zeros := make([]byte, 128<<20)
	_, err = file.Write(zeros)
	require.ErrorIs(c.t, err, syscall.ENOSPC)
	ctx, stop := context.WithCancel(c.t.Context())
	var hog sync.WaitGroup
	hog.Go(func() {
		defer file.Close()
		for sleep.For(ctx, 10*time.Millisecond) == nil {
			_, _ = file.Write(zeros)
		}
	})
	return func() {
		stop()
		hog.Wait()
		require.NoError(c.t, os.Remove(file.Name()))
	}
}

func (c cluster) starts(node *devcluster.Node) int {
	log, err := os.ReadFile(node.Log)
	require.NoError(c.t, err)
	return bytes.Count(log, []byte("msg=starting"))
}

func TestNodeRunsAndStartsOnADiskWithoutAFreeByte(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Shards: 4})
	n1, small := c.Node("n1"), c.Node("n3")
	c.onSmallDisk(small)
	before, makeRoom := c.starts(small), c.hogDisk(small)
	w, original := c.collect(n1, parcel)
	c.awaitUnready(small, "the disk is full")
	small.Kill()
	require.NoError(t, small.Restart())
	c.awaitUnready(small, "the disk is full")

	makeRoom()
	c.awaitStatus("healthy")
	c.requireOriginal(small, w, original)
	require.Equal(t, before+1, c.starts(small))
}

func TestNodeWhoseBallastIsSpentWaitsForRoom(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Shards: 1})
	small := c.Node("n3")
	c.onSmallDisk(small)
	w, original := c.collect(small, parcel)
	before, makeRoom := c.starts(small), c.hogDisk(small)
	small.Kill()
	require.NoError(t, os.Rename(directory.Ballast(small.Dir), filepath.Join(small.Dir, "taken")))
	require.NoError(t, small.Restart())
	c.awaitStatus("n3 can't use its directory")
	c.awaitUnready(small, "no space left on device")
	waiting := c.starts(small)
	require.Greater(t, waiting, before)

	makeRoom()
	c.awaitStatus("healthy")
	c.requireOriginal(small, w, original)
	require.Equal(t, waiting, c.starts(small))
}

func TestNodeRunsOnWhenABurstFillsItsDisk(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Shards: 4})
	n1, small := c.Node("n1"), c.Node("n3")
	c.onSmallDisk(small)
	for shard := range 4 {
		begin(t, nil, "shard", "move", fmt.Sprint(shard), "--to", "n3,n1,n2", c.addr()).succeeds()
	}
	c.fillDisk(small, 8<<20)
	before := c.starts(small)
	var burst []write
	for i := range 80 {
		burst = append(burst, c.photos(n1, i))
	}
	var cameras sync.WaitGroup
	for _, w := range burst {
		cameras.Go(func() { assert.Equal(t, "APPLIED", c.write(n1, w).Outcome) })
	}
	cameras.Wait()
	c.awaitUnready(small, "the disk is full")
	w, original := c.collect(n1, parcel)

	require.NoError(t, os.Remove(filepath.Join(small.Dir, "filler")))
	c.awaitStatus("healthy")
	c.requireOriginal(small, w, original)
	require.Equal(t, before, c.starts(small))
}
