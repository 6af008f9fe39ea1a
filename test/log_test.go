package test

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func TestNodeGoesOnWhileItsLogIsBlocked(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{})
	n3 := c.Node("n3")
	require.NoError(t, n3.Stop())

	// Its log becomes a pipe that is full, and that nobody reads.
	pipe := filepath.Join(t.TempDir(), "log")
	require.NoError(t, syscall.Mkfifo(pipe, 0o600))
	fd, err := syscall.Open(pipe, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	require.NoError(t, err)
	defer syscall.Close(fd)
	for err == nil {
		_, err = syscall.Write(fd, []byte{'\n'})
	}
	require.ErrorIs(t, err, syscall.EAGAIN)
	require.NoError(t, os.Remove(n3.Log))
	require.NoError(t, os.Symlink(pipe, n3.Log))
	require.NoError(t, n3.Restart())
	// A failed test reads the log.
	require.NoError(t, os.Remove(n3.Log))

	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	require.NoError(t, n3.WaitReady(ctx))
	c.collect(n3, parcel)
	require.NoError(t, n3.Stop())
}
