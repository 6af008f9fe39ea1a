package store

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/storage/state"
)

// taped keeps the entries that are applied to a store.
type taped struct {
	state.Store
	entries [][]byte
}

func (t *taped) Apply(shard uint32, data []byte) {
	t.entries = append(t.entries, bytes.Clone(data))
	t.Store.Apply(shard, data)
}

func (t *taped) next() (data []byte, err error) {
	if len(t.entries) == 0 {
		return nil, io.EOF
	}
	data, t.entries = t.entries[0], t.entries[1:]
	return data, nil
}

func TestASnapshotAndItsLaterEntriesMakeTheShard(t *testing.T) {
	for seed := range uint64(20) {
		w, model := newWriter(seed), state.NewMemory()
		w.expiring = seed%2 == 0
		from, _ := mustOpen(t, testConfig(newMemDisk()))
		to, _ := mustOpen(t, testConfig(newMemDisk()))
		write := func(s state.Store) {
			for range w.random.IntN(40) {
				w.write(s, model, 0, 3)
				if w.random.IntN(8) == 0 {
					require.NoError(t, from.BeginCheckpoint(state.Checkpoint{})())
				}
			}
		}
		write(from)
		image, err := export(from, 0)
		require.NoError(t, err)
		log := &taped{Store: from}
		write(log)
		require.NoError(t, model.BeginCheckpoint(state.Checkpoint{})()) // Only then does it know its deadlines.

		staged, err := to.Stage(0, bytes.NewReader(image))
		require.NoError(t, err)
		require.NoError(t, to.Extend(staged, log.next))
		require.NoError(t, to.Replace([]state.Replacement{{Data: staged}}))
		require.NoError(t, w.compare(to, model, 0, 0), "seed %d", seed)
		tidyFully(t, to)
		require.NoError(t, w.compare(to, model, 0, 0), "seed %d", seed)

		want, err := model.Latest(0, 1<<30)
		require.NoError(t, err)
		slices.SortFunc(want, func(a, b state.Head) int { return state.CompareKeys([]byte(a.Key), []byte(b.Key)) })
		for _, s := range []*Store{from, to} {
			require.Equal(t, want, scan(t, s, ""), "seed %d", seed)
			if len(want) > 1 {
				require.Equal(t, want[1:], scan(t, s, want[0].Key), "seed %d", seed)
			}
			require.NoError(t, s.Close())
		}
	}
}

func scan(t *testing.T, s *Store, after string) (heads []state.Head) {
	snapshot := s.Export(0)
	defer snapshot.Close()
	require.NoError(t, s.Scan(snapshot, after, func(key, head []byte) error {
		heads = append(heads, state.Head{Key: string(key), Value: bytes.Clone(head)})
		return nil
	}))
	return heads
}
