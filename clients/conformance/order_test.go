package conformance

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// apart is the time between calls on different threads. Nothing shows from outside that one has reached the library.
const apart = time.Second

func (d *driver) beginWrite(key, event string) func() reply {
	defer time.Sleep(apart)
	return d.begin("write", object{"key": key, "ops": collect(event)})
}

// keyBeside returns a key of another shard.
func keyBeside(key string) string {
	for n := 0; ; n++ {
		if other := fmt.Sprint("parcel/", n); api.ShardOf(other, shards) != api.ShardOf(key, shards) {
			return other
		}
	}
}

func callsInOrder(t *testing.T, r *rig) {
	d := r.start(nil)
	requireApplied(t, d.write("warm", collect("")...), collected(1)...)
	r.network.setOnline(false)
	events := []string{"received", "sorted", "loaded", "out", "delivered"}
	var calls []func() reply
	for _, event := range events {
		calls = append(calls, d.beginWrite(parcel, event))
	}
	r.network.setOnline(true)
	for i, join := range calls {
		requireApplied(t, join(), collected(i+1)...)
	}
	r.requireStored(parcel, events...)
}

// waitsEnd has calls wait behind others while the device is offline. A deadline ends that, and so does a close.
func waitsEnd(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	settings["timeout_ms"] = 1000
	d, inFlight := r.start(settings), make(chan struct{})
	r.network.trap(leaving, func() {
		r.network.setOnline(false)
		close(inFlight)
	})
	d.put(parcel, "queued")
	select {
	case <-inFlight:
	case <-time.After(patience):
		t.Fatal("the queued write did not leave")
	}
	require.Contains(t, []string{"NOT_APPLIED", "UNKNOWN"}, d.write(parcel, collect("hasty")...).Outcome)

	d = r.start(object{"timeout_ms": time.Hour.Milliseconds()})
	first, second := d.beginWrite(parcel, "first"), d.beginWrite(keyBeside(parcel), "second")
	d.do("close", object{})
	requireOutcome(t, second(), "NOT_APPLIED", "NOT_SENT")
	requireOutcome(t, first(), "NOT_APPLIED", "NOT_SENT")
}

// unsentKeepsOrder brings the network back between the deadlines of two writes. If the second went, the first could only follow it.
func unsentKeepsOrder(t *testing.T, r *rig) {
	r.network.setOnline(false)
	d := r.start(object{"timeout_ms": 6000})
	first := d.beginWrite(parcel, "loaded")
	time.Sleep(2 * apart)
	second := d.beginWrite(parcel, "delivered")
	requireOutcome(t, first(), "NOT_APPLIED", "NOT_SENT")
	r.network.setOnline(true)
	requireOutcome(t, second(), "NOT_APPLIED", "NOT_SENT")
	r.requireStored(parcel)
}

// retryKeepsOrder leaves the retry of an earlier life's write unknown. It must apply before the next write to its key, or never.
func retryKeepsOrder(t *testing.T, r *rig) {
	saved := object{"id": leaveUnknown(t, r, leaving, "loaded"), "ops": collect("loaded")}
	r.network.setOnline(false)
	d := r.start(object{"timeout_ms": 10_000})
	require.Equal(t, "UNKNOWN", d.do("retry", saved).Outcome)
	r.network.setOnline(true)
	require.Equal(t, "APPLIED", d.write(parcel, collect("delivered")...).Outcome)
	if r.start(nil).do("retry", saved).Outcome == "APPLIED" {
		r.requireStored(parcel, "loaded", "delivered")
	} else {
		r.requireStored(parcel, "delivered")
	}
}

// retriesKeepOrder retries the writes of two earlier lives, and leaves the first unknown. It must apply before the second, or never.
func retriesKeepOrder(t *testing.T, r *rig) {
	save := func(event string) object {
		return object{"id": leaveUnknown(t, r, leaving, event), "ops": collect(event)}
	}
	received, sorted, loaded, delivered := save("received"), save("sorted"), save("loaded"), save("delivered")
	d := r.start(object{"timeout_ms": 10_000})
	retryOffline := func(saved object) {
		r.network.setOnline(false)
		defer r.network.comeBack()
		require.Equal(t, "UNKNOWN", d.do("retry", saved).Outcome)
	}

	// The earlier one must not shut out the later.
	retryOffline(received)
	retryOffline(sorted)
	requireApplied(t, d.do("retry", received), collected(1)...)
	requireApplied(t, d.do("retry", sorted), collected(2)...)

	retryOffline(loaded)
	require.Equal(t, "APPLIED", d.do("retry", delivered).Outcome)
	if r.start(nil).do("retry", loaded).Outcome == "APPLIED" {
		r.requireStored(parcel, "received", "sorted", "loaded", "delivered")
	} else {
		r.requireStored(parcel, "received", "sorted", "delivered")
	}
}

