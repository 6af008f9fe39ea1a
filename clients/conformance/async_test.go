package conformance

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// asyncCases are for asynchronous writes that a library batches over HTTP.
var asyncCases = []testCase{
	{"async-bad-network", time.Hour, asyncBadNetwork},
	{"async-past-the-window", window, asyncPastTheWindow},
	{"async-outcomes", time.Hour, asyncOutcomes},
	{"async-slow-shard", time.Hour, asyncSlowShard},
	{"async-slow-shard-fills-the-queue", time.Hour, asyncSlowShardFillsTheQueue},
	{"async-stuck-shards-fill-the-queue", time.Hour, asyncStuckShardsFillTheQueue},
	{"async-closed", time.Hour, asyncClosed},
	{"async-killed", time.Hour, asyncKilled},
	{"async-bounded", time.Hour, asyncBounded},
	{"async-narrow-token", time.Hour, asyncNarrowToken},
	{"async-token-lapses", time.Hour, asyncTokenLapses},
}

func (d *driver) writeAsync(key string, ops ...object) (number int) {
	return d.do("write_async", object{"key": key, "ops": ops}).Number
}

func (d *driver) waitAsync(number int) reply { return d.do("wait_async", object{"number": number}) }

// collectAsync starts so many writes to one key, and returns their events.
func (d *driver) collectAsync(count int) (events []string) {
	for n := 1; n <= count; n++ {
		events = append(events, fmt.Sprint(n))
		d.writeAsync(parcel, collect(events[n-1])...)
	}
	return events
}

// asyncBadNetwork loses, delays and copies messages, kills owners and steps the clock, while writes go to a few keys in turn.
func asyncBadNetwork(t *testing.T, r *rig) {
	const writes = 900
	d := r.start(nil)
	r.network.change(func() { r.network.bad = true })
	events := map[string][]string{}
	for n := 1; n <= writes; n++ {
		events[parcelOf(n)] = append(events[parcelOf(n)], fmt.Sprint(n))
		d.writeAsync(parcelOf(n), collect(fmt.Sprint(n))...)
		if n%100 == 50 {
			r.clock.step()
			r.network.trap(answered, func() {})
			d.waitAsync(n - 40)
		} else if n%300 == 0 {
			r.killOwner(parcelOf(n / 300))
		}
	}
	for n := 1; n <= writes; n++ {
		requireApplied(t, d.waitAsync(n), collected((n+parcels-1)/parcels)...)
	}
	require.Less(t, r.network.asked.Load(), int64(writes/2), "the writes were not batched")
	for key, its := range events {
		r.requireStored(key, its...)
	}
}

// asyncPastTheWindow lets the first of a batch through, unheard, and keeps the device away past the window. The rest need new ids, in order.
func asyncPastTheWindow(t *testing.T, r *rig) {
	r.network.setOnline(false)
	d := r.start(nil)
	events := d.collectAsync(40)
	var once sync.Once
	r.network.decideFates(func(i item) (f fate) {
		if i.isWrite() {
			once.Do(func() {
				r.postAside(t, "/v1/write", i.body(true))
				r.goOfflinePastTheWindow()
				f.lost = true
			})
		}
		return f
	})
	r.network.setOnline(true)
	for n := 1; n <= len(events); n++ {
		requireApplied(t, d.waitAsync(n), collected(n)...)
	}
	r.requireStored(parcel, events...)
}

// asyncOutcomes has a failed condition and a malformed write in one batch with sound ones. It also must leave no claims in the cluster.
func asyncOutcomes(t *testing.T, r *rig) {
	var claims atomic.Int64
	r.network.decideFates(func(i item) fate {
		if i.isClaim() {
			claims.Add(1)
		}
		return fate{}
	})
	r.network.setOnline(false)
	d := r.start(nil)
	for _, ops := range [][]object{collect("first"), {move("state", "out", "delivered")}, {add("", 1)}, collect("last")} {
		d.writeAsync(parcel, ops...)
	}
	r.network.setOnline(true)
	requireApplied(t, d.waitAsync(1), collected(1)...)
	requireOutcome(t, d.waitAsync(2), "NOT_APPLIED", "CONDITION_FAILED")
	requireOutcome(t, d.waitAsync(3), "INVALID", "MALFORMED")
	last := d.waitAsync(4)
	requireApplied(t, last, collected(2)...)
	requireApplied(t, d.do("outcome", object{"id": last.ID}), collected(2)...)
	require.Zero(t, claims.Load())
	r.requireStored(parcel, "first", "last")
}

// asyncSlowShard has one shard refuse its writes. The others go on, and the client says why those wait.
func asyncSlowShard(t *testing.T, r *rig) {
	var mended atomic.Bool
	r.network.decideFates(func(i item) fate {
		if i.isWrite() && i.Key == parcel && !mended.Load() {
			return fate{refusal: api.Refusal(api.Cause_QUEUE_FULL, "too many follow-ups wait")}
		}
		return fate{}
	})
	d := r.start(nil)
	events := d.collectAsync(100)
	for n := 1; n <= 20; n++ {
		requireApplied(t, d.waitAsync(d.writeAsync(keyBeside(parcel), collect("")...)), collected(n)...)
	}
	d.awaitTrouble()
	mended.Store(true)
	requireApplied(t, d.waitAsync(len(events)), collected(len(events))...)
	r.requireStored(parcel, events...)
}

