package outbox_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

func TestAnOutboxThatHasFilledItsDiskCanEmpty(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if err := syscall.Mount("none", dir, "tmpfs", 0, "size=3m"); err != nil {
		t.Skip("a small disk needs root: ", err)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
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
