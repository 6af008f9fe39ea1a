package owner_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// These tests let no time pass unless they say so. The simulator can't tell a wait that ends by itself from one that a timer ends.

// partsRig is the first of two shards. It carries the owner's deliveries to itself, and the other shard is dead.
type partsRig struct {
	*rig
	// waiting has the deliveries that have not been carried, and carried those that have no response yet.
	waiting *[]*api.Delivery
	carried []carriedDelivery
}

type carriedDelivery struct {
	delivery *api.Delivery
	*attempt
}

func newPartsRig(t *testing.T) *partsRig {
	r := &partsRig{rig: newRig(t)}
	r.waiting = r.catchDeliveries(2)
	return r
}

// keyIn returns the nth key of a shard.
func keyIn(shard uint32, n int) string {
	for i := 0; ; i++ {
		if key := fmt.Sprint("bag/", i); api.ShardOf(key, 2) == shard {
			if n--; n < 0 {
				return key
			}
		}
	}
}

var keyA, keyB, keyC, deadKey = keyIn(0, 0), keyIn(0, 1), keyIn(0, 2), keyIn(1, 0)

// addTo returns a write that adds one to each record. A lower age makes it older.
func addTo(age uint64, key string, parts ...string) *api.WriteRequest {
	w := addOne(fmt.Sprint("scanner-", age), start-100+age, 0)
	for w.Key = key; len(parts) > 0; parts = parts[1:] {
		w.With = append(w.With, client.With(parts[0], w.Ops...))
	}
	return w
}

// step commits what is pending, and then passes on the responses and those deliveries that are wanted. It reports whether there were any.
func (r *partsRig) step(wanted func(*api.Delivery) bool) (moved bool) {
	r.settle()
	r.carried = slices.DeleteFunc(r.carried, func(c carriedDelivery) bool {
		if c.response != nil {
			moved = true
			r.owner.Delivered(c.delivery, c.response)
		}
		return c.response != nil
	})
	all := *r.waiting
	*r.waiting = nil
	for _, d := range all {
		if d.Target == 0 && wanted(d) {
			moved, r.carried = true, append(r.carried, carriedDelivery{d, r.deliver(d)})
		} else {
			*r.waiting = append(*r.waiting, d)
		}
	}
	return moved
}

func (r *partsRig) deliver(d *api.Delivery) *attempt {
	return r.submit(&api.Request{Request: &api.Request_Delivery{Delivery: d}})
}

func (r *partsRig) carry(wanted func(*api.Delivery) bool) {
	for r.step(wanted) {
	}
}

func anyDelivery(*api.Delivery) bool { return true }

func noEnd(d *api.Delivery) bool { return !d.Ends }

func (r *partsRig) finished(a *attempt) *attempt {
	r.carry(anyDelivery)
	return a
}

func (r *partsRig) readKey(key string) *attempt {
	return r.submit(&api.Request{Request: &api.Request_Record{Record: &api.KeyRequest{Key: key}}})
}

func (r *partsRig) bagsIn(key string) int64 {
	return r.finished(r.readKey(key)).response.GetRecord().GetCounters()["bags"]
}

func TestWritesThatLockEachOthersRecordsNeedNoTimer(t *testing.T) {
	r := newPartsRig(t)
	younger, older := r.send(addTo(2, keyA, keyB)), r.send(addTo(1, keyB, keyA))
	r.carry(anyDelivery)
	require.EqualValues(t, 1, older.total())
	require.EqualValues(t, 2, younger.total())
	require.EqualValues(t, 1, r.env.Stats.AttemptsWounded)
}

