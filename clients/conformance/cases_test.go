package conformance

import (
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/effort"
)

const parcel = "parcel/1Z9 ü&=+"

// testCase gets a cluster of its own. Those that never let an id expire have a long window.
type testCase struct {
	name   string
	window time.Duration
	run    func(*testing.T, *rig)
}

var cases = []testCase{
	{"outcomes-and-reads", time.Hour, outcomesAndReads},
	{"lost-messages", time.Hour, lostMessages},
	{"unknown-then-restart", time.Hour, unknownThenRestart},
	{"offline-past-the-window", window, offlinePastTheWindow},
	{"token-lapses", time.Hour, tokenLapses},
	{"false-node", time.Hour, falseNode},
	{"paused-nodes", time.Hour, pausedNodes},
	{"bad-network", time.Hour, badNetwork},
	{"other-operations", time.Hour, otherOperations},
	{"newest-of-large-events", time.Hour, newestOfLargeEvents},
	{"feed", time.Hour, feed},
	{"changes", time.Hour, changes},
	{"changes-from-a-time", time.Hour, changesFromATime},
	{"old-format-refuses-a-time", time.Hour, oldFormatRefusesATime},
	{"failed-condition", time.Hour, failedCondition},
	{"history-newest-first", time.Hour, historyNewestFirst},
	{"old-format-refuses-an-order", time.Hour, oldFormatRefusesAnOrder},
	{"old-format-tells-no-value", time.Hour, oldFormatTellsNoValue},
	{"outbox-offline", window, outboxOffline},
	{"outbox-misused", time.Hour, outboxMisused},
	{"outbox-killed", window, outboxKilled},
	{"outbox-killed-in-touch", window, outboxKilledInTouch},
}

