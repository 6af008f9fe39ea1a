package conformance

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// keyWith returns another key of the same shard.
func keyWith(key string) string {
	for n := 0; ; n++ {
		if other := fmt.Sprint("van/", n); api.ShardOf(other, shards) == api.ShardOf(key, shards) {
			return other
		}
	}
}

// beginAny starts a write by either verb, and returns what waits for its outcome.
func (d *driver) beginAny(verb, key, event string) func() reply {
	if verb == "write" {
		return d.begin(verb, object{"key": key, "ops": collect(event)})
	}
	number := d.writeAsync(key, collect(event)...)
	return func() reply { return d.waitAsync(number) }
}

// shardInOrder keeps a write from its node. A later one to another key of its shard must wait for it, and an asynchronous one to another shard must not.
func shardInOrder(earlier, later string) func(*testing.T, *rig) {
	return func(t *testing.T, r *rig) {
		var refused atomic.Int64
		var mended atomic.Bool
		r.network.decideFates(func(i item) fate {
			if !i.isWrite() || i.Key != parcel || mended.Load() {
				return fate{}
			}
			refused.Add(1)
			return fate{refusal: api.Refusal(api.Cause_OVERLOADED, "not now")}
		})
		awaitRefusals := func(more int64) {
			count := refused.Load() + more
			require.Eventually(t, func() bool { return refused.Load() >= count }, patience, time.Millisecond)
		}
		d, van := r.start(nil), keyWith(parcel)
		first := d.beginAny(earlier, parcel, "first")
		awaitRefusals(1)
		second := d.beginAny(later, van, "second")
		requireApplied(t, d.beginAny("write_async", keyBeside(parcel), "elsewhere")(), collected(1)...)
		awaitRefusals(3)
		r.requireStored(van)
		mended.Store(true)
		requireApplied(t, second(), collected(1)...)
		r.requireStored(parcel, "first")
		requireApplied(t, first(), collected(1)...)
	}
}

// unknownKeepsShardOrder leaves the retry of an earlier life's write unknown. It must apply before the next write to its shard, or never.
func unknownKeepsShardOrder(later string) func(*testing.T, *rig) {
	return func(t *testing.T, r *rig) {
		id := leaveUnknown(t, r, leaving, "loaded")
		r.network.setOnline(false)
		d := r.start(object{"timeout_ms": 10_000})
		require.Equal(t, "UNKNOWN", d.do("retry", object{"id": id, "ops": collect("loaded")}).Outcome)
		r.network.comeBack()
		requireApplied(t, d.beginAny(later, keyWith(parcel), "left")(), collected(1)...)
		require.NotEqual(t, "UNKNOWN", r.start(nil).do("outcome", object{"id": id}).Outcome, "it could still apply, after the later write")
	}
}

// reissueCases are for libraries whose asynchronous writes go in chains.
var reissueCases = []testCase{{"shard-order-reissued-then-plain", time.Hour, reissuedKeepsShardOrder}}

// reissuedKeepsShardOrder has a sound write between two invalid ones, so that it needs a new id and ends last. A plain one must wait for it.
func reissuedKeepsShardOrder(t *testing.T, r *rig) {
	d, van := r.start(nil), keyWith(parcel)
	requireApplied(t, d.beginAny("write_async", van, "first")(), collected(1)...)
	var attempts atomic.Int64
	r.network.decideFates(func(i item) fate {
		if i.isWrite() && i.Key == parcel {
			if n := attempts.Add(1); n > 1 && n < 5 {
				return fate{refusal: api.Refusal(api.Cause_OVERLOADED, "not now")}
			}
		}
		return fate{}
	})
	r.network.setOnline(false)
	d.writeAsync(van, appendEvent("", "no field"))
	d.writeAsync(parcel, collect("sound")...)
	d.writeAsync(van, appendEvent("", "no field"))
	r.network.comeBack()
	requireApplied(t, d.write(van, collect("second")...), collected(2)...)
	r.requireStored(parcel, "sound")
}