func TestAFreedRecordGoesToPlainWritesAndThenToTheOldest(t *testing.T) {
	r := newPartsRig(t)
	r.send(addTo(1, keyB, keyA))
	r.carry(noEnd)
	late, early := r.send(addTo(5, keyB, keyA)), r.send(addTo(4, keyC, keyA))
	r.carry(noEnd)
	plain := r.send(addTo(6, keyA))
	inProgress, _ := r.owner.Progress()
	require.Zero(t, inProgress, "calls that wait for a lock must hold no place in admission")
	r.carry(anyDelivery)
	require.EqualValues(t, 2, plain.total())
	require.EqualValues(t, 3, early.answer().With[0].Results[0].GetTotal())
	require.EqualValues(t, 4, late.answer().With[0].Results[0].GetTotal())
}

func TestAReadWaitsForOneLockOnly(t *testing.T) {
	r := newPartsRig(t)
	r.send(addTo(1, keyB, keyA))
	r.carry(noEnd)
	read := r.readKey(keyA)
	r.send(addTo(2, keyC, keyA, deadKey))
	r.carry(noEnd)
	require.Nil(t, read.response)
	require.EqualValues(t, 1, r.finished(read).response.GetRecord().GetCounters()["bags"])
	require.Nil(t, r.finished(r.readKey(keyA)).response, "the second write has not taken the lock")
}

func TestRetriesOfAWriteToADeadShardLockNothingElse(t *testing.T) {
	r := newPartsRig(t)
	w := addTo(1, keyB, keyA, deadKey)
	first := r.finished(r.send(w))
	r.wait(time.Second)
	require.Equal(t, api.Cause_LOCKED, r.finished(first).answer().Cause)
	require.Contains(t, first.answer().Reason, "with[1]")
	retry := r.finished(r.send(w))
	require.EqualValues(t, 1, r.finished(r.send(addTo(2, keyA))).total())
	require.Nil(t, retry.response)
}

func TestALockOfADeadHomeRefusesCallsAtOnceWhenItIsOld(t *testing.T) {
	r := newPartsRig(t)
	r.finished(r.deliver(prepareOf(keyA, client.Add("bags", 1))))
	held := r.finished(r.send(addTo(1, keyA)))
	require.Nil(t, held.response)
	r.wait(time.Second)
	require.Equal(t, api.Cause_LOCKED, held.answer().Cause)
	require.Equal(t, api.Cause_LOCKED, r.send(addTo(2, keyA)).answer().Cause)
	require.Equal(t, api.Cause_LOCKED, r.send(addTo(3, keyA, keyB)).answer().Cause)
	r.wait(time.Second)
	require.Len(t, *r.waiting, 1, "one question is open, and no attempt has begun")
	require.EqualValues(t, 1, r.finished(r.send(addTo(4, keyB))).total())
}

func TestAWriteWhoseCommitIsHeldUpIsNotCalledApplied(t *testing.T) {
	r := newPartsRig(t)
	w := addTo(1, keyB, keyA)
	first := r.send(w)
	r.carry(noEnd)
	retry := r.send(w)
	lookUp := r.submit(&api.Request{Request: &api.Request_Outcome{Outcome: &api.WriteID{Client: w.Client, Seq: w.Seq, Key: w.Key}}})
	r.carry(noEnd)
	r.wait(time.Second)
	for _, a := range []*attempt{first, retry, lookUp} {
		require.Equal(t, api.Cause_LOCKED, a.answer().Cause)
	}
	require.EqualValues(t, 1, r.finished(r.send(w)).total())
	require.EqualValues(t, 1, r.bagsIn(keyA))
}

func TestANoFromBeforeAnEarlierWriteOfTheClientIsNotKept(t *testing.T) {
	r := newPartsRig(t)
	earlier, later := addTo(1, keyA), addTo(1, keyB)
	later.Seq, later.With = earlier.Seq+1, []*api.Part{client.With(keyA, client.AddWithin("bags", -1, 0, 10))}
	handOver := r.send(later)
	r.step(anyDelivery)
	r.settle()
	require.Nil(t, r.carried[0].response.GetDelivered().Vote)
	collection := r.send(earlier)
	require.EqualValues(t, 1, r.finished(collection).total())
	require.Equal(t, api.Outcome_APPLIED, handOver.answer().Outcome)
}

