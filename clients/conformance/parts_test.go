package conformance

import (
	"fmt"
	"math"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/devcluster/devtest"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// partCases are for writes with parts. A case whose name begins with needsFormat9 cannot run on nodes of 1.3.0.
var partCases = []testCase{
	{"parts-outcomes", time.Hour, partsOutcomes},
	{"parts-looked-up", window, partsLookedUp},
	{"parts-order-plain", time.Hour, partsInOrder("write", "write")},
	{"parts-order-async", time.Hour, partsInOrder("write_async", "write_async")},
	{"parts-order-async-then-plain", time.Hour, partsInOrder("write_async", "write")},
	{"parts-order-plain-then-async", time.Hour, partsInOrder("write", "write_async")},
	{"parts-order-outbox", time.Hour, partsInOrder("put", "put")},
	{"parts-order-unknown", time.Hour, partsUnknownKeepOrder},
	{"parts-cancel-spares-a-waiting-retry", time.Hour, partsCancelSparesAWaitingRetry},
	{"parts-random-order", time.Hour, randomOrder},
	{"parts-narrow-token", time.Hour, partsNarrowToken},
	{"parts-narrow-and-unheard", time.Hour, partsNarrowAndUnheard},
	{"parts-outbox-backlog", time.Hour, partsOutboxBacklog},
	{"parts-outbox-killed", window, partsOutboxKilled},
	{"parts-outbox-recovered", time.Minute, partsOutboxRecovered},
	{"old-format-refuses-parts", time.Hour, oldFormatRefusesParts},
}

const needsFormat9 = "parts-"

func usesFormat9(name string) bool {
	return strings.HasPrefix(name, needsFormat9) || slices.Contains([]string{"changes-from-a-time", "failed-condition", "history-newest-first"}, name)
}

// keyIn returns a key of that shard, counted from the parcel's.
func keyIn(offset uint32, prefix string) string {
	for n := 0; ; n++ {
		if key := fmt.Sprint(prefix, n); api.ShardOf(key, shards) == (api.ShardOf(parcel, shards)+offset)%shards {
			return key
		}
	}
}

// record is a write or a part.
func record(key string, ops ...object) object { return object{"key": key, "ops": ops} }

func with(write object, parts ...object) object {
	return object{"key": write["key"], "ops": write["ops"], "with": parts}
}

func addWithin(field string, amount, least, most int64) object {
	return object{"add": object{"field": field, "amount": fmt.Sprint(amount), "min": fmt.Sprint(least), "max": fmt.Sprint(most)}}
}

// issue starts a write by any of the three verbs, and returns what waits for its outcome.
func (d *driver) issue(verb string, write object) func() reply {
	switch write["note"] = ""; verb {
	case "write":
		return d.begin(verb, write)
	case "put":
		number := d.do(verb, write).Number
		return func() reply { return d.wait(number) }
	}
	number := d.do(verb, write).Number
	return func() reply { return d.waitAsync(number) }
}

var verbs = []string{"write", "write_async", "put"}

func (r *rig) requireCents(key string, cents int) {
	var stored reply
	r.read("/v1/record", url.Values{"key": {key}}, &stored)
	require.Equal(r.t, fmt.Sprint(cents), stored.Counters["cents"], key)
}

// load puts a sealed bag on a truck that has room for one.
func load(truck, bag string) object {
	return with(record(truck, addWithin("bags", 1, 0, 1)), record(parcel, collect(bag)...), record(bag, move("state", "", "loaded")))
}

func requireLoaded(t *testing.T, got reply, nth int) {
	t.Helper()
	requireApplied(t, got, "1")
	require.Equal(t, [][]string{collected(nth), {"loaded"}}, got.Parts)
}

func requireFailedAt(t *testing.T, got reply, key string) {
	t.Helper()
	requireOutcome(t, got, "NOT_APPLIED", "CONDITION_FAILED")
	require.Equal(t, key, got.FailedKey)
}

func partsOutcomes(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	d := r.start(settings)
	var bags []string
	for i, verb := range verbs {
		truck, bag := keyIn(1, "truck/"+verb), keyIn(2, "bag/"+verb)
		loaded := d.issue(verb, load(truck, bag))()
		requireLoaded(t, loaded, i+1)
		requireFailedAt(t, d.issue(verb, load(truck, "another/bag"))(), truck)
		requireFailedAt(t, d.issue(verb, load("another/truck", bag))(), bag)
		requireFailedAt(t, d.issue(verb, with(record("another/truck", add("bags", 1)), record(bag, move("state", "", "x"))))(), bag)
		bags = append(bags, bag)

		again := load(truck, bag)
		again["id"] = loaded.ID
		requireLoaded(t, d.do("retry", again), i+1)
		require.Equal(t, [][]string{collected(i + 1), {""}}, d.do("outcome", object{"id": loaded.ID}).Parts)

		twice := load(truck, truck)
		twice["note"] = ""
		if got, _ := d.ask(verb, twice); got.Error == "" {
			if verb == "write_async" {
				got = d.waitAsync(got.Number)
			}
			require.Equal(t, "INVALID", got.Outcome, "a key may be in a write only once")
		}
	}
	r.requireStored(parcel, bags...)
	require.Nil(t, d.do("get", object{"key": "another/truck"}).Counters)
}

// partsLookedUp lets ids expire unanswered. A look-up tells neither a part's state nor the failed key, and the library must fill those in.
func partsLookedUp(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	truck, bag := keyIn(1, "truck/"), keyIn(2, "bag/")
	r.network.setOnline(false)
	d := r.start(settings)
	d.issue("put", load(truck, bag))
	r.network.trap(answered, d.kill)
	r.network.setOnline(true)
	_, replied := d.try("wait", object{"number": 1})
	require.False(t, replied)
	d = r.start(nil)
	failed := d.do("write", load("another/truck", bag))
	time.Sleep(pastWindow)

	loaded := r.start(settings).wait(1)
	requireLoaded(t, loaded, 1)
	again, refused := load(truck, bag), load("another/truck", bag)
	again["id"], refused["id"] = loaded.ID, failed.ID
	requireLoaded(t, d.do("retry", again), 1)
	lookedUp := d.do("retry", refused)
	requireFailedAt(t, lookedUp, bag)
	requireFailedOn(t, lookedUp, 0, "loaded")
	r.requireStored(parcel, bag)
}

// partsInOrder keeps a write from its node. The next has a part in its shard, and a third has its key in the shard of another part.
// Both must wait, though no owner knows of their order. A write that shares no shard with them must not.
func partsInOrder(earlier, later string) func(*testing.T, *rig) {
	return func(t *testing.T, r *rig) {
		held := holdBack(t, r, func(item) *api.Answer { return api.Refusal(api.Cause_LOCKED, "not now") })
		settings, _ := withOutbox(t)
		d, hub, van, apart := r.start(settings), keyIn(1, "hub/"), keyIn(2, "van/"), keyIn(3, "van/")
		first := d.issue(earlier, record(parcel, collect("first")...))
		held.awaitRefusals(1)
		second := d.issue(later, with(record(hub, collect("second")...), record(parcel, collect("second")...), record(van, collect("second")...)))
		held.awaitRefusals(2)
		third := d.issue(earlier, record(van, collect("third")...))
		requireApplied(t, d.issue(later, record(apart, collect("elsewhere")...))(), collected(1)...)
		held.awaitRefusals(2)
		r.requireStored(hub)
		r.requireStored(van)

		held.mended.Store(true)
		requireApplied(t, third(), collected(2)...)
		require.Equal(t, [][]string{collected(2), collected(1)}, second().Parts)
		requireApplied(t, first(), collected(1)...)
		r.requireStored(parcel, "first", "second")
		r.requireStored(van, "second", "third")
	}
}

// partsUnknownKeepOrder leaves a write unknown. It must apply before the next write that shares a shard with it by a part, or never.
func partsUnknownKeepOrder(t *testing.T, r *rig) {
	d, other, hub := r.start(object{"timeout_ms": 10_000}), r.start(nil), keyIn(1, "hub/")
	requireApplied(t, d.write("warm", collect("")...), collected(1)...)
	var lost atomic.Bool
	r.network.decideFates(func(i item) fate { return fate{lost: lost.Load() && i.isWrite()} })
	plain, crossing := record(parcel, add("cents", 1)), with(record(hub, add("cents", 1)), record(parcel, add("cents", 1)))
	for _, round := range []struct {
		unknown, later object
		verb           string
	}{{plain, crossing, "write"}, {crossing, plain, "write"}, {crossing, plain, "write_async"}} {
		lost.Store(true)
		unknown := d.do("write", round.unknown)
		require.Equal(t, "UNKNOWN", unknown.Outcome)
		lost.Store(false)
		require.Equal(t, "APPLIED", d.issue(round.verb, round.later)().Outcome)
		delete(round.later, "ticket")
		require.NotEqual(t, "UNKNOWN", other.do("outcome", object{"id": unknown.ID}).Outcome, "it could still apply, after the later write")
	}
}

// partsNarrowToken has a part that the token does not cover. No record may change, and the next write must not wait.
func partsNarrowToken(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	settings["token"] = r.issueNarrow(device)
	d, covered := r.start(settings), keyIn(1, "parcel/")
	for i, verb := range verbs {
		requireOutcome(t, d.issue(verb, with(record(parcel, collect("no")...), record("depot/1", collect("no")...)))(), "INVALID", "FORBIDDEN")
		got := d.issue(verb, with(record(parcel, collect(verb)...), record(covered, collect(verb)...)))()
		require.Equal(t, [][]string{collected(i + 1)}, got.Parts)
	}
	r.requireStored(parcel, verbs...)
	r.requireStored("depot/1")
}

// partsCancelSparesAWaitingRetry has a later write cancel one that was given up. That would shut out the retry ahead of it, whose caller waits.
func partsCancelSparesAWaitingRetry(t *testing.T, r *rig) {
	held, d := holdBack(t, r, notNow), r.start(nil)
	first, second := d.do("new_id", object{"key": parcel}).ID, d.do("new_id", object{"key": parcel}).ID
	waiting := d.begin("retry", object{"id": first, "ops": collect("first")})
	held.awaitRefusals(1)
	givenUp := object{"id": second, "ops": collect("second"), "with": []object{record(courier, collect("second")...)}, "timeout_ms": 100}
	require.Equal(t, "UNKNOWN", d.begin("retry", givenUp)().Outcome)
	later := d.issue("write_async", record(courier, collect("later")...))
	held.awaitRefusals(2)
	held.mended.Store(true)
	requireApplied(t, waiting(), collected(1)...)
	requireOutcome(t, later(), "APPLIED", "")
}

// partsNarrowAndUnheard loses two answers to each write. A look-up then lacks the part's values, and one more copy must get them.
func partsNarrowAndUnheard(t *testing.T, r *rig) {
	var copies atomic.Int64
	r.network.decideFates(func(i item) fate { return fate{unheard: i.isWrite() && i.Key == parcel && copies.Add(1) <= 2} })
	settings, _ := withOutbox(t)
	settings["token"] = r.issueNarrow(device)
	d, covered := r.start(settings), keyIn(1, "parcel/")
	for i, verb := range verbs {
		copies.Store(0)
		got := d.issue(verb, with(record(parcel, collect(verb)...), record(covered, collect(verb)...)))()
		require.Equal(t, [][]string{collected(i + 1)}, got.Parts, verb)
	}
	r.requireStored(covered, verbs...)
}

// These three records of a round are in different shards.
var courier, cashDesk = keyIn(1, "driver/"), keyIn(2, "desk/")

// round is a driver's day. Each third write hands the cash of the two before it over, and applies only if that leaves exactly nothing.
var round = job{
	write: func(number int) object {
		switch event := fmt.Sprint(number); number % 3 {
		case 1:
			return record(courier, add("cents", 4000))
		case 2:
			return with(record(parcel, collect(event)...), record(courier, add("cents", 4000)))
		}
		return with(record(cashDesk, addWithin("cents", 8000, 0, math.MaxInt64)), record(courier, addWithin("cents", -8000, 0, 0)))
	},
	check: func(t *testing.T, number int, got reply) {
		results := [][]string{{fmt.Sprint(8000 * (number / 3))}, {"4000"}, collected(number/3 + 1)}
		parts := [][][]string{{{"0"}}, nil, {{"8000"}}}
		requireApplied(t, got, results[number%3]...)
		require.ElementsMatch(t, parts[number%3], got.Parts)
	},
}

func (r *rig) requireRound(writes int) {
	var events []string
	for number := 2; number <= writes; number += 3 {
		events = append(events, fmt.Sprint(number))
	}
	r.requireStored(parcel, events...)
	r.requireCents(courier, 4000*(writes%3))
	r.requireCents(cashDesk, 8000*(writes/3))
}

func queueRoundOffline(r *rig, settings object, writes int) {
	r.network.setOnline(false)
	defer r.network.comeBack()
	d := r.start(settings)
	defer d.kill()
	for number := 1; number <= writes; number++ {
		d.issue("put", round.write(number))
	}
}

// partsOutboxBacklog has writes whose keys share a shard, and so go in batches. Their parts must apply in order too.
func partsOutboxBacklog(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	r.network.setOnline(false)
	d := r.start(settings)
	var events []string
	var last func() reply
	for n := range 150 {
		events = append(events, fmt.Sprint(n))
		last = d.issue("put", with(record(courier, collect(events[n])...), record(parcel, collect(events[n])...)))
	}
	r.network.setOnline(true)
	require.Equal(t, [][]string{collected(len(events))}, last().Parts)
	r.requireStored(courier, events...)
	r.requireStored(parcel, events...)
}

// partsOutboxKilled starts with a backlog. No hand-over may pass its collections, or be passed by the next.
func partsOutboxKilled(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	s := scanner{t: t, job: round, queued: 9}
	queueRoundOffline(r, settings, s.queued)
	s.workThroughKills(r, settings)
	r.requireRound(s.queued)
}

// partsOutboxRecovered opens a backup after a forced recovery, and then a file whose backlog has waited through that recovery.
func partsOutboxRecovered(t *testing.T, r *rig) {
	settings, path := withOutbox(t)
	queueRoundOffline(r, settings, 6)
	backup := copyOf(t, path)
	waiting, _ := withOutbox(t)
	queueRoundOffline(r, waiting, 3)

	// With n2 away, each write needs n1, which is to survive.
	r.cluster.Nodes()[1].Kill()
	d := r.start(settings)
	round.check(t, 6, d.wait(6))
	spreadCommits(t, d)
	d.kill()
	r.recoverFromFirstNode()

	d = r.start(backup)
	for number := 1; number <= 6; number++ {
		round.check(t, number, d.wait(number))
	}
	round.check(t, 9, r.start(waiting).wait(3))
	r.requireStored(parcel, "2", "5", "2")
	r.requireCents(cashDesk, 3*8000)
}

// oldFormatRefusesParts also runs on nodes of 1.3.0. The write must be refused whole, and those around it must apply.
func oldFormatRefusesParts(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	d, hub := r.start(settings), keyIn(1, "hub/")
	for i, verb := range verbs {
		beside := d.issue(verb, record(keyIn(2, "van/"), collect(verb)...))
		refused := d.issue(verb, with(record(hub, collect("no")...), record(parcel, collect("no")...)))
		next := d.issue(verb, record(parcel, collect(verb)...))
		got := refused()
		requireOutcome(t, got, "INVALID", "MALFORMED")
		require.Contains(t, got.Reason, "with")
		requireApplied(t, beside(), collected(i+1)...)
		requireApplied(t, next(), collected(i+1)...)
	}
	r.requireStored(hub)
	r.requireStored(parcel, verbs...)
}

// TestTheLastReleaseMeetsParts gives the libraries of 1.3.0 a file that has a write with parts, and then the same file once it has been emptied.
func TestTheLastReleaseMeetsParts(t *testing.T) {
	if *languages == "go" {
		effort.SkipUnlessThorough(t)
	}
	t.Parallel()
	release := t.TempDir()
	shell(t, release, `git -C $CLIENTS/.. archive `+devtest.Release130+` | tar -x; ln -s $CLIENTS/typescript/node_modules clients/typescript/`)
	for language := range strings.SplitSeq(*languages, ",") {
		t.Run(needsFormat9+language, func(t *testing.T) {
			t.Parallel()
			_, current := install(t, language)
			older := shell(t, t.TempDir(), installs[language], "CLIENTS="+release+"/clients", "GOFLAGS=-buildvcs=false")
			r := newRig(t, current, time.Hour, 1)
			settings, path := withOutbox(t)
			queueRoundOffline(r, settings, 3)
			before, err := os.ReadFile(path)
			require.NoError(t, err)

			r.command = older
			d, opened := r.tryStart(settings)
			d.kill()
			require.Regexp(t, "later", opened.Error)
			after, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, before, after)

			r.command = current
			d = r.start(settings)
			for number := 1; number <= 3; number++ {
				round.check(t, number, d.wait(number))
				d.do("forget", object{"number": number})
			}
			// The results of plain writes, and a plain write that is unsent, are as 1.3.0 can read them.
			d.issue("put", round.write(4))()
			requireFailedOn(t, d.issue("put", record(courier, addWithin("cents", 1, 0, 0)))(), 0, "4000")
			r.network.setOnline(false)
			d.issue("put", record(courier, add("cents", -4000)))
			d.kill()
			r.network.comeBack()

			r.command = older
			d = r.start(settings)
			requireApplied(t, d.wait(4), "4000")
			requireOutcome(t, d.wait(5), "NOT_APPLIED", "CONDITION_FAILED")
			requireApplied(t, d.wait(6), "0")
			r.requireRound(3)
		})
	}
}
