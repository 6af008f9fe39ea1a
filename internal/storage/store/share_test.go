package store

import (
	"bytes"
	"runtime/debug"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/cores"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/table"
)

// openUntidied opens a store that is not simulated, and yet has no background work.
func openUntidied(t *testing.T, disk vfs.FS) *Store {
	s := newStore(testConfig(disk))
	require.NoError(t, s.open())
	return s
}

// saveLate makes a checkpoint that the writes overtake once it has saved so many shards.
func saveLate(s *Store, formats cluster.Formats, after int) error {
	const flood = 1 << 30
	saved := 0
	overtake := func(state.Loan) {
		if saved == after {
			s.active.Load().size.Add(flood)
		}
		saved++
	}
	finish := s.BeginCheckpoint(state.Checkpoint{Formats: formats, Borrow: overtake})
	overtake(state.Loan{})
	defer s.active.Load().size.Store(0)
	return finish()
}

func writeToAllShards(w *writer, s *Store, model state.Store) {
	for shard := range uint32(10 * testShards) {
		w.write(s, model, shard%testShards, 3)
	}
}

func TestACheckpointThatLagsSharesItsWorkAndSavesTheSame(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		formats := []cluster.Formats{format9, format9, {}}[seed%3]
		run := func(late bool) (contents [][]byte, byHelpers int64) {
			var created atomic.Int64
			s := openUntidied(t, errorfs.Wrap(newMemDisk(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpCreate && bytes.Contains(debug.Stack(), []byte("shareIfBehind")) {
					created.Add(1)
				}
				return nil
			})))
			defer s.Close()
			w, model := newWriter(seed), state.NewMemory()
			w.expiring, w.dropping = true, true
			for round := range 2 * testShards {
				// The next heads inherit pointers from those that are read.
				for shard := range uint32(testShards) {
					for _, key := range testKeys {
						_, err := s.Head(shard, key)
						require.NoError(t, err)
					}
				}
				writeToAllShards(w, s, model)
				if !late {
					round = -1
				}
				require.NoError(t, saveLate(s, formats, round%testShards))
				require.NoError(t, model.BeginCheckpoint(state.Checkpoint{})())
			}
			for shard := range uint32(testShards) {
				require.NoError(t, w.compare(s, model, shard, 0))
			}
			require.NoError(t, s.Scrub())
			for _, in := range s.view.all() {
				contents = append(contents, plainPacks(t, s, in))
			}
			return contents, created.Load()
		}
		alone, byHelpers := run(false)
		require.Zero(t, byHelpers)
		shared, byHelpers := run(true)
		require.Equal(t, cores.Count() > 1, byHelpers > 0)
		require.Equal(t, alone, shared)
	}
}

func TestASharedCheckpointCommitsNothingIfAnyTableFails(t *testing.T) {
	t.Parallel()
	for failing := range int64(3) {
		var created atomic.Int64
		disk := newMemDisk()
		s := openUntidied(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if _, isTable := table.ParseName(disk.PathBase(op.Path)); isTable && op.Kind == errorfs.OpCreate && created.Add(1) == failing+1 {
				return errorfs.ErrInjected
			}
			return nil
		})))
		writeToAllShards(newWriter(1), s, state.NewMemory())
		require.ErrorIs(t, saveLate(s, format9, 0), errorfs.ErrInjected)
		require.Empty(t, s.view.all())
		_ = s.Close() // It has failed.
		names, err := disk.List(testDir)
		require.NoError(t, err)
		for _, name := range names {
			_, isTable := table.ParseName(name)
			require.False(t, isTable, name)
		}
	}
}
