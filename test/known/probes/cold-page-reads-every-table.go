//go:build ignore

package store

import (
	"fmt"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

func TestKnownColdPageReadsEveryTable(t *testing.T) {
	const checkpoints = 5
	disk := &waitingDisk{FS: vfs.NewMem()}
	s, _ := mustOpen(t, quietConfig(disk))
	defer s.Close()
	put := func(shard uint32, key string) {
		s.Apply(shard, entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &entry.Write{Key: []byte(key), Head: []byte("head")}))
	}
	shards := make([]uint32, 64)
	for i := range shards {
		shards[i] = uint32(i)
	}
	put(0, "van/17/1Z9")
	for n := range checkpoints {
		for _, shard := range shards {
			put(shard, fmt.Sprint("van/16/", shard, "-", n))
			put(shard, fmt.Sprint("van/18/", shard, "-", n))
		}
		require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
	}
	list := func() {
		disk.reads = 0
		page := firstHeads{through: "van/17/~", most: 100}
		require.NoError(t, s.List(shards, "van/17/", &page, func() {}))
		require.Len(t, page.heads, 1)
	}
	if list(); os.Getenv("CONTROL") != "" {
		list()
	}
	require.Less(t, disk.reads, len(shards), "a page of one record takes %d reads among %d shards", disk.reads, len(shards))
}
