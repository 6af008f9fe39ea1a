package test

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// A slow bucket takes longer over the first part of an image than a node waits for a peer. It counts how often that part passes.
type slowBucket struct {
	bucket.Bucket
	first      atomic.Pointer[string]
	puts, gets atomic.Int64
}

func (b *slowBucket) Put(ctx context.Context, name string, data []byte) error {
	if len(data) > 1<<20 {
		if b.puts.Add(1); b.first.CompareAndSwap(nil, &name) {
			_ = sleep.For(ctx, timeout.Stuck+3*time.Second)
		}
	}
	return b.Bucket.Put(ctx, name, data)
}

// Get is slow the second time, as the first is a restore's check.
func (b *slowBucket) Get(ctx context.Context, name string) ([]byte, error) {
	if name == *b.first.Load() && b.gets.Add(1) == 2 {
		_ = sleep.For(ctx, timeout.Stuck+3*time.Second)
	}
	return b.Bucket.Get(ctx, name)
}

func TestNodesWaitForASlowDestination(t *testing.T) {
	effort.SkipUnlessThorough(t)
	const parts = 3 // More than the sockets hold.
	old := start(t, devcluster.Config{Nodes: 1, Shards: 1, Window: shortWindow})
	node := old.Node("n1")
	for i := range 480 {
		var text strings.Builder
		for text.Len() < 50_000 {
			text.WriteString(rand.Text())
		}
		w := write{Client: fmt.Sprint("scanner-", i), Seq: old.now(node), Key: fmt.Sprint("parcel/", i), Ops: []op{event(text.String())}}
		require.Equal(t, "APPLIED", old.write(node, w).Outcome)
	}
	dir, err := bucket.Open(t.TempDir())
	require.NoError(t, err)
	slow, say := &slowBucket{Bucket: dir}, func(string) {}
	require.NoError(t, backup.Take(t.Context(), backup.Config{Client: &admin.Client{Addr: node.URL()}, To: slow, Interval: time.Second, Say: say}))
	require.EqualValues(t, parts, slow.puts.Load(), "the image was begun again")

	fresh := old.another(devcluster.Config{Nodes: 1, Shards: 1})
	_, err = backup.Restore(t.Context(), backup.RestoreConfig{Client: &admin.Client{Addr: fresh.Node("n1").URL()}, From: slow, Say: say})
	require.NoError(t, err)
	require.EqualValues(t, 2, slow.gets.Load(), "the shard was sent again")
	require.Equal(t, old.export(), fresh.export())
}
