package conformance

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/auth/token"
)

// claimCases are for an outbox that claims its ids. Their faults reach HTTP and the stream alike.
var claimCases = []testCase{
	{"outbox-old-backup-forgotten", window, outboxOldBackup},
	{"outbox-lost-claim-forgotten", window, outboxLostClaim},
	{"outbox-two-copies", time.Hour, outboxTwoCopies},
	{"outbox-claim-in-doubt", time.Hour, outboxClaimInDoubt},
	{"outbox-batch-expires", window, outboxBatchExpires},
	{"outbox-garbled", time.Hour, outboxGarbled},
	{"outbox-garbled-then-recovered", time.Minute, outboxGarbledThenRecovered},
	{"outbox-recovery-undone", 30 * time.Second, outboxRecoveryUndone},
	{"outbox-undone-and-passed", 30 * time.Second, outboxUndoneAndPassed},
	{"outbox-undone-behind-a-fence", 30 * time.Second, outboxUndoneBehindAFence},
	{"outbox-cancelled-by-a-person", time.Hour, outboxCancelledByAPerson},
	{"outbox-cancelled-in-the-middle", time.Hour, outboxCancelledInTheMiddle},
	{"outbox-answers-lost", time.Hour, outboxAnswersLost},
	{"outbox-answer-nested", time.Hour, outboxAnswerNested},
	{"outbox-write-swallowed", window, outboxWriteSwallowed},
	{"outbox-full-queues", time.Hour, outboxFullQueues},
	{"outbox-threads", time.Hour, outboxThreads},
	{"outbox-formerly", time.Hour, outboxFormerly},
	{"expired-early", time.Hour, expiredEarly},
	{"erased-state", time.Hour, erasedState},
}

// copyOf returns the setting for a copy of a closed outbox.
func copyOf(t *testing.T, path string) object {
	backup, _ := saveFolder(t, path)
	return object{"outbox": filepath.Join(backup, filepath.Base(path))}
}

// outboxOldBackup opens a backup when no outcome of its writes is kept. Nobody knows their results, and they must not apply again.
func outboxOldBackup(t *testing.T, r *rig) {
	settings, path := withOutbox(t)
	events := queueOffline(r, settings, 3)
	backup := copyOf(t, path)
	r.network.setOnline(true)
	d := r.start(settings)
	original := d.wait(3)
	requireApplied(t, original, collected(3)...)
	require.Eventually(t, func() bool { return d.do("outcome", object{"id": original.ID}).Outcome == "EXPIRED" }, patience, 200*time.Millisecond)
	d.kill()

	d = r.start(backup)
	for number := 1; number <= 3; number++ {
		require.Equal(t, "EXPIRED", d.wait(number).Outcome)
	}
	require.Equal(t, original.ID, d.wait(3).ID)
	requireApplied(t, d.wait(d.put(parcel, "new")), collected(4)...)
	r.requireStored(parcel, append(events, "new")...)
}

// outboxTwoCopies has two copies of a file send at once, on the bad network. Their first claims leave together.
func outboxTwoCopies(t *testing.T, r *rig) {
	settings, path := withOutbox(t)
	events := queueOffline(r, settings, 60)
	copies := []*driver{r.start(copyOf(t, path)), r.start(settings)}
	var claims atomic.Int64
	r.network.decideFates(func(i item) fate {
		if i.isClaim() && claims.Add(1) == 1 {
			for end := time.Now().Add(3 * time.Second); claims.Load() == 1 && time.Now().Before(end); {
				time.Sleep(time.Millisecond)
			}
		}
		return fate{}
	})
	r.network.change(func() { r.network.bad = true })
	r.network.setOnline(true)
	for number := 1; number <= len(events); number++ {
		one, other := copies[0].wait(number), copies[1].wait(number)
		requireApplied(t, one, collected(number)...)
		requireApplied(t, other, collected(number)...)
		require.Equal(t, one.ID, other.ID)
	}
	r.requireStored(parcel, events...)
}