// ruleCases hold a library to the six rules of clients/conformance/rules/libraries.md, in their order. They are slow in sum.
var ruleCases = []testCase{
	{"calls-in-order", time.Hour, callsInOrder},
	{"shard-order-async", time.Hour, shardInOrder("write_async", "write_async")},
	{"shard-order-async-then-plain", time.Hour, shardInOrder("write_async", "write")},
	{"shard-order-plain-then-async", time.Hour, shardInOrder("write", "write_async")},
	{"shard-order-unknown-then-plain", time.Hour, unknownKeepsShardOrder("write")},
	{"shard-order-unknown-then-async", time.Hour, unknownKeepsShardOrder("write_async")},
	{"waits-end", time.Hour, waitsEnd},
	{"unsent-keeps-order", time.Hour, unsentKeepsOrder},
	{"retry-keeps-order", time.Hour, retryKeepsOrder},
	{"retries-keep-order", time.Hour, retriesKeepOrder},
	{"outbox-beside-writes", time.Hour, outboxBesideWrites},
	{"time-steps-back", time.Hour, timeStepsBack},
	{"outbox-time-steps-back", time.Hour, outboxTimeStepsBack},
	{"small-leap-ends", time.Minute, leapEnds(4 * time.Second)},
	{"large-leap-ends", 15 * time.Minute, leapEnds(33 * time.Second)},
	{"leap-ends-behind-a-gateway", 15 * time.Minute, leapEndsBehindAGateway},
	{"gateway-answers", time.Hour, gatewayAnswers},
	{"repeated-answers", time.Hour, repeatedAnswers(true)},
	{"repeated-answers-unnamed", time.Hour, repeatedAnswers(false)},
	{"another-cluster", time.Minute, anotherCluster},
	{"unrelated-cluster", time.Minute, unrelatedCluster},
	{"named-cluster", time.Minute, namedCluster},
	{"rehearsed-cluster", time.Minute, rehearsedCluster},
	{"restored-stranger", time.Minute, restoredStranger},
	{"outbox-remembers-its-cluster", time.Minute, outboxRemembersItsCluster},
	{"outbox-finds-a-smaller-restore", time.Minute, outboxFindsASmallerRestore},
	{"outbox-finds-a-second-restore", time.Minute, outboxFindsASecondRestore},
	{"outbox-shuns-a-given-up-restore", time.Minute, outboxShunsAGivenUpRestore},
	{"restored-cluster-loses-an-address", time.Minute, restoredClusterLosesAnAddress},
	{"garbled-on-the-way", time.Hour, garbledOnTheWay},
	{"outbox-restored-invalid", time.Hour, outboxRestoredInvalid},
	{"too-large-for-a-gateway", time.Hour, tooLargeForAGateway},
	{"url-with-a-path", time.Hour, urlWithAPath},
	{"bad-arguments", time.Hour, badArguments},
	{"outbox-refused-token", time.Hour, outboxRefusedToken},
	{"outbox-token-ends", time.Hour, outboxTokenEnds},
	{"outbox-sleeps", time.Hour, outboxSleeps},
	{"outbox-restored", time.Hour, outboxRestored},
	{"outbox-restored-elsewhere", time.Hour, outboxRestoredElsewhere},
	{"outbox-behind-a-link", time.Hour, outboxBehindALink},
	{"outbox-second-program", time.Hour, outboxSecondProgram},
	{"outbox-emptied", time.Hour, outboxEmptied},
	{"outbox-counter", time.Hour, outboxCounter},
	{"outbox-failed-put", time.Hour, outboxFailedPut},
	{"outbox-unsynced-id", time.Hour, outboxUnsyncedID},
	{"outbox-full-disk", time.Hour, outboxFullDisk},
	{"outbox-refused-put", time.Hour, outboxRefusedPut},
	{"outbox-beside-a-log", time.Hour, outboxBesideALog},
	{"outbox-large-beside-a-log", time.Hour, outboxLargeBesideALog},
	{"outbox-keeps-its-journal", time.Hour, outboxKeepsItsJournal},
	{"outbox-needs-no-more-disk", time.Hour, outboxNeedsNoMoreDisk},
	{"slow-link", time.Hour, slowLink},
	{"silent-node", time.Hour, silentNode},
	{"leaves-its-connections", time.Hour, leavesItsConnections},
	{"stuck-node", time.Hour, stuckNode},
	{"refusing-node", time.Hour, refusingNode},
	{"many-feeds", time.Hour, manyFeeds},
	{"dead-feeds", time.Hour, deadFeeds(false)},
	{"feeds-begun-together", time.Hour, deadFeeds(true)},
	{"feed-beside-dead-ones", time.Hour, feedBesideDeadOnes},
	{"feed-beside-silent-ones", time.Hour, feedBesideSilentOnes},
	{"slow-polls", time.Hour, slowPolls},
	{"feed-behind-a-dead-shard", time.Hour, feedBehindADeadShard},
	{"many-reads", time.Hour, manyReads},
	{"outbox-dead-shard", time.Hour, outboxDeadShard},
	{"calls-to-a-dead-shard", time.Hour, callsToADeadShard},
	{"mixed-calls-to-a-dead-shard", time.Hour, mixedCallsToADeadShard},
	{"outage-ends-no-call", time.Hour, outageEndsNoCall},
	{"outbox-renamed", time.Hour, outboxRenamed},
	{"calls-after-an-outage", time.Hour, callsAfterAnOutage},
	{"refusal-unheard", time.Hour, refusalUnheard},
	{"renewal-hangs", time.Hour, renewalHangs},
	{"token-in-a-file", time.Hour, tokenInAFile},
	{"never-in-the-clear", time.Hour, neverInTheClear},
}

// nodesOf has the cases that need more than three nodes.
var nodesOf = map[string]int{"outbox-dead-shard": 5, "calls-to-a-dead-shard": 5, "mixed-calls-to-a-dead-shard": 5}

// needNewNodes has the cases that nodes of 1.3.0 can't pass.
var needNewNodes = []string{
	"stranger-at-a-nodes-address", "old-machines", "unrelated-cluster", "named-cluster", "rehearsed-cluster", "restored-stranger", "outbox-remembers-its-cluster",
	"outbox-finds-a-smaller-restore", "outbox-finds-a-second-restore", "outbox-shuns-a-given-up-restore", "outboxes-share-a-client",
}