func TestTheAnswerCoversTheTimeOfACommitInAnotherShard(t *testing.T) {
	r := newPartsRig(t)
	write := r.finished(r.send(addTo(1, keyA, deadKey)))
	respond := func(done *api.Delivered) {
		d := (*r.waiting)[0]
		*r.waiting = nil
		if d.Ends {
			done.Mark = followup.Mark{}.Next(d.Numbers[0], d.Terms[0]).Fill(new(api.DeliveryMark))
		}
		r.owner.Delivered(d, &api.Response{Response: &api.Response_Delivered{Delivered: done}})
		r.settle()
	}
	respond(&api.Delivered{Time: start, Vote: &api.PartResults{}})
	respond(&api.Delivered{Time: start + 5000})
	require.EqualValues(t, 1, write.total())
	require.EqualValues(t, start+5000, write.response.Now)
}

func TestARecoveredShardComparesTheSecondLineOnlyInFormat9(t *testing.T) {
	for format, want := range map[cluster.Format][]bool{cluster.BaseFormat: {false}, cluster.Format9: {false, true}} {
		r := newPartsRig(t)
		r.env.Formats.InUse = format
		r.finished(r.submit(&api.Request{Request: &api.Request_Refused{Refused: &api.RefusedRequest{Reconcile: []uint32{1}}}}))
		var ends []bool
		for _, d := range *r.waiting {
			ends = append(ends, d.Ends)
		}
		require.Equal(t, want, ends)
	}
}

// prepareOf returns one from the other shard.
func prepareOf(key string, ops ...*api.Op) *api.Delivery {
	return &api.Delivery{Source: 1, Prepare: &api.QueuedFollowUp{
		Client: "hub", Seq: start, FollowUp: client.Then(key, ops...), Lock: &api.Lock{Term: 1, Attempt: 1, KeyHash: api.HashOf(key)},
	}}
}

func TestAWriteWhoseOwnConditionFailsLocksNothing(t *testing.T) {
	r := newPartsRig(t)
	w := addTo(1, keyA, deadKey)
	w.Ops = []*api.Op{client.AddWithin("bags", 1, 0, 0)}
	require.Equal(t, keyA, r.settled(r.send(w)).answer().FailedKey)
	require.Empty(t, *r.waiting)
}

func TestOneHomeCannotTakeAllLocks(t *testing.T) {
	r := newPartsRig(t)
	r.env.Limits.Set(limit.HomeLocks, 1)
	r.finished(r.deliver(prepareOf(keyA, client.Add("bags", 1))))
	require.Equal(t, api.Cause_OVERLOADED, r.deliver(prepareOf(keyB, client.Add("bags", 1))).answer().Cause)
	require.EqualValues(t, 1, r.finished(r.send(addTo(1, keyC, keyB))).total())
}

func TestAPartMayEraseItsRecord(t *testing.T) {
	r := newPartsRig(t)
	r.finished(r.send(addTo(1, keyA)))
	w := addTo(2, keyB)
	w.With = []*api.Part{client.With(keyA, client.Delete("bags"))}
	require.True(t, r.finished(r.send(w)).answer().With[0].Results[0].GetExisted())
	require.NotNil(t, r.finished(r.readKey(keyA)).response.GetNotFound())
}

