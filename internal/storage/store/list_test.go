package store

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/operation"
	fields "github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// firstHeads is a state.Collector for so many live records of one shard.
type firstHeads struct {
	through string
	most    int
	heads   []state.Head
}

func (c *firstHeads) Begin() {}

func (c *firstHeads) Through() string { return c.through }

func (c *firstHeads) Take(_ uint32, key, head []byte) {
	if len(head) == 0 {
		return
	}
	if c.heads = append(c.heads, state.Head{Key: string(key), Value: slices.Clone(head)}); len(c.heads) == c.most {
		c.through = string(key)
	}
}

// compareList lists all of a shard, and then a random part.
func (w *writer) compareList(s *Store, model state.Reader, shard uint32) error {
	keys := slices.Sorted(slices.Values(testKeys))
	pick := int(w.now) + int(shard) // A draw would change what each seed goes on to do.
	for _, part := range []struct {
		from, through string
		most          int
	}{{"", keys[len(keys)-1], len(keys)}, {keys[pick%len(keys)], keys[pick/3%len(keys)], 1 + pick%5}} {
		want, got := firstHeads{through: part.through, most: part.most}, firstHeads{through: part.through, most: part.most}
		for _, key := range keys {
			if head, _ := model.Head(shard, key); part.from <= key && key <= want.through {
				want.Take(shard, []byte(key), head)
			}
		}
		if err := s.List([]uint32{shard}, part.from, &got, func() {}); err != nil {
			return err
		}
		if !reflect.DeepEqual(want, got) {
			return fmt.Errorf("%w: shard %d, list %#v: %q, not %q", errDiffers, shard, part, got.heads, want.heads)
		}
	}
	return nil
}

// Lists from random keys leave gaps behind for each other, in many packs of several levels.
func TestListFromAnyKey(t *testing.T) {
	s, _ := mustOpen(t, stepwise(testConfig(newMemDisk())))
	defer s.Close()
	w, heads := newWriter(1), map[string][]byte{}
	anyKey := func() string { return fmt.Sprint(w.random.IntN(3000)) }
	for round := range 30 {
		for range pick(w, []int{3, 30, 30, 100, 700}) {
			write := &entry.Write{Key: []byte(anyKey())}
			if w.now++; w.random.IntN(3) > 0 {
				ops := operation.Pack(nil, &api.Op{Op: &api.Op_Add{Add: &api.Add{Field: anyKey(), Amount: 1}}})
				effect, err := new(fields.Evaluator).Evaluate(heads[string(write.Key)], ops, &entry.Times{}, 0)
				require.NoError(t, err)
				write.Client, write.Seq, write.Head = []byte("c"), w.now, fields.Under(effect.Patch, heads[string(write.Key)])
			}
			heads[string(write.Key)] = write.Head
			for shard := range uint32(2) {
				s.Apply(shard, entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), write))
			}
		}
		keys := slices.Sorted(maps.Keys(heads))
		for range 30 {
			from, want := pick(w, []string{"", anyKey(), anyKey()}), firstHeads{through: pick(w, []string{"z", anyKey()}), most: pick(w, []int{1, 5, 3000})}
			got := want
			for _, key := range keys {
				if from <= key && key <= want.through {
					want.Take(0, []byte(key), heads[key])
				}
			}
			require.NoError(t, s.List([]uint32{w.random.Uint32N(2)}, from, &got, func() {}))
			require.Equal(t, want, got, "from %q in round %d", from, round)
		}
		require.NoError(t, s.BeginCheckpoint(state.Checkpoint{Summaries: []state.Summary{{Shard: 0}, {Shard: 1}}})())
		if round%3 == 0 {
			tidyFully(t, s)
		}
	}
}