func runCases(t *testing.T, language, driver string) {
	all := slices.Concat(cases, ruleCases, claimCases, scopeCases, staleCases, listCases, partCases)
	if language != "go" { // Its asynchronous writes go on the stream. It has tests of its own for those, and for records, ids and going home.
		all = slices.Concat(all, asyncCases, recordCases, homeCases, consumerCases, reissueCases, strangerCases, wayCases)
		all = append(all, testCase{"outboxes-share-a-client", time.Minute, outboxesShareAClient}) // Each of Go's has its own.
	}
	if language == "typescript" { // Node can't reset a connection with TLS, as Java and Python do.
		all = append(all, testCase{"unnamed-answers-free-ports", time.Hour, unnamedAnswersFreePorts})
	}
	for i, c := range all {
		if *oldNodes && (slices.Contains(needNewNodes, c.name) || usesFormat9(c.name)) {
			continue
		}
		t.Run(c.name, func(t *testing.T) {
			if i >= len(cases) && *languages == "go" && *another == "" {
				effort.SkipUnlessThorough(t)
			}
			t.Parallel()
			r := newRig(t, driver, c.window, nodesOf[c.name])
			r.language = language
			c.run(t, r)
		})
	}
}

// runApart runs a case in another process, where it may fail.
func runApart(name, driver string) (output []byte, err error) {
	return exec.Command(os.Args[0], "-test.run", "TestConformance/^"+name+"$", "-driver", driver, "-program", binary).CombinedOutput()
}

// hasty is for a device that gives up in an outage.
var hasty = object{"timeout_ms": 3000}

func requireOutcome(t *testing.T, got reply, outcome, cause string) {
	t.Helper()
	require.Equal(t, outcome+" "+cause, got.Outcome+" "+got.Cause)
}

func requireApplied(t *testing.T, got reply, results ...string) {
	t.Helper()
	requireOutcome(t, got, "APPLIED", "")
	require.Equal(t, results, got.Results)
}

func outcomesAndReads(t *testing.T, r *rig) {
	const text = "signed: \"Zoë\" \\ 📦\n"
	large := fmt.Sprint(math.MaxInt64 - 1)
	d := r.start(nil)
	require.Nil(t, d.do("get", object{"key": parcel}).Counters)

	first := d.write(parcel, move("state", "", "out"), add("cents", math.MaxInt64-1), appendEvent("history", text), add("none", 0))
	requireApplied(t, first, "out", large, "1", "0")
	requireOutcome(t, d.write(parcel, move("state", "", "lost")), "NOT_APPLIED", "CONDITION_FAILED")
	requireOutcome(t, d.write(parcel, add("", 1)), "INVALID", "MALFORMED")
	requireOutcome(t, d.do("retry", object{"id": first.ID, "ops": collect("another")}), "INVALID", "ID_REUSED")
	requireApplied(t, d.write(parcel, appendEvent("history", "second")), "2")
	requireApplied(t, d.do("outcome", object{"id": first.ID}), first.Results...)

	record := d.do("get", object{"key": parcel})
	require.Equal(t, map[string]string{"cents": large, "none": "0"}, record.Counters)
	require.Equal(t, map[string]string{"state": "out"}, record.States)
	require.Equal(t, map[string]string{"history": "2"}, record.Histories)
	page := d.do("history", object{"key": parcel, "field": "history", "from": 1, "limit": 1})
	require.Equal(t, []event{{"1", text, first.ID.Client, first.ID.Seq}}, page.Events)
	require.Equal(t, "2", page.Next)
}

func lostMessages(t *testing.T, r *rig) {
	d := r.start(nil)
	r.network.trap(leaving, func() {})
	requireApplied(t, d.write(parcel, collect("lost")...), collected(1)...)
	r.network.trap(answered, func() {})
	requireApplied(t, d.write(parcel, collect("unanswered")...), collected(2)...)
	r.requireStored(parcel, "lost", "unanswered")
}

// leaveUnknown has a device go offline at that moment of a write, give up, and end.
func leaveUnknown(t *testing.T, r *rig, at moment, event string) writeID {
	d := r.start(hasty)
	defer r.network.comeBack()
	defer d.kill()
	// On a crowded machine a cold program's first handshake can take all of its time, and no write would leave.
	for range 5 {
		if warm, _ := d.ask("get", object{"key": parcel}); warm.Error == "" {
			break
		}
	}
	r.network.trap(at, func() { r.network.setOnline(false) })
	before := r.network.asked.Load()
	got := d.write(parcel, collect(event)...)
	require.Equal(t, "UNKNOWN", got.Outcome)
	require.Less(t, r.network.asked.Load()-before, int64(30), "a client must back off")
	return got.ID
}