// The state that fails a condition is in the outcome, and only until a late backup takes it out.
func TestNoLockOrLateImageHoldsTheTextOfAPart(t *testing.T) {
	r := newPartsRig(t)
	plain := addTo(1, keyA)
	plain.Ops = []*api.Op{client.Set("state", "secret")}
	r.finished(r.send(plain))
	r.deliver(prepareOf(keyC, client.Set("state", "secret")))
	w := addTo(2, keyB)
	w.With = []*api.Part{client.With(keyA, client.Move("state", "open", "shut"))}
	failed, censor, revised := r.send(w), once.NewCensor(&entry.Times{Horizon: math.MaxUint64}, 1<<10), 0
	for moved := true; moved; moved = r.step(anyDelivery) {
		r.propose()
		logged := bytes.Join(r.log, nil)
		for _, key := range []string{keyA, keyC} {
			require.NotContains(t, string(logged), key, "not even an outcome in its window has a part's key")
		}
		for _, data := range r.log {
			for reader, write := entry.Read(data), (entry.Write{}); reader.Next(&write); {
				if string(write.Client) == w.Client {
					logged, revised = bytes.Replace(logged, write.Answer, censor.Revise(write.Seq, write.Answer), 1), revised+1
				}
			}
		}
		require.NotContains(t, string(logged), "secret")
	}
	require.Equal(t, 1, revised)
	require.Equal(t, keyA, failed.answer().FailedKey)
	require.Equal(t, "secret", failed.answer().Current.GetState())
}

func TestACommitWithoutItsLockIsListedAndNotApplied(t *testing.T) {
	r := newPartsRig(t)
	commit := api.AppendMessage(nil, prepareOf(keyA, client.Add("bags", 1)).Prepare)
	ends := &api.Delivery{Source: 1, Ends: true, Numbers: []uint64{start}, Terms: []uint64{1}, FollowUps: [][]byte{commit}}
	require.Equal(t, followup.Mark{}.Next(start, 1), followup.MarkOf(r.finished(r.deliver(ends)).response.GetDelivered().GetMark()))
	require.Zero(t, r.bagsIn(keyA))
	listed := r.finished(r.submit(&api.Request{Request: &api.Request_Refused{Refused: &api.RefusedRequest{}}})).response.GetRefused().GetRefused()
	require.Len(t, listed, 1)
	require.Equal(t, keyA, listed[0].FollowUp.Key)
	require.Equal(t, "hub", listed[0].Client)
	require.True(t, listed[0].Part)
}

func TestAPartsIDIsNotCalledUnappliedUnderItsKey(t *testing.T) {
	r := newPartsRig(t)
	prepare := prepareOf(keyA, client.Add("bags", 1))
	r.finished(r.deliver(prepare))
	r.finished(r.deliver(endOf(prepare.Prepare)))
	require.EqualValues(t, 1, r.bagsIn(keyA))
	id := &api.WriteID{Client: "hub", Seq: start, Key: keyA}
	for _, request := range []*api.Request{{Request: &api.Request_Outcome{Outcome: id}}, {Request: &api.Request_Cancel{Cancel: id}}} {
		require.Equal(t, api.Cause_ID_REUSED, r.finished(r.submit(request)).answer().Cause)
	}
}

// endOf returns the first delivery in the other shard's second line.
func endOf(end *api.QueuedFollowUp) *api.Delivery {
	return &api.Delivery{Source: 1, Ends: true, Numbers: []uint64{start}, Terms: []uint64{1}, FollowUps: [][]byte{api.AppendMessage(nil, end)}}
}

func TestABadPrepareStopsNoOwner(t *testing.T) {
	r := newPartsRig(t)
	add := client.Add("bags", 1)
	noLock, otherHash := prepareOf(keyA, add), prepareOf(keyA, add)
	noLock.Prepare.Lock, otherHash.Prepare.Lock.KeyHash = nil, 1
	for _, d := range []*api.Delivery{
		noLock, otherHash, prepareOf(deadKey, add), prepareOf(keyA), prepareOf(keyA, &api.Op{}), prepareOf(keyA, client.KeepForever()),
		{Source: 1, Prepare: &api.QueuedFollowUp{}},
		{Source: 2, Prepare: prepareOf(keyA, add).Prepare},
		{Source: 2, Ask: &api.Lock{}},
	} {
		require.Equal(t, api.Cause_MALFORMED, r.finished(r.deliver(d)).answer().GetCause(), "%v", d)
	}
}
