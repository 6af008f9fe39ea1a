package store

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"sort"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/storage/state"
)

var errDiffers = errors.New("the store differs from the model")

// compare reads a whole shard from s and from the model. It returns the first
// error of s, or errDiffers. It asks for no record below keptFrom.
func (w *writer) compare(s, model state.Reader, shard uint32, keptFrom uint64) error {
	for _, key := range testKeys {
		want, _ := model.Head(shard, key)
		got, err := s.Head(shard, key)
		if err != nil {
			return err
		}
		if !reflect.DeepEqual(want, got) {
			return fmt.Errorf("%w: shard %d, head of %q: %q, not %q", errDiffers, shard, key, got, want)
		}
		for i, length := range lengths(model, shard, key) {
			trimmed := uint64(sort.Search(int(length), func(n int) bool {
				_, err := model.Events(shard, key, testFields[i], uint64(n+1), uint64(n+1))
				return err == nil
			}))
			if length == trimmed {
				continue
			}
			first := trimmed + 1 + w.random.Uint64N(length-trimmed)
			for _, span := range [][2]uint64{{trimmed + 1, length}, {first, first + w.random.Uint64N(length-first+1)}} {
				if err := comparePage(s, model, shard, key, testFields[i], span[0], span[1]); err != nil {
					return err
				}
			}
		}
	}
	if err := compareLatest(s, model, shard, w.random.IntN(400)); err != nil {
		return err
	}
	if whole, ok := s.(*Store); ok {
		if err := w.compareList(whole, model, shard); err != nil {
			return err
		}
	}
	for _, client := range testClients {
		if err := w.compareRecords(s, model, shard, client, keptFrom); err != nil {
			return err
		}
	}
	if w.expiring {
		return compareDeadlines(s, model, shard, w.random.Uint64N(2*w.now))
	}
	return nil
}

// compareLatest wants true heads wherever the limit falls, and all of them if there is none.
func compareLatest(s, model state.Reader, shard uint32, limit int) error {
	for _, limit := range []int{limit, math.MaxInt} {
		latest, err := s.Latest(shard, limit)
		if err != nil {
			return err
		}
		for _, key := range testKeys {
			want, _ := model.Head(shard, key)
			listed := false
			for _, got := range latest {
				if got.Key == key && !bytes.Equal(got.Value, want) {
					return fmt.Errorf("%w: shard %d, latest head of %q: %q, not %q", errDiffers, shard, key, got.Value, want)
				}
				listed = listed || got.Key == key
			}
			if !listed && want != nil && limit == math.MaxInt {
				return fmt.Errorf("%w: shard %d, no latest head of %q", errDiffers, shard, key)
			}
		}
	}
	return nil
}

func compareDeadlines(s, model state.Reader, shard uint32, now uint64) error {
	for after := (state.Deadline{}); ; {
		want, _ := model.Due(shard, after, now, 2)
		got, err := s.Due(shard, after, now, 2)
		if err == nil && !slices.Equal(want, got) {
			err = fmt.Errorf("%w: shard %d, due after %v: %v, not %v", errDiffers, shard, after, got, want)
		}
		if err != nil || len(got) == 0 {
			return err
		}
		after = got[len(got)-1]
	}
}

func comparePage(s, model state.Reader, shard uint32, key, field string, first, last uint64) error {
	want, _ := model.Events(shard, key, field, first, last)
	got, err := s.Events(shard, key, field, first, last)
	same := func(a, b *api.Event) bool {
		return a.Position == b.Position && a.Event == b.Event && a.Client == b.Client && a.Seq == b.Seq
	}
	if err == nil && !slices.EqualFunc(want, got, same) {
		return fmt.Errorf("%w: shard %d, events %d to %d of %q, %q", errDiffers, shard, first, last, key, field)
	}
	return err
}

// compareRecords asks for every record of a client, and for some seqs without one.
func (w *writer) compareRecords(s, model state.Reader, shard uint32, client string, keptFrom uint64) error {
	has := func(seq uint64) bool {
		found, _ := model.Find(shard, state.Query{Client: client, Seq: seq, Since: seq})
		return found.Record != nil
	}
	for seq := keptFrom; seq <= w.now+1; seq++ {
		if !has(seq) && seq <= w.now && w.random.Uint64N(w.now) > 10 {
			continue
		}
		query := state.Query{Client: client, Seq: seq, Since: seq - w.random.Uint64N(seq-keptFrom+1)}
		want, _ := model.Find(shard, query)
		got, err := s.Find(shard, query)
		if err != nil {
			return err
		}
		// The model gives the highest seq, but others on the same side of Seq are right too.
		right := reflect.DeepEqual(want.Record, got.Record)
		if right && want.Record == nil && want.Latest != got.Latest {
			right = has(got.Latest) && got.Latest >= query.Since && (got.Latest > seq) == (want.Latest > seq)
		}
		if !right {
			return fmt.Errorf("%w: shard %d, %+v: %+v, not %+v", errDiffers, shard, query, got, want)
		}
	}
	return nil
}

// compareAll compares every shard but the lost ones with what the model has made durable.
func (w *writer) compareAll(s *Store, checkpoint state.Checkpoint, model *state.Memory, lost ...uint32) error {
	model, want := model.Crash()
	if !reflect.DeepEqual(want, checkpoint) {
		return fmt.Errorf("%w: checkpoint %+v, not %+v", errDiffers, checkpoint, want)
	}
	keptFrom := keptFroms(checkpoint)
	for shard := range uint32(testShards) {
		if slices.Contains(lost, shard) {
			continue
		}
		if err := w.compare(s, model, shard, keptFrom[shard]); err != nil {
			return err
		}
	}
	return nil
}

func keptFroms(checkpoint state.Checkpoint) (keptFrom [testShards]uint64) {
	for _, summary := range checkpoint.Summaries {
		keptFrom[summary.Shard] = summary.KeptFrom
	}
	return keptFrom
}
