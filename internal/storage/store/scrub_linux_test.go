package store

import (
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// fetchedBy returns how many bytes the kernel has asked a disk for, on behalf of some work.
func fetchedBy(t *testing.T, work func() error) int64 {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &before))
	require.NoError(t, work())
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &after))
	return int64(after.Inblock-before.Inblock) * 512
}

func TestScrubAsksTheDisk(t *testing.T) {
	config := quietConfig(vfs.Default)
	config.Dir = t.TempDir()
	s, _ := mustOpen(t, config)
	defer s.Close()
	require.NoError(t, newWriter(13).fill(s, state.NewMemory(), 500))

	// This leaves the table in the kernel's cache, and shows what it takes to get it there.
	file, err := vfs.Default.Open(vfs.Default.PathJoin(config.Dir, tableOf(s, eventsTable)))
	require.NoError(t, err)
	defer file.Close()
	info, err := file.Stat()
	require.NoError(t, err)
	require.NoError(t, durable.DropCache(file))
	cold := fetchedBy(t, func() error {
		_, err := file.ReadAt(make([]byte, info.Size()), 0)
		return err
	})
	if cold == 0 {
		t.Skip("this file system has no disk, or does not count its reads")
	}
	require.GreaterOrEqual(t, fetchedBy(t, s.Scrub), cold)
}
