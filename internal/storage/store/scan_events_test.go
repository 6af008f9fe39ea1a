package store

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/operation"
	fields "github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A history may be trimmed, deleted or erased in the buffer or in any segment, and then grow again.
func TestAScanHasTheEventsThatReadsHave(t *testing.T) {
	keys, histories := []string{"a", "b", "c"}, []string{"h", "i", "aa"}
	for seed := range uint64(40) {
		random, model := rand.New(rand.NewPCG(seed, 0)), state.NewMemory()
		s, _ := mustOpen(t, testConfig(newMemDisk()))
		for step := range uint64(120) {
			key, field := keys[random.IntN(len(keys))], histories[random.IntN(len(histories))]
			head, _ := model.Head(0, key)
			op := api.NewAppend(field, fmt.Sprint("event ", step))
			if roll := random.IntN(12); roll == 0 {
				op = &api.Op{Op: &api.Op_Delete{Delete: &api.Delete{Field: field}}}
			} else if roll == 1 {
				op = &api.Op{Op: &api.Op_Trim{Trim: &api.Trim{Field: field, Before: random.Uint64N(10)}}}
			}
			effect, err := new(fields.Evaluator).Evaluate(head, operation.Pack(nil, op), new(entry.Times), 0)
			require.NoError(t, err)
			w := entry.Write{Client: []byte("scanner"), Seq: step + 1, Key: []byte(key), Head: effect.ApplyTo(head), Events: effect.Events}
			if len(w.Head) == 0 || random.IntN(30) == 0 {
				w = entry.Write{Key: w.Key}
			}
			data := entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &w)
			s.Apply(0, data)
			model.Apply(0, data)
			if random.IntN(10) == 0 {
				checkpoint := state.Checkpoint{Summaries: []state.Summary{{Data: []byte("summary")}}}
				if step >= seed*3 { // Some histories begin in the tree, and go on in event files.
					checkpoint.Formats = format9
				}
				require.NoError(t, s.BeginCheckpoint(checkpoint)())
			}

			after, want := keys[step%3][:step%2], map[string][]string{}
			for _, key := range keys {
				head, _ := model.Head(0, key)
				for _, field := range histories {
					h := fields.HistoryOf(head, field, 0)
					events, err := model.Events(0, key, field, h.First, h.Length)
					require.NoError(t, err)
					for i := 0; i < len(events) && key > after; i++ {
						want[key+"/"+field] = append(want[key+"/"+field], describeEvent(events[i]))
					}
				}
			}
			require.Equal(t, want, scanEvents(t, s, after), "seed %d, step %d", seed, step)
		}
		require.NoError(t, s.Close())
	}
}

func describeEvent(e *api.Event) string {
	return fmt.Sprintf("%d %s %s %d", e.Position, e.Event, e.Client, e.Seq)
}

func scanEvents(t *testing.T, s *Store, after string) map[string][]string {
	snapshot, got, last := s.Export(0), map[string][]string{}, ""
	defer snapshot.Close()
	require.NoError(t, s.ScanEvents(snapshot, after, true, func(key, _ []byte, events state.EventWalk) error {
		return events(func(field string, e *api.Event) error {
			name := strings.Join([]string{string(key), field}, "/")
			require.True(t, name == last || got[name] == nil, "%s comes twice", name)
			got[name], last = append(got[name], describeEvent(e)), name
			return nil
		})
	}))
	return got
}
