package outbox_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func smallDisk(t *testing.T) string {
	dir := t.TempDir()
	if err := syscall.Mount("none", dir, "tmpfs", 0, "size=3m"); err != nil {
		t.Skip("a small disk needs root: ", err)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	return dir
}

// Another program takes whatever is free after each commit, and the outbox is opened again after a kill between its two writes.
func TestAnOutboxEmptiesBesideALog(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	dir := smallDisk(t)
	config := configFor(t, startCluster(t, devcluster.Config{Nodes: 1}).Addresses()...)
	config.Path, config.MaxInFlight = filepath.Join(dir, "outbox.db"), 1
	offline := config
	offline.Client.Dialer = noNetwork
	box := open(t, offline)
	const queued = 150
	var behind []byte
	for range queued {
		behind, _ = os.ReadFile(config.Path + ".copy")
		_, err := box.Put(outbox.Write{Key: "parcel", Ops: []client.Op{client.Append("history", strings.Repeat("x", 3000))}})
		require.NoError(t, err)
	}
	require.NoError(t, box.Close())
	require.NoError(t, os.WriteFile(config.Path+".copy", behind, 0o600))

	log, err := os.Create(filepath.Join(dir, "log"))
	require.NoError(t, err)
	defer log.Close()
	filler := make([]byte, 3<<20)
	fill := func(*api.Request) bool {
		_, _ = log.Write(filler)
		return true
	}
	fill(nil)
	before, err := log.Seek(0, io.SeekEnd)
	require.NoError(t, err)
	config.Client.Tap = tap{request: fill}
	box = open(t, config)
	require.NoError(t, await(t, box, queued).Err)
	for number := range uint64(queued) {
		require.NoError(t, await(t, box, number+1).Err)
		require.NoError(t, box.Forget(number+1))
		fill(nil)
	}
	info, err := log.Stat()
	require.NoError(t, err)
	require.Equal(t, before, info.Size(), "the outbox gave some of its room away")
}

// The files of 1.0.0 end in at most 32 KiB of zeros, and the disk is full when they are first opened.
func TestAnOutboxWithLittleRoomSendsWhatFits(t *testing.T) {
	t.Parallel()
	dir := smallDisk(t)
	config := configFor(t, startCluster(t, devcluster.Config{Nodes: 1}).Addresses()...)
	config.Path = filepath.Join(dir, "outbox.db")
	offline := config
	offline.Client.Dialer = noNetwork
	box := open(t, offline)
	const queued = 20
	for range queued {
		_, err := box.Put(outbox.Write{Key: "parcel", Ops: []client.Op{client.Add("cod", 4000)}})
		require.NoError(t, err)
	}
	require.NoError(t, box.Close())
	require.NoError(t, errors.Join(os.Truncate(config.Path, 32<<10), os.Truncate(config.Path+".copy", 32<<10)))
	require.ErrorIs(t, os.WriteFile(filepath.Join(dir, "photos"), make([]byte, 3<<20), 0o600), syscall.ENOSPC)

	box = open(t, config)
	require.NoError(t, await(t, box, queued).Err)
	for number := range uint64(queued) {
		require.NoError(t, box.Forget(number+1))
	}
}

// The results are kept until the last has come, and each is several times as long as a usual one.
func TestAFullDiskHasRoomForLongResults(t *testing.T) {
	t.Parallel()
	dir := smallDisk(t)
	config := configFor(t, startCluster(t, devcluster.Config{Nodes: 1}).Addresses()...)
	config.Path = filepath.Join(dir, "outbox.db")
	offline := config
	offline.Client.Dialer = noNetwork
	box, write := open(t, offline), outbox.Write{Key: "parcel"}
	for i := range 30 {
		write.Ops = append(write.Ops, client.Set(fmt.Sprint(i), strings.Repeat("x", api.MaxStateSize)))
	}
	const queued = 90
	for range queued {
		_, err := box.Put(write)
		require.NoError(t, err)
	}
	require.NoError(t, box.Close())
	require.ErrorIs(t, os.WriteFile(filepath.Join(dir, "photos"), make([]byte, 3<<20), 0o600), syscall.ENOSPC)

	require.NoError(t, await(t, open(t, config), queued).Err)
}

func TestAnOutboxThatHasFilledItsDiskCanEmpty(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	dir := smallDisk(t)
	config := configFor(t, startCluster(t, devcluster.Config{Nodes: 1}).Addresses()...)
	config.Path = filepath.Join(dir, "outbox.db")

	offline := config
	offline.Client.Dialer = noNetwork
	box, queued := open(t, offline), 0
	for ; ; queued++ {
		_, err := box.Put(outbox.Write{Key: fmt.Sprint(queued), Ops: []client.Op{client.Append("history", strings.Repeat("x", 2000))}})
		if err != nil {
			require.ErrorIs(t, err, outbox.ErrFull)
			break
		}
	}
	require.NoError(t, box.Close())
	require.Greater(t, queued, 100)
	// Another program takes whatever is left.
	require.True(t, errors.Is(os.WriteFile(filepath.Join(dir, "photos"), make([]byte, 3<<20), 0o600), syscall.ENOSPC))

	// It goes on taking whatever comes free, while more Puts are refused.
	photos, err := os.OpenFile(filepath.Join(dir, "photos"), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	var stop atomic.Bool
	var taking sync.WaitGroup
	taking.Go(func() {
		for !stop.Load() {
			_, _ = photos.Write(make([]byte, 4096))
		}
	})
	box = open(t, offline)
	for range 100 {
		_, err := box.Put(outbox.Write{Key: "late", Ops: []client.Op{client.Append("history", strings.Repeat("x", 60_000))}})
		assert.ErrorIs(t, err, outbox.ErrFull)
	}
	stop.Store(true)
	taking.Wait()
	require.NoError(t, errors.Join(photos.Close(), box.Close()))

	box = open(t, config)
	for number := range uint64(queued) {
		require.NoError(t, await(t, box, number+1).Err)
		require.NoError(t, box.Forget(number+1))
	}
}
