package conformance

import (
	"maps"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

func noMajority(item) *api.Answer {
	refusal := api.Refusal(api.Cause_NO_OWNER, "it has no majority")
	refusal.Stuck = true
	return refusal
}

// stuckWriteShunsASilentNode has every node call a shard stuck. The client must try another, but not one that would keep all its calls waiting.
func stuckWriteShunsASilentNode(verb string) func(*testing.T, *rig) {
	return func(t *testing.T, r *rig) {
		dark, ways := new(way), map[string]*way{"n2": {}, "n3": {}}
		dark.dark.Store(true)
		ways["n1"] = dark
		r.network.change(func() { r.network.ways = ways })
		d := r.start(object{"timeout_ms": time.Hour.Milliseconds()})
		requireApplied(t, d.beginAny(verb, keyBeside(parcel), "first")(), collected(1)...)
		missed := dark.missed.Load()

		held := holdBack(t, r, noMajority)
		write := d.beginAny(verb, parcel, "stuck")
		held.awaitRefusals(5)
		require.Eventually(t, func() bool { return ways["n2"].calls.Load() > 0 && ways["n3"].calls.Load() > 0 }, patience, time.Millisecond)
		require.Equal(t, missed, dark.missed.Load(), "a call went to the silent node")
		held.mended.Store(true)
		requireApplied(t, write(), collected(1)...)
	}
}

// idBesideAStuckShard takes an id for a sound shard, while an asynchronous write to a stuck one has none.
func idBesideAStuckShard(t *testing.T, r *rig) {
	d, held, sound := r.start(nil), holdBack(t, r, noMajority), keyBeside(parcel)
	d.writeAsync(parcel, collect("first")...)
	held.awaitRefusals(2)
	second := d.beginAny("write_async", parcel, "second")
	id := d.do("new_id", object{"key": sound}).ID
	requireApplied(t, d.do("retry", object{"id": id, "ops": collect("scanned")}), collected(1)...)
	held.mended.Store(true)
	requireApplied(t, second(), collected(2)...)
}

// idBesideAPlainWrite takes ids for a sound shard, while a plain write waits behind another for a stuck one. That write
// must get the lower seq, and must not cancel the later one, which has a part in its shard and was given up.
func idBesideAPlainWrite(t *testing.T, r *rig) {
	d, held, sound := r.start(nil), holdBack(t, r, noMajority), keyBeside(parcel)
	write := func(event string) func() reply {
		return d.begin("write", object{"key": parcel, "ops": collect(event), "in_order": true, "timeout_ms": time.Hour.Milliseconds()})
	}
	first := write("first")
	held.awaitRefusals(2)
	second := write("second")
	id := d.do("new_id", object{"key": sound}).ID
	requireApplied(t, d.do("retry", object{"id": id, "ops": collect("scanned")}), collected(1)...)

	third := object{"id": d.do("new_id", object{"key": sound}).ID, "ops": collect("third"), "with": []object{{"key": parcel, "ops": collect("third")}}}
	hurried := maps.Clone(third)
	hurried["timeout_ms"] = 200
	require.Equal(t, "UNKNOWN", d.begin("retry", hurried)().Outcome)
	held.mended.Store(true)
	requireApplied(t, first(), collected(1)...)
	got := second()
	requireApplied(t, got, collected(2)...)
	require.Less(t, got.ID.Seq, id.Seq)
	requireApplied(t, d.do("retry", third), collected(2)...)
	r.requireStored(parcel, "first", "second", "third")
}

// idBesideAReissuedWrite takes an id after a restore, while one write to a stuck shard has an id from before it and a second has none.
// The first is then issued again, and must still get the lowest seq.
func idBesideAReissuedWrite(t *testing.T, r *rig) {
	restored := startOtherCluster(t)
	r.restoreInto(restored)
	d, held, sound := r.start(nil), holdBack(t, r, noMajority), keyBeside(parcel)
	write := func(event string) func() reply {
		return d.begin("write", object{"key": parcel, "ops": collect(event), "in_order": true, "timeout_ms": time.Hour.Milliseconds()})
	}
	first := write("first")
	held.awaitRefusals(2)
	before := d.do("new_id", object{"key": sound}).ID

	proxy := proxyTo(t, restored)
	r.network.change(func() {
		r.network.meddle = func(w http.ResponseWriter, request *http.Request) bool {
			if request.URL.Path == "/v1/write" && !held.mended.Load() {
				held.refused.Add(1)
				panic(http.ErrAbortHandler)
			}
			proxy.ServeHTTP(w, request)
			return true
		}
	})
	requireOutcome(t, d.do("cancel", object{"id": before}), "NOT_APPLIED", "NEVER_ARRIVED") // The answer tells the new lineage.
	second := write("second")
	taken := d.begin("new_id", object{"key": sound})
	held.awaitRefusals(3)

	held.mended.Store(true)
	reissued, later, id := first(), second(), taken().ID
	require.NotEqual(t, before.Lineage, reissued.ID.Lineage)
	requireApplied(t, reissued, collected(1)...)
	requireApplied(t, later, collected(2)...)
	require.Less(t, reissued.ID.Seq, later.ID.Seq)
	require.Less(t, later.ID.Seq, id.Seq)
}

// idAheadOfAnAsyncID has an asynchronous write get its id after a later write with a part in its shard. The next program
// retries both in the order of the calls, and gives the first up. That must not apply after the second.
func idAheadOfAnAsyncID(t *testing.T, r *rig) {
	d, held := r.start(nil), holdBack(t, r, noMajority)
	d.writeAsync(parcel, collect("first")...)
	held.awaitRefusals(2)
	second := d.beginAny("write_async", parcel, "second")
	id := d.do("new_id", object{"key": keyBeside(parcel)}).ID

	var firstSeq atomic.Uint64
	var secondLeft atomic.Bool
	r.network.decideFates(func(i item) fate {
		if firstSeq.CompareAndSwap(0, i.Seq); !i.isWrite() || i.Seq == firstSeq.Load() {
			return fate{}
		}
		secondLeft.Store(true)
		return fate{refusal: notNow(i)}
	})
	require.Eventually(t, secondLeft.Load, patience, time.Millisecond)
	d.do("close", object{})
	unknown := second()
	require.Equal(t, "UNKNOWN", unknown.Outcome)

	next := r.start(nil)
	require.Equal(t, "UNKNOWN", next.begin("retry", object{"id": unknown.ID, "ops": collect("second"), "timeout_ms": 500})().Outcome)
	part := object{"key": parcel, "ops": collect("loaded")}
	r.network.decideFates(func(i item) fate { return fate{lost: i.isWrite() && i.Key == parcel} })
	requireApplied(t, next.do("retry", object{"id": id, "ops": collect("loaded"), "with": []object{part}}), collected(1)...)
	r.network.decideFates(nil)
	require.Equal(t, "NOT_APPLIED", next.do("retry", object{"id": unknown.ID, "ops": collect("second")}).Outcome)
}
