package store

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/invariants"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

var busySteps = flag.Int("steps", 150/thinning, "how many steps each shard takes in TestEverythingAtOnce")

var delaySeed = flag.Uint64("seed", 0, "the seed of the tests on a slow disk")

// busyStore is a store and its model, under no more locks than state.Store asks for.
type busyStore struct {
	disk    *memDisk
	store   *Store
	model   *state.Memory
	formats cluster.Formats
	// applying keeps writes from the start of a checkpoint, and job lets one checkpoint or Replace run.
	applying sync.RWMutex
	job      sync.Mutex
	writers  [testShards]*writer
}

// TestEverythingAtOnce has writes, erasures, reads, snapshots, checkpoints and
// tidying overlap, which TestAgreesWithMemory does one by one. Crashes fall among them.
func TestEverythingAtOnce(t *testing.T) {
	t.Parallel()
	everythingAtOnce(t, rand.Uint64(), formatsOf(t), 0)
}

// A job can look in the midst of a commit only if that takes time. Trims give the sweeps work as shards arrive.
func TestEverythingAtOnceOnASlowDisk(t *testing.T) {
	t.Parallel()
	for range effort.Of(4, 24) {
		seed := cmp.Or(*delaySeed, rand.Uint64())
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			everythingAtOnce(t, seed, format9, 3*time.Millisecond)
		})
	}
}

func everythingAtOnce(t *testing.T, seed uint64, formats cluster.Formats, longestSync time.Duration) {
	b := &busyStore{disk: newMemDisk(), model: state.NewMemory(), formats: formats}
	config := testConfig(b.disk)
	if longestSync > 0 {
		config.FS = invariants.Delayed(b.disk, seed, longestSync)
	}
	config.FilterMemory = 256
	config.Compress = func() bool { return rand.IntN(2) == 0 }
	b.store, _ = mustOpen(t, config)
	defer b.store.Close()
	if longestSync > 0 {
		b.store.PurgeWithin(0, 0)
	}
	for shard := range b.writers {
		b.writers[shard] = newWriter(seed + uint64(shard))
		b.writers[shard].expiring, b.writers[shard].dropping = true, longestSync > 0
	}

	var shards, checkpoints errgroup.Group
	for shard := range uint32(testShards) {
		shards.Go(func() error { return b.runShard(shard) })
	}
	ctx, stop := context.WithCancel(t.Context())
	checkpoints.Go(func() error { return b.runCheckpoints(ctx, newWriter(seed)) })
	err := shards.Wait()
	stop()
	require.NoError(t, checkpoints.Wait(), "seed %d", seed)
	require.NoError(t, err, "seed %d", seed)
	require.NoError(t, b.store.failure.check(), "seed %d", seed)
	require.NoError(t, b.store.Scrub(), "seed %d", seed)
}

func (b *busyStore) runShard(shard uint32) error {
	w := b.writers[shard]
	for range *busySteps {
		b.applying.RLock()
		w.write(b.store, b.model, shard, w.random.IntN(12))
		b.applying.RUnlock()

		var err error
		switch draw := w.random.IntN(40); {
		case draw == 0:
			err = b.replace(shard, nil, nil)
		case draw < 6:
			err = b.move(shard, draw == 1)
		case draw < 16:
			// Deadlines change with each checkpoint, so only a crashed store's are compared.
			err = (&writer{random: w.random, now: w.now}).compare(b.store, b.model, shard, 0)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// move replaces a shard with its own snapshot, unless that is discarded.
func (b *busyStore) move(shard uint32, discard bool) error {
	var staged [2]state.Staged
	for i, s := range []state.Store{b.store, b.model} {
		stream, err := export(s, shard)
		if err != nil {
			return err
		}
		if staged[i], err = s.Stage(shard, bytes.NewReader(stream)); err != nil {
			return err
		}
	}
	if discard {
		staged[0].Discard()
		return nil
	}
	return b.replace(shard, staged[0], staged[1])
}

func (b *busyStore) replace(shard uint32, stored, modelled state.Staged) error {
	b.job.Lock()
	defer b.job.Unlock()
	summary := state.Summary{Shard: shard, Data: []byte("replaced")}
	if err := b.store.Replace([]state.Replacement{{Summary: summary, Data: stored}}); err != nil {
		return err
	}
	return b.model.Replace([]state.Replacement{{Summary: summary, Data: modelled}})
}

func (b *busyStore) runCheckpoints(ctx context.Context, reader *writer) error {
	reader.expiring = true
	for n := uint64(1); ctx.Err() == nil; n++ {
		image, durable, err := b.checkpoint(n, reader)
		if err != nil {
			return err
		}
		if image == nil {
			continue
		}
		crashed, checkpoint, err := Open(testConfig(image))
		if err != nil {
			return err
		}
		err = reader.compareAll(crashed, checkpoint, durable)
		if crashed.Close(); err != nil {
			return fmt.Errorf("after a crash: %w", err)
		}
	}
	return nil
}

// checkpoint now and then returns what a crash would leave, while snapshots are staged and the tidier works.
func (b *busyStore) checkpoint(n uint64, reader *writer) (image *memDisk, durable *state.Memory, err error) {
	b.job.Lock()
	defer b.job.Unlock()
	b.applying.Lock()
	checkpoint := state.Checkpoint{ReplayFrom: n, Formats: b.formats}
	stored, modelled := b.store.BeginCheckpoint(checkpoint), b.model.BeginCheckpoint(checkpoint)
	for _, w := range b.writers {
		reader.now = max(reader.now, w.now)
	}
	b.applying.Unlock()

	if err := stored(); err != nil {
		return nil, nil, err
	}
	if err := modelled(); err != nil || n%fanIn != 0 {
		return nil, nil, err
	}
	durable, _ = b.model.Crash()
	return b.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: reader.random}), durable, nil
}
