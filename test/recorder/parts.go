//go:build linux

package main

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

// The load of writes with parts. A part is made as a write is, so its total too names the write before it.
// A part that adds 0 only reads its record. A first operation with a maximum of 0 always fails, and `current` then names the state that it met.

// inFormat9 is set once the cluster takes parts.
var inFormat9 atomic.Bool

var amounts sync.Map

// newAmount never gives one amount twice, since an amount names its write.
func newAmount() int64 {
	for {
		amount := 1 + rand.Int64N(1<<44)
		if _, drawn := amounts.LoadOrStore(amount, true); !drawn {
			return amount
		}
	}
}

// contested gives one of a few keys that mostly writes with parts change, so that those often meet.
func contested() string {
	if chance(opt.hot) {
		return hotKey()
	}
	return oneOf("k/x", "k/x", "m/x") + string(rune('a'+rand.IntN(6)))
}

// targetsOf gives the ordinary records that a write has follow-ups for.
func targetsOf(w *api.WriteRequest) (keys []string) {
	for _, f := range w.Then {
		if !isFeed(f.Key) {
			keys = append(keys, f.Key)
		}
	}
	return keys
}

func onlyReads(ops []*api.Op) bool { return len(ops) == 1 && ops[0].GetAdd().GetAmount() == 0 }

func eventBytes(ops []*api.Op) (size int) {
	for _, op := range ops {
		size += len(op.GetAppend().GetEvent())
	}
	return size
}

// someWrite has parts as often as -parts says.
func someWrite(key string) *api.WriteRequest {
	w := newWrite(key)
	if chance(opt.parts) {
		addParts(w, anyKey)
	}
	return w
}

func addParts(w *api.WriteRequest, draw func() string) {
	if !inFormat9.Load() {
		return
	}
	keys, count, size := []string{w.Key}, countOps(w), eventBytes(w.Ops)
	for range oneOf(1, 1, 1, 1, 2, 2, 3, 3, 5, 16) {
		key := draw()
		ops := slices.DeleteFunc(newOps(key), func(op *api.Op) bool { return op.GetExpire() != nil })
		switch {
		case key[0] == 'k' && chance(20):
			ops = []*api.Op{client.AddWithin("sum", 0, 1, math.MaxInt64)}
		case chance(2):
			ops[0] = client.AddWithin("sum", ops[0].GetAdd().Amount, 0, 0)
		case chance(50):
			ops = slices.DeleteFunc(ops, func(op *api.Op) bool { return op.GetMove() != nil })
		}
		if slices.Contains(keys, key) || count+len(ops) > 63 || size+eventBytes(ops) > 64<<10 {
			continue
		}
		keys, count, size = append(keys, key), count+len(ops), size+eventBytes(ops)
		w.With = append(w.With, client.With(key, ops...))
	}
}

// contender writes to several contested records at once. It reads some of them in turn, while its own write or others are under way.
func contender(end time.Time) {
	who, seq, lineage := newName("contender"), uint64(0), someLineage()
	for ; time.Now().Before(end); nap(100 * time.Millisecond) {
		w := newWrite(contested())
		addParts(w, contested)
		seq = max(seq+1, uint64(now()))
		w.Client, w.Seq, w.Lineage = who, seq, lineage
		remember(w)
		var wg sync.WaitGroup
		wg.Go(func() { insist(who, w, oneOf(1, 50, 50, 50, 50), 3) })
		nap(15 * time.Millisecond)
		for _, key := range keysOf(w) {
			ask(who, anyNode(), recordOf(key), time.Second)
		}
		wg.Wait()
	}
}

func keysOf(w *api.WriteRequest) []string {
	keys := []string{w.Key}
	for _, part := range w.With {
		keys = append(keys, part.Key)
	}
	return keys
}