func unknownThenRestart(t *testing.T, r *rig) {
	applied := leaveUnknown(t, r, answered, "applied")
	lost, unwanted := leaveUnknown(t, r, leaving, "lost"), leaveUnknown(t, r, leaving, "unwanted")
	require.NotEqual(t, lost.Client, unwanted.Client, "each life needs its own identity")

	d := r.start(nil)
	requireOutcome(t, d.do("outcome", object{"id": lost}), "UNKNOWN", "STILL_OPEN")
	requireApplied(t, d.do("retry", object{"id": applied, "ops": collect("applied")}), collected(1)...)
	requireApplied(t, d.do("cancel", object{"id": applied}), collected(1)...)
	requireApplied(t, d.do("retry", object{"id": lost, "ops": collect("lost")}), collected(2)...)
	requireOutcome(t, d.do("cancel", object{"id": unwanted}), "NOT_APPLIED", "CANCELLED")
	requireOutcome(t, d.do("retry", object{"id": unwanted, "ops": collect("unwanted")}), "NOT_APPLIED", "CANCELLED")
	r.requireStored(parcel, "applied", "lost")
}

func (r *rig) goOfflinePastTheWindow() {
	r.network.setOnline(false)
	time.AfterFunc(pastWindow, func() { r.network.setOnline(true) })
}

func offlinePastTheWindow(t *testing.T, r *rig) {
	d := r.start(nil)
	r.network.trap(answered, r.goOfflinePastTheWindow)
	applied := d.write(parcel, collect("applied")...)
	requireApplied(t, applied, collected(1)...)
	requireApplied(t, d.do("retry", object{"id": applied.ID, "ops": collect("applied")}), collected(1)...)

	r.network.trap(leaving, r.goOfflinePastTheWindow)
	requireOutcome(t, d.write(parcel, collect("lost")...), "NOT_APPLIED", "NEVER_ARRIVED")
	r.requireStored(parcel, "applied")
}

func tokenLapses(t *testing.T, r *rig) {
	d := r.start(nil)
	lapse := func(token string) func() {
		return func() {
			r.network.change(func() { r.network.lapsed = token })
			r.network.setOnline(true)
		}
	}
	renewed := r.issueToken(2)
	r.network.trap(answered, lapse(r.token))
	requireApplied(t, d.write(parcel, collect("renewed")...), collected(1)...)

	// No better token is to be had, and the refusal says nothing of the copy that applied.
	r.network.trap(answered, lapse(renewed))
	require.Equal(t, "UNKNOWN", d.write(parcel, collect("in doubt")...).Outcome)
	r.requireStored(parcel, "renewed", "in doubt")
}

func falseNode(t *testing.T, r *rig) {
	d := r.start(object{"timeout_ms": 1000, "ca": filepath.Join(r.cluster.KeysDir(), "ca.pem")})
	requireOutcome(t, d.write(parcel, collect("secret")...), "NOT_APPLIED", "NOT_SENT")
	require.Zero(t, r.network.asked.Load(), "the token went to a node that the authority did not sign")
}

// pausedNodes pauses each node in turn, so the device's own falls silent at least once.
func pausedNodes(t *testing.T, r *rig) {
	d := r.start(nil)
	var events []string
	for _, node := range r.cluster.Nodes() {
		require.NoError(t, node.Pause())
		events = append(events, node.Name)
		requireApplied(t, d.write(parcel, collect(node.Name)...), collected(len(events))...)
		require.NoError(t, node.Resume())
		require.NoError(t, r.cluster.WaitReady(t.Context()))
	}
	r.requireStored(parcel, events...)
}

func badNetwork(t *testing.T, r *rig) {
	d := r.start(nil)
	r.network.change(func() { r.network.bad = true })
	var events []string
	for n := 1; n <= 100; n++ {
		if n%10 == 0 {
			r.clock.step()
		}
		if n%25 == 0 {
			r.killOwner(parcel)
		}
		events = append(events, fmt.Sprint("scan ", n))
		requireApplied(t, d.write(parcel, collect(events[n-1])...), collected(n)...)
	}
	r.requireStored(parcel, events...)
}