// outboxClaimInDoubt kills the outbox as its claim leaves, and then once the claim has applied. The first claim arrives last of all.
func outboxClaimInDoubt(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	events := queueOffline(r, settings, 3)
	var claims []item
	for _, applies := range []bool{false, true} {
		d := r.start(settings)
		var once sync.Once
		r.network.decideFates(func(i item) fate {
			if i.isClaim() {
				once.Do(func() {
					if r.network.change(func() { claims = append(claims, i) }); applies {
						r.postAside(t, "/v1/write", i.body(true))
					}
					d.kill()
				})
			}
			return fate{lost: i.kind == "write"}
		})
		r.network.comeBack()
		_, replied := d.try("wait", object{"number": 1})
		require.False(t, replied)
		r.network.setOnline(false)
	}
	r.network.decideFates(nil)
	r.network.comeBack()
	d := r.start(settings)
	first := d.wait(1)
	requireApplied(t, d.wait(3), collected(3)...)
	r.network.change(func() { require.Equal(t, fmt.Sprint(claims[1].Seq), first.ID.Seq, "the claim that won has the ids") })
	r.postAside(t, "/v1/write", claims[0].body(true))
	r.requireStored(parcel, events...)
}

// outboxBatchExpires lets the first of a batch through, unheard, and keeps the device away past the window. The rest need new ids, in order.
func outboxBatchExpires(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	events := queueOffline(r, settings, 10)
	d := r.start(settings)
	var once sync.Once
	r.network.decideFates(func(i item) fate {
		if i.isWrite() {
			once.Do(func() {
				r.postAside(t, "/v1/write", i.body(true))
				d.kill()
			})
		}
		return fate{lost: i.isWrite()}
	})
	r.network.setOnline(true)
	_, replied := d.try("wait", object{"number": 1})
	require.False(t, replied)
	time.Sleep(pastWindow)

	r.network.decideFates(nil)
	d = r.start(settings)
	for number := 1; number <= len(events); number++ {
		requireApplied(t, d.wait(number), collected(number)...)
	}
	r.requireStored(parcel, events...)
}

// killGarbled garbles each copy of a write, and kills the outbox at the second. It must have cancelled nothing.
func killGarbled(t *testing.T, r *rig, settings object) {
	d := r.start(settings)
	var copies, cancels atomic.Int64
	r.network.decideFates(func(i item) fate {
		if i.kind == "cancel" {
			cancels.Add(1)
		} else if i.isWrite() && copies.Add(1) == 2 {
			d.kill()
		}
		return fate{garbled: i.isWrite()}
	})
	r.network.comeBack()
	_, replied := d.try("wait", object{"number": 1})
	require.False(t, replied)
	require.Zero(t, cancels.Load(), "the outbox cancelled a write that it wants")
	r.network.comeBack()
	r.network.decideFates(nil)
}

// outboxGarbled restores a backup from before the write was garbled. It must apply, and the original file must hear the same.
func outboxGarbled(t *testing.T, r *rig) {
	settings, path := withOutbox(t)
	events := queueOffline(r, settings, 1)
	backup := copyOf(t, path)
	killGarbled(t, r, settings)
	restored := r.start(backup).wait(1)
	requireApplied(t, restored, collected(1)...)
	require.Equal(t, restored.ID, r.start(settings).wait(1).ID)
	r.requireStored(parcel, events...)
}

// spreadCommits writes to every shard, as a follower hears of a commit with the next entry. Without one it waits for a
// heartbeat, and a recovery before that has the write in doubt.
func spreadCommits(t *testing.T, d *driver) {
	for n, written := 0, map[uint32]bool{}; len(written) < shards; n++ {
		if key := fmt.Sprint("later/", n); !written[api.ShardOf(key, shards)] {
			requireApplied(t, d.write(key, collect("")...), collected(1)...)
			written[api.ShardOf(key, shards)] = true
		}
	}
}

