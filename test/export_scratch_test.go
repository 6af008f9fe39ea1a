package test

import (
	"context"
	"crypto/rand"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

func TestAnExportThatIsCutShortLeavesNothingInTheClear(t *testing.T) {
	c, dir := start(t, devcluster.Config{Nodes: 1, Shards: 2}), t.TempDir()
	c.collect(c.Node("n1"), rand.Text())
	begin(t, nil, "backup", "--to", dir, c.addr()).succeeds()
	// Under nohup, the export would otherwise inherit that the signal is ignored.
	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)
	defer signal.Stop(hangUps)

	for _, end := range []syscall.Signal{syscall.SIGPIPE, syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM} {
		// The pipe is full, so the export cannot end by itself.
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		defer reader.Close()
		raw, err := writer.SyscallConn()
		require.NoError(t, err)
		require.NoError(t, raw.Write(func(fd uintptr) bool {
			_, err := syscall.Write(int(fd), []byte{0})
			for err == nil {
				_, err = syscall.Write(int(fd), []byte{0})
			}
			return true
		}))

		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		scratch := t.TempDir()
		isEmpty := func() bool {
			entries, err := os.ReadDir(scratch)
			return err == nil && len(entries) == 0
		}
		export := exec.CommandContext(ctx, binary, "export", "--from", dir, "--scratch", scratch)
		if export.Stdout = writer; end == syscall.SIGTERM {
			export.Stderr = writer
		}
		require.NoError(t, export.Start())
		require.NoError(t, writer.Close())
		require.Eventually(t, func() bool { return !isEmpty() }, patience, 10*time.Millisecond)
		if end == syscall.SIGPIPE {
			require.NoError(t, reader.Close())
		} else {
			require.NoError(t, export.Process.Signal(end))
		}
		if end == syscall.SIGINT {
			time.Sleep(100 * time.Millisecond) // Two signals at once count as one.
			require.NoError(t, export.Process.Signal(syscall.SIGTERM))
		}
		require.Error(t, export.Wait())
		require.NoError(t, ctx.Err(), "it did not end at %v", end)
		require.True(t, isEmpty(), "after %v", end)
	}
}
