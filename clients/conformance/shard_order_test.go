package conformance

import (
	"fmt"
	"strconv"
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

// heldBack counts the refusals of the parcel's writes.
type heldBack struct {
	t       *testing.T
	refused atomic.Int64
	mended  atomic.Bool
}

func notNow(item) *api.Answer { return api.Refusal(api.Cause_OVERLOADED, "not now") }

func holdBack(t *testing.T, r *rig, refusal func(item) *api.Answer) *heldBack {
	h := &heldBack{t: t}
	r.network.decideFates(func(i item) fate {
		if !i.isWrite() || i.Key != parcel || h.mended.Load() {
			return fate{}
		}
		h.refused.Add(1)
		return fate{refusal: refusal(i)}
	})
	return h
}

func (h *heldBack) awaitRefusals(more int64) {
	count := h.refused.Load() + more
	require.Eventually(h.t, func() bool { return h.refused.Load() >= count }, patience, time.Millisecond)
}

// shardInOrder keeps a write from its node. A later one to another key of its shard must wait for it, and an asynchronous one to another shard must not.
func shardInOrder(earlier, later string) func(*testing.T, *rig) {
	return func(t *testing.T, r *rig) {
		held := holdBack(t, r, notNow)
		d, van := r.start(nil), keyWith(parcel)
		first := d.beginAny(earlier, parcel, "first")
		held.awaitRefusals(1)
		second := d.beginAny(later, van, "second")
		requireApplied(t, d.beginAny("write_async", keyBeside(parcel), "elsewhere")(), collected(1)...)
		held.awaitRefusals(3)
		r.requireStored(van)
		held.mended.Store(true)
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

// reissueCases are for libraries whose asynchronous writes go in chains, and whose plain ones go one at a time.
var reissueCases = []testCase{
	{"shard-order-reissued-then-plain", time.Hour, reissuedKeepsShardOrder},
	{"plain-order-across-shards", time.Hour, plainWritesInOrder},
	{"plain-time-reaches-async", 15 * time.Minute, timeReaches("write", "write_async")},
	{"async-time-reaches-plain", 15 * time.Minute, timeReaches("write_async", "write")},
	{"id-beside-a-stuck-shard", time.Hour, idBesideAStuckShard},
	{"parts-id-beside-a-plain-write", time.Hour, idBesideAPlainWrite},
	{"id-beside-a-reissued-write", time.Minute, idBesideAReissuedWrite},
	{"parts-id-ahead-of-an-async-id", time.Hour, idAheadOfAnAsyncID},
	{"damaged-lineage", time.Hour, damagedLineage},
	{"stuck-write-beside-a-silent-node", time.Hour, stuckWriteShunsASilentNode("write")},
	{"stuck-batch-beside-a-silent-node", time.Hour, stuckWriteShunsASilentNode("write_async")},
}

// reissuedKeepsShardOrder has a sound write between two invalid ones, so that it needs a new id and ends last. A plain one must wait for it.
func reissuedKeepsShardOrder(t *testing.T, r *rig) {
	d, van := r.start(nil), keyWith(parcel)
	requireApplied(t, d.beginAny("write_async", van, "first")(), collected(1)...)
	var firstSeq atomic.Uint64
	held := holdBack(t, r, func(i item) *api.Answer {
		if firstSeq.CompareAndSwap(0, i.Seq); firstSeq.Load() == i.Seq {
			return api.Refusal(api.Cause_AFTER_FAILED, "the one before it was cancelled")
		}
		return notNow(i)
	})
	r.network.setOnline(false)
	d.writeAsync(van, appendEvent("", "no field"))
	d.writeAsync(parcel, collect("sound")...)
	last := d.writeAsync(van, appendEvent("", "no field"))
	r.network.comeBack()
	second := d.beginAny("write", van, "second")
	require.Equal(t, "INVALID", d.waitAsync(last).Outcome)
	held.awaitRefusals(3)
	r.requireStored(van, "first")
	held.mended.Store(true)
	requireApplied(t, second(), collected(2)...)
	r.requireStored(parcel, "sound")
}

// plainWritesInOrder keeps a write from its node, though no shard is stuck. A later one to another shard must wait for it.
func plainWritesInOrder(t *testing.T, r *rig) {
	held, d, other := holdBack(t, r, notNow), r.start(nil), keyBeside(parcel)
	first := d.beginAny("write", parcel, "first")
	held.awaitRefusals(1)
	second := d.beginAny("write", other, "second")
	held.awaitRefusals(8) // That is longer than a node takes to call a shard stuck.
	r.requireStored(other)
	held.mended.Store(true)
	requireApplied(t, second(), collected(1)...)
	r.requireStored(parcel, "first")
	requireApplied(t, first(), collected(1)...)
}

// timeReaches has only one write's answer tell a time that is ahead. A backup keeps the order only if the next id, of the other kind, is above it.
func timeReaches(earlier, later string) func(*testing.T, *rig) {
	return func(t *testing.T, r *rig) {
		const ahead = 20 * time.Second
		d := r.start(nil)
		seqOf := func(verb, key string) uint64 {
			got := d.beginAny(verb, key, "")()
			requireOutcome(t, got, "APPLIED", "")
			seq, err := strconv.ParseUint(got.ID.Seq, 10, 64)
			require.NoError(t, err)
			return seq
		}
		seqOf(later, keyBeside(parcel))
		r.network.decideFates(func(i item) fate {
			if i.Key == parcel {
				r.network.ahead.Store(uint64(ahead.Microseconds()))
			}
			return fate{}
		})
		first := seqOf(earlier, parcel)
		r.network.ahead.Store(0)
		require.Greater(t, seqOf(later, keyBeside(parcel)), first+uint64((ahead-time.Second).Microseconds()))
	}
}

// damagedLineage retries an id that no node takes, and so none cancels. Later writes to its shard must go on.
func damagedLineage(t *testing.T, r *rig) {
	id := leaveUnknown(t, r, leaving, "saved")
	id.Lineage = "None"
	for n, verb := range []string{"write", "write_async"} {
		d := r.start(nil)
		require.Equal(t, "UNKNOWN", d.do("retry", object{"id": id, "ops": collect("saved")}).Outcome)
		requireApplied(t, d.beginAny(verb, parcel, "later")(), collected(n+1)...)
	}
}