// outboxBesideWrites has a direct write to the same key go while a queued one has its id.
func outboxBesideWrites(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	d := r.start(settings)
	var events []string
	for n := 1; n <= 20; n++ {
		events = append(events, fmt.Sprint(n))
		d.put(parcel, events[n-1])
		requireApplied(t, d.write(parcel, add("stops", 1)), events[n-1])
	}
	requireApplied(t, d.wait(len(events)), collected(len(events))...)
	r.requireStored(parcel, events...)
}

// stepBackAtNextWrite tells times that are an hour ahead, until a write leaves with its id.
func (r *rig) stepBackAtNextWrite() {
	r.network.ahead.Store(uint64(time.Hour.Microseconds()))
	r.network.trap(leaving, func() { r.network.ahead.Store(0) })
}

func leapEndsBehindAGateway(t *testing.T, r *rig) {
	r.network.hidesWindow.Store(true)
	leapEnds(8*time.Second)(t, r)
}

// takeClaimsAhead has a claim apply as if the times that are told were true. Only the way tells them, so its owner would refuse it for ever.
func (r *rig) takeClaimsAhead() {
	r.network.decideFates(func(i item) fate {
		ahead := r.network.ahead.Load()
		if !i.isClaim() || ahead == 0 {
			return fate{}
		}
		claim := item{i.kind, i.CloneVT()}
		claim.Seq -= ahead
		r.postAside(r.t, "/v1/write", claim.body(true))
		return fate{lost: true}
	})
}

// timeStepsBack leaves a write unknown, with an id that may still apply in an hour. A later one to its key may go only once it is shut out.
func timeStepsBack(t *testing.T, r *rig) {
	r.stepBackAtNextWrite()
	d, other := r.start(object{"timeout_ms": 15_000}), keyBeside(parcel)
	future := d.write(parcel, collect("from the future")...)
	require.Equal(t, "UNKNOWN", future.Outcome)
	requireApplied(t, d.write(other, collect("elsewhere")...), collected(1)...)
	for range 2 {
		if later := d.write(parcel, collect("after it")...); later.Cause != "NOT_SENT" {
			requireApplied(t, later, collected(1)...)
			require.Equal(t, "NOT_APPLIED", d.do("outcome", object{"id": future.ID}).Outcome, "a retry could apply it after the later write")
			return
		}
	}
	requireApplied(t, d.write(other, collect("again")...), collected(2)...)
	r.requireStored(parcel)
}

// outboxTimeStepsBack leaves a queued write with an id that may still apply in an hour. Only its own shard waits for that.
func outboxTimeStepsBack(t *testing.T, r *rig) {
	r.stepBackAtNextWrite()
	r.takeClaimsAhead()
	settings, _ := withOutbox(t)
	d, other := r.start(settings), keyBeside(parcel)
	d.put(parcel, "from the future")
	d.put(parcel, "after it")
	d.awaitTrouble()
	d.put(other, "first")
	requireApplied(t, d.wait(d.put(other, "second")), collected(2)...)
	r.requireStored(other, "first", "second")
	r.requireStored(parcel)
}

// leapEnds tells times that are so far ahead, and then true ones. A backup keeps the order only if no later seq follows the time back.
func leapEnds(leap time.Duration) func(*testing.T, *rig) {
	return func(t *testing.T, r *rig) {
		ahead, other := uint64(leap.Microseconds()), keyBeside(parcel)
		seqOf := func(got reply) uint64 {
			requireOutcome(t, got, "APPLIED", "")
			seq, err := strconv.ParseUint(got.ID.Seq, 10, 64)
			require.NoError(t, err)
			return seq
		}

		// Only an outcome has the leap, so the identity's last seq is no help.
		d := r.start(nil)
		first := d.write(parcel, collect("first")...)
		for _, by := range []uint64{ahead, 0} {
			r.network.ahead.Store(by)
			requireApplied(t, d.do("retry", object{"id": first.ID, "ops": collect("first")}), collected(1)...)
		}
		require.GreaterOrEqual(t, seqOf(d.write(other, collect("second")...)), seqOf(first)+ahead)

		settings, _ := withOutbox(t)
		r.network.ahead.Store(ahead)
		r.takeClaimsAhead()
		d = r.start(settings)
		queued := seqOf(d.wait(d.put(parcel, "third")))
		r.network.ahead.Store(0)
		require.GreaterOrEqual(t, seqOf(d.wait(d.put(other, "fourth"))), queued)
		r.requireStored(other, "second", "fourth")
	}
}