// outboxGarbledThenRecovered recovers all shards by force. The write that was unanswered then has left no trace and gets a new id, and one that had its result keeps it in a backup.
func outboxGarbledThenRecovered(t *testing.T, r *rig) {
	sent, path := withOutbox(t)
	events := queueOffline(r, sent, 1)
	backup := copyOf(t, path)
	garbled, _ := withOutbox(t)
	queueOffline(r, garbled, 1)
	waiting, _ := withOutbox(t)
	queueOffline(r, waiting, 1)
	killGarbled(t, r, garbled)

	// With n2 away, the write needs n1, which is to survive.
	nodes := r.cluster.Nodes()
	nodes[1].Kill()
	d := r.start(sent)
	original := d.wait(1)
	requireApplied(t, original, collected(1)...)
	d.wait(d.put(keyBeside(parcel), "is a later write of the stream"))
	spreadCommits(t, d)
	d.kill()
	r.recoverFromFirstNode()

	again := r.start(backup).wait(1)
	requireApplied(t, again, collected(1)...)
	require.Equal(t, original.ID, again.ID)
	requireApplied(t, r.start(garbled).wait(1), collected(2)...)
	requireApplied(t, r.start(waiting).wait(1), collected(3)...)
	r.requireStored(parcel, append(events, "1", "1")...)
}

// outboxRecoveryUndone has an unanswered write get a new id after a recovery. The cluster is then restored to before the loss.
func outboxRecoveryUndone(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	// catch loses each copy with a seq above this one, and gives the first.
	catch := func(above uint64) (caught func() item) {
		var first atomic.Pointer[item]
		r.network.decideFates(func(i item) fate {
			lost := i.isWrite() && i.Key == parcel && i.Seq > above
			if lost {
				first.CompareAndSwap(nil, &i)
			}
			return fate{lost: lost}
		})
		return func() item {
			require.Eventually(t, func() bool { return first.Load() != nil }, patience, 10*time.Millisecond)
			return *first.Load()
		}
	}

	caught, d := catch(0), r.start(settings)
	d.wait(d.put(keyBeside(parcel), "lets the next put have an id that no claim lists"))
	number := d.put(parcel, "1")
	first, nodes, backups := caught(), r.cluster.Nodes(), t.TempDir()
	d.kill()
	nodes[0].Kill()
	require.Eventually(t, func() bool {
		response, err := r.network.send(t.Context(), nodes[1].URL()+"/v1/write", "Bearer "+r.token, first.body(true))
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}, patience, 100*time.Millisecond)
	r.operate(nodes[1], "backup", "--to", backups)
	r.recoverFromFirstNode()
	caught, d = catch(first.Seq), r.start(settings)
	caught()
	d.kill()

	r.replaceDisks(nodes)
	r.operate(nodes[0], "init")
	r.operate(nodes[0], "restore", "--from", backups)
	r.network.decideFates(nil)
	requireApplied(t, r.start(settings).wait(number), collected(1)...)
	r.requireStored(parcel, "1")
}

// outboxUndoneBehindAFence is the story of outboxUndoneAndPassed, but no farewell can be made. A cancel must stand in for it.
func outboxUndoneBehindAFence(t *testing.T, r *rig) {
	var refused atomic.Int64
	r.network.decideFates(func(i item) fate {
		if i.isClaim() && strings.HasSuffix(i.Ops[1].GetAppend().GetEvent(), " farewell") {
			refused.Add(1)
			return fate{refusal: api.Refusal(api.Cause_RESTORING, "the shard does not serve yet")}
		}
		return fate{}
	})
	outboxUndoneAndPassed(t, r)
	require.NotZero(t, refused.Load())
}

