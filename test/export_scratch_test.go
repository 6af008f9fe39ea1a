package test

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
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

	for _, end := range []syscall.Signal{syscall.SIGPIPE, syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM, syscall.SIGKILL} {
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
		export := exec.CommandContext(ctx, binary, "export", "--from", dir, "--scratch", scratch)
		least := int64(1)
		if export.Stdout = writer; end == syscall.SIGTERM {
			export.Stderr, least = writer, 0 // It stalls before it has read anything.
		}
		require.NoError(t, export.Start())
		require.NoError(t, writer.Close())
		require.Eventually(t, func() bool { return hasFilled(export.Process.Pid, scratch, least) }, patience, 10*time.Millisecond)
		if end == syscall.SIGPIPE {
			require.NoError(t, reader.Close())
		} else {
			require.NoError(t, export.Process.Signal(end))
		}
		require.Error(t, export.Wait())
		require.NoError(t, ctx.Err(), "it did not end at %v", end)
		left, err := os.ReadDir(scratch)
		require.NoError(t, err)
		for _, file := range left { // A file has a name for a moment, before its first byte.
			content, err := os.ReadFile(filepath.Join(scratch, file.Name()))
			require.NoError(t, err, "after %v", end)
			require.Empty(t, content, "after %v", end)
		}
	}
}

// hasFilled reports whether a process has a file open that has at least so many bytes, and is or was under dir.
func hasFilled(pid int, dir string, least int64) bool {
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	return slices.ContainsFunc(descriptors, func(descriptor string) bool {
		path, _ := os.Readlink(descriptor)
		info, err := os.Stat(descriptor)
		return err == nil && strings.HasPrefix(path, dir) && info.Mode().IsRegular() && info.Size() >= least
	})
}
