package store

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/parcelwise/waybill/internal/storage/state"
)

// firstHeads is a state.Collector for so many live records of one shard.
type firstHeads struct {
	through string
	most    int
	heads   []state.Head
}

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
		if err := s.List([]uint32{shard}, part.from, &got); err != nil {
			return err
		}
		if !reflect.DeepEqual(want, got) {
			return fmt.Errorf("%w: shard %d, list %#v: %q, not %q", errDiffers, shard, part, got.heads, want.heads)
		}
	}
	return nil
}