// outboxUndoneAndPassed has a restore undo a write, and a later opening send the next. A backup of the file still has the first.
func outboxUndoneAndPassed(t *testing.T, r *rig) {
	settings, path := withOutbox(t)
	nodes, backups := r.cluster.Nodes(), t.TempDir()
	queueOffline(r, settings, 1)
	_, putBack := saveFolder(t, path)
	r.operate(nodes[0], "backup", "--to", backups)
	r.network.setOnline(true)
	d := r.start(settings)
	requireApplied(t, d.wait(1), collected(1)...)
	d.kill()

	r.replaceDisks(nodes)
	r.operate(nodes[0], "init")
	r.operate(nodes[0], "restore", "--from", backups)
	r.requireStored(parcel)
	d = r.start(settings)
	requireApplied(t, d.wait(d.put(parcel, "2")), collected(1)...)
	d.kill()

	putBack()
	require.Equal(t, "EXPIRED", r.start(settings).wait(1).Outcome)
	r.requireStored(parcel, "2")
}

// outboxCancelledByAPerson garbles every copy of a write that a person has cancelled. That cancel shuts out the write before it, which is still wanted.
func outboxCancelledByAPerson(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	queueOffline(r, settings, 2)
	var cancelled atomic.Uint64
	r.network.decideFates(func(i item) fate {
		if !i.isWrite() {
			return fate{}
		}
		if i.Ops[1].GetAppend().GetEvent() == "2" && cancelled.Load() == 0 {
			r.postAside(t, "/v1/cancel", i.body(false))
			cancelled.Store(i.Seq)
		}
		return fate{lost: cancelled.Load() == 0, garbled: i.Seq == cancelled.Load()}
	})
	r.network.setOnline(true)
	d := r.start(settings)
	requireOutcome(t, d.wait(2), "NOT_APPLIED", "CANCELLED")
	requireApplied(t, d.wait(1), collected(1)...)
	r.requireStored(parcel, "1")
}

// outboxCancelledInTheMiddle has the third write of a batch arrive first, after a person has cancelled the second. It must not pass the first.
// Nor may a write that no token could make, to another name's claims, hold its shard up.
func outboxCancelledInTheMiddle(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	queueOffline(r, settings, 3)
	var arrived atomic.Bool
	r.network.decideFates(func(i item) fate {
		if i.isWrite() && i.Ops[1].GetAppend().GetEvent() == "3" && !arrived.Load() {
			second := item{i.kind, i.CloneVT()}
			second.Seq = i.After
			r.postAside(t, "/v1/cancel", second.body(false))
			r.postAside(t, "/v1/write", i.body(true))
			arrived.Store(true)
		}
		return fate{lost: i.isWrite() && !arrived.Load()}
	})
	r.network.setOnline(true)
	d := r.start(settings)
	requireApplied(t, d.wait(1), collected(1)...)
	requireOutcome(t, d.wait(2), "NOT_APPLIED", "CANCELLED")
	requireApplied(t, d.wait(3), collected(2)...)
	r.requireStored(parcel, "1", "3")
	if r.language != "go" { // That refuses the put itself.
		requireOutcome(t, d.wait(d.put(api.ClaimKey("another/stream"), "forged")), "INVALID", "MALFORMED")
	}
}

// outboxAnswersLost has a gateway pass each write on, and lose every answer to it. Look-ups must end them.
func outboxAnswersLost(t *testing.T, r *rig) {
	r.network.decideFates(func(i item) fate { return fate{unheard: i.isWrite()} })
	settings, _ := withOutbox(t)
	d := r.start(settings)
	requireApplied(t, d.wait(d.put(parcel, "unanswered")), collected(1)...)
	r.requireStored(parcel, "unanswered")
}