// asyncSlowShardFillsTheQueue has a shard that is overloaded, and never stuck, take every place in the queue.
func asyncSlowShardFillsTheQueue(t *testing.T, r *rig) {
	const queue = 10_000
	d, other := r.start(nil), keyBeside(parcel)
	requireApplied(t, d.waitAsync(d.writeAsync(other, collect("first")...)), collected(1)...)
	held := holdBack(t, r, notNow)
	d.writeAsync(parcel, add("count", 1))
	held.awaitRefusals(2)
	for range queue - 1 {
		d.writeAsync(parcel, add("count", 1))
	}
	r.network.setOnline(false) // So the calls must return without any outcome.
	for range 19 {
		d.writeAsync(other, collect("")...)
	}
	r.network.comeBack()
	requireApplied(t, d.waitAsync(queue+20), collected(20)...)
	held.mended.Store(true)
	requireApplied(t, d.waitAsync(1+queue), fmt.Sprint(queue))
}

// asyncStuckShardsFillTheQueue has all shards but one share the queue's places, so that none has most of them.
func asyncStuckShardsFillTheQueue(t *testing.T, r *rig) {
	const queue = 10_000
	var keys []string
	for n := 0; len(keys) < shards; n++ {
		if key := fmt.Sprint("parcel/", n); int(api.ShardOf(key, shards)) == len(keys) {
			keys = append(keys, key)
		}
	}
	sound, stuck := keys[0], keys[1:]
	var refusals [shards]atomic.Int64
	r.network.decideFates(func(i item) fate {
		if !i.isWrite() || i.Key == sound {
			return fate{}
		}
		refusals[api.ShardOf(i.Key, shards)].Add(1)
		return fate{refusal: noMajority(i)}
	})
	d := r.start(nil)
	for n := range queue {
		d.writeAsync(stuck[n%len(stuck)], add("count", 1))
		if n < len(stuck) {
			require.Eventually(t, func() bool { return refusals[1+n].Load() > 1 }, patience, time.Millisecond)
		}
	}
	requireApplied(t, d.waitAsync(d.writeAsync(sound, collect("passes")...)), collected(1)...)
}

// asyncClosed closes a client that has heard no answer. Another program ends each write by what it was told, and all apply once.
func asyncClosed(t *testing.T, r *rig) {
	var sent atomic.Bool
	r.network.decideFates(func(i item) fate {
		sent.Store(true)
		return fate{unheard: i.isWrite() || i.Lineage != ""}
	})
	d := r.start(nil)
	events := d.collectAsync(40)
	require.Eventually(t, func() bool {
		return sent.Load() && r.read("/v1/record", map[string][]string{"key": {parcel}}, new(reply))
	}, patience, 10*time.Millisecond)
	d.do("close", object{})
	requireOutcome(t, d.waitAsync(d.writeAsync(parcel, collect("too late")...)), "NOT_APPLIED", "NOT_SENT")
	require.Equal(t, "UNKNOWN", d.waitAsync(1).Outcome)

	r.network.decideFates(nil)
	next := r.start(nil)
	for i, event := range events {
		if ended := d.waitAsync(i + 1); ended.Outcome == "UNKNOWN" {
			requireApplied(t, next.do("retry", object{"id": ended.ID, "ops": collect(event)}), collected(i+1)...)
		} else {
			requireOutcome(t, ended, "NOT_APPLIED", "NOT_SENT")
			requireApplied(t, next.write(parcel, collect(event)...), collected(i+1)...)
		}
	}
	r.requireStored(parcel, events...)
}

// asyncKilled loses the first write of a batch on its way, and kills the program. The later ones arrive alone, and must not pass it.
func asyncKilled(t *testing.T, r *rig) {
	r.network.setOnline(false)
	d := r.start(nil)
	d.collectAsync(3)
	batch := make(chan item, 3)
	r.network.decideFates(func(i item) fate {
		if i.isWrite() && len(batch) < cap(batch) {
			if batch <- i; len(batch) == cap(batch) {
				d.kill()
			}
		}
		return fate{lost: i.isWrite()}
	})
	r.network.setOnline(true)
	_, replied := d.try("wait_async", object{"number": 1})
	require.False(t, replied)
	writes := []item{<-batch, <-batch, <-batch}
	response, err := r.network.send(t.Context(), r.cluster.Nodes()[0].URL()+"/v1/write", "Bearer "+r.token, writes[2].body(true))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	r.requireStored(parcel)
	for _, write := range writes {
		r.postAside(t, "/v1/write", write.body(true))
	}
	r.requireStored(parcel, "1", "2", "3")
}

// asyncBounded starts 60 MB of writes while offline. The calls must wait before that, and go on once the device is back.
func asyncBounded(t *testing.T, r *rig) {
	const writes = 1000
	r.network.setOnline(false)
	d := r.start(nil)
	var started atomic.Int64
	var atLastLook int64
	var stalled sync.WaitGroup
	stalled.Go(func() {
		for atLastLook = -1; atLastLook <= 0 || atLastLook != started.Load(); time.Sleep(3 * time.Second) {
			atLastLook = started.Load()
		}
		r.network.setOnline(true)
	})
	for n := 1; n <= writes; n++ {
		d.writeAsync(parcel, add("count", 1), appendEvent("photos", strings.Repeat("x", 60_000)))
		started.Add(1)
	}
	stalled.Wait()
	require.Less(t, atLastLook, int64(writes), "the queue has no bound")
	requireApplied(t, d.waitAsync(writes), fmt.Sprint(writes), fmt.Sprint(writes))
}

func asyncTokenLapses(t *testing.T, r *rig) {
	d := r.start(nil)
	r.issueToken(2)
	r.network.trap(answered, func() { r.network.change(func() { r.network.lapsed = r.token }) })
	events := d.collectAsync(30)
	requireApplied(t, d.waitAsync(len(events)), collected(len(events))...)
	r.requireStored(parcel, events...)
}
