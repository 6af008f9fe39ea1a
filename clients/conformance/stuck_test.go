package conformance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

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

		held := holdBack(t, r, func(item) *api.Answer {
			refusal := api.Refusal(api.Cause_NO_OWNER, "it has no majority")
			refusal.Stuck = true
			return refusal
		})
		write := d.beginAny(verb, parcel, "stuck")
		held.awaitRefusals(5)
		require.Eventually(t, func() bool { return ways["n2"].calls.Load() > 0 && ways["n3"].calls.Load() > 0 }, patience, time.Millisecond)
		require.Equal(t, missed, dark.missed.Load(), "a call went to the silent node")
		held.mended.Store(true)
		requireApplied(t, write(), collected(1)...)
	}
}