// outboxWriteSwallowed has a gateway swallow whatever has one write in it. Other shards go on, and its own does once the write gets through.
func outboxWriteSwallowed(t *testing.T, r *rig) {
	var firstSeq atomic.Uint64
	var mended atomic.Bool
	r.network.decideFates(func(i item) fate {
		swallowed := i.isWrite() && i.Ops[1].GetAppend().GetEvent() == "swallowed"
		if swallowed {
			firstSeq.CompareAndSwap(0, i.Seq)
		}
		// Its first id must be given up in time, or in the end nobody would know that it never arrived.
		return fate{lost: swallowed && (!mended.Load() || i.Seq == firstSeq.Load())}
	})
	settings, _ := withOutbox(t)
	r.network.setOnline(false)
	d, other := r.start(settings), keyBeside(parcel)
	d.put(parcel, "swallowed")
	behind := d.put(parcel, "behind it")
	elsewhere := d.put(other, "elsewhere")
	r.network.setOnline(true)
	requireApplied(t, d.wait(elsewhere), collected(1)...)
	mended.Store(true)
	requireApplied(t, d.wait(behind), collected(2)...)
	r.requireStored(parcel, "swallowed", "behind it")
}

// outboxFullQueues has all shards but one refuse their writes, which are more than the first batch. Those shards get no more ids, and hold up no other.
func outboxFullQueues(t *testing.T, r *rig) {
	live := api.ShardOf(parcel, shards)
	var mended atomic.Bool
	var ids sync.Map
	r.network.decideFates(func(i item) fate {
		if !i.isWrite() || api.ShardOf(i.Key, shards) == live || mended.Load() {
			return fate{}
		}
		ids.Store(i.Seq, true)
		return fate{refusal: api.Refusal(api.Cause_QUEUE_FULL, "too many follow-ups wait")}
	})
	settings, _ := withOutbox(t)
	r.network.setOnline(false)
	d := r.start(settings)
	var stuck []int
	for n := 0; len(stuck) < 60; n++ {
		if key := fmt.Sprint("parcel/", n); api.ShardOf(key, shards) != live {
			stuck = append(stuck, d.put(key, "stuck"))
		}
	}
	last := d.put(parcel, "elsewhere")
	r.network.setOnline(true)
	requireApplied(t, d.wait(last), collected(1)...)
	d.awaitTrouble()
	count := 0
	for range ids.Range {
		count++
	}
	require.Less(t, count, len(stuck), "stuck shards got more ids")
	mended.Store(true)
	for _, number := range stuck {
		requireApplied(t, d.wait(number), collected(1)...)
	}
}

// outboxThreads puts on many threads at once, on the bad network. The writes apply in the order of their numbers.
func outboxThreads(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	r.network.change(func() { r.network.bad = true })
	d := r.start(settings)
	var puts []func() reply
	for n := range 100 {
		puts = append(puts, d.begin("put", object{"key": parcel, "ops": collect(fmt.Sprint(n)), "note": ""}))
	}
	events := make([]string, len(puts))
	for n, join := range puts {
		number := join().Number
		events[number-1] = fmt.Sprint(n)
		requireApplied(t, d.wait(number), collected(number)...)
	}
	require.False(t, slices.Contains(events, ""))
	r.requireStored(parcel, events...)
}

// outboxFormerly renames a device that has writes queued. Its new token lists the old name.
func outboxFormerly(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	events := queueOffline(r, settings, 2)
	key, err := pki.ReadTokenKey(r.cluster.KeysDir())
	require.NoError(t, err)
	now := time.Now()
	settings["name"] = "renamed"
	settings["token"], err = token.Issue(key, token.Claims{
		Name: "renamed", Formerly: []string{device}, Role: token.Write, Clients: 100, Issued: now.Add(-time.Minute), Expires: now.Add(time.Hour),
	})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(r.tokenFile, []byte(settings["token"].(string)), 0o600))
	r.network.setOnline(true)
	d := r.start(settings)
	requireApplied(t, d.wait(d.put(parcel, "new")), collected(3)...)
	r.requireStored(parcel, append(events, "new")...)
}

// outboxAnswerNested has a gateway answer with JSON that overflows a parser's stack. That call must end like any other.
func outboxAnswerNested(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	queueOffline(r, settings, 1)
	r.network.meddleWith(2, "", answerWith(http.StatusOK, strings.Repeat(`{"a":`, 200_000)))
	r.network.setOnline(true)
	requireApplied(t, r.start(settings).wait(1), collected(1)...)
	r.requireStored(parcel, "1")
}
