package store

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

func TestDecidedFindsAllOfANamesRecords(t *testing.T) {
	s, _ := mustOpen(t, testConfig(newMemDisk()))
	defer s.Close()
	model, w := state.NewMemory(), newWriter(1)
	names := []string{"a/", "va/", "van/", "van", "van1/", "zebra/"}
	for seq := range uint64(2050) {
		client := pick(w, names) + fmt.Sprint(w.random.IntN(1<<w.random.IntN(20)))
		data := entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &entry.Write{
			Client: []byte(client), Seq: seq + 1, Completion: entry.Completion{Fingerprint: seq, Answer: []byte{0}},
		})
		shard := w.random.Uint32N(3)
		s.Apply(shard, data)
		model.Apply(shard, data)
		if seq%500 == 499 {
			require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
		}
	}
	for shard := range uint32(4) {
		for _, name := range append(names, "none/", "") {
			decided := func(from state.Reader) (all []string) {
				require.NoError(t, from.Decided(shard, name, 700, func(d state.Decision) { all = append(all, fmt.Sprint(d)) }))
				return all
			}
			require.ElementsMatch(t, decided(model), decided(s), "%s in shard %d", name, shard)
		}

		want := map[string]bool{}
		require.NoError(t, model.Decided(shard, "", 700, func(d state.Decision) { want[fmt.Sprint(d)] = true }))
		for _, from := range []state.Reader{model, s} {
			for _, limit := range []int{1, 20, 5000} {
				got, pieces := map[string]bool{}, 0
				for next := ""; pieces == 0 || next != ""; pieces++ {
					var err error
					next, err = from.DecidedPiece(shard, next, 700, limit, func(d state.Decision) { got[fmt.Sprint(d)] = true })
					require.NoError(t, err)
				}
				require.Equal(t, want, got, "shard %d in pieces of %d", shard, limit)
				require.Equal(t, len(want) > limit, pieces > 1)
			}
		}
	}
}
