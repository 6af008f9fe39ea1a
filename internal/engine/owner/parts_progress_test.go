package owner_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/owner"
)

// take removes the deliveries to the other shard that are wanted.
func (r *partsRig) take(wanted func(*api.Delivery) bool) (taken []*api.Delivery) {
	*r.waiting = slices.DeleteFunc(*r.waiting, func(d *api.Delivery) bool {
		if d.Target == 1 && wanted(d) {
			taken = append(taken, d)
			return true
		}
		return false
	})
	return taken
}

func isPrepare(d *api.Delivery) bool { return d.Prepare != nil }

func isAsk(d *api.Delivery) bool { return d.Ask != nil }

func (r *partsRig) respond(d *api.Delivery, done *api.Delivered) {
	r.owner.Delivered(d, &api.Response{Response: &api.Response_Delivered{Delivered: done}})
	r.carry(anyDelivery)
}

// keepWaiting has the other shard say for a while that it has the open prepare, with so many older writes ahead. It returns the last copy.
func (r *partsRig) keepWaiting(d time.Duration, ahead uint64) *api.Delivery {
	open := r.take(isPrepare)[0]
	for range d / timeout.Tick {
		r.wait(timeout.Tick)
		answer := api.Refusal(api.Cause_WAITING, "")
		answer.Position = ahead
		r.owner.Delivered(open, answer.Response())
		r.carry(anyDelivery)
		open = r.take(isPrepare)[0]
	}
	return open
}

// prepareBy returns a prepare from the other shard. A lower age makes its write older.
func prepareBy(age uint64, key string) *api.Delivery {
	d := prepareOf(key, client.Add("bags", 1))
	d.Prepare.Seq, d.Prepare.Lock.Attempt = start-100+age, age
	return d
}

func TestAnAttemptOutlastsItsClientsCallWhileItsShardsAnswer(t *testing.T) {
	r := newPartsRig(t)
	write := r.finished(r.send(addTo(1, keyB, keyA, deadKey)))
	last := r.keepWaiting(3*timeout.Call, 0)
	require.Equal(t, api.Cause_LOCKED, write.answer().Cause)
	r.respond(last, &api.Delivered{Time: start, Vote: &api.PartResults{}})
	require.EqualValues(t, 1, r.bagsIn(keyB))
	require.EqualValues(t, 1, r.bagsIn(keyA))
	require.EqualValues(t, 1, r.env.Stats.Attempts)
	require.Zero(t, r.env.Stats.AttemptsWounded)
}

func TestAnAttemptBehindOlderWritesLeavesItsOtherRecordsFree(t *testing.T) {
	r := newPartsRig(t)
	r.finished(r.send(addTo(1, keyB, keyA, deadKey)))
	last := r.keepWaiting(2*time.Second, 7)
	require.EqualValues(t, 1, r.finished(r.send(addTo(2, keyA))).total())
	r.respond(last, &api.Delivered{Time: start, Vote: &api.PartResults{}})
	require.EqualValues(t, 2, r.bagsIn(keyA))
}

func TestAWriteThatExpiresDuringItsAttemptReleasesItsLocks(t *testing.T) {
	r := newPartsRig(t)
	write := r.finished(r.send(addTo(1, keyB, keyA, deadKey)))
	r.pass(2 * window)
	r.respond(r.take(isPrepare)[0], &api.Delivered{Time: start, Vote: &api.PartResults{}})
	require.Equal(t, api.Outcome_EXPIRED, write.answer().Outcome)
	require.NotNil(t, r.finished(r.readKey(keyA)).response.GetNotFound())
}

func TestAPrepareThatItsFellowsCrowdOutGoesAgainAfterTheirVotes(t *testing.T) {
	r := newPartsRig(t)
	write := r.finished(r.send(addTo(1, keyB, deadKey, keyIn(1, 1))))
	prepares, vote := r.take(isPrepare), &api.Delivered{Time: start, Vote: &api.PartResults{}}
	r.owner.Delivered(prepares[1], api.Refusal(api.Cause_OVERLOADED, "").Response())
	require.Nil(t, write.response)
	r.respond(prepares[0], vote)
	r.respond(r.take(isPrepare)[0], vote)
	require.EqualValues(t, 1, r.bagsIn(keyB))
}

func TestANewOwnerAsksAtOnceAboutEachLock(t *testing.T) {
	r := newPartsRig(t)
	r.finished(r.deliver(prepareBy(1, keyA)))
	r.applied.Private, r.applied.Locking = true, true
	r.failOver(0)
	r.settle()
	asks := r.take(isAsk)
	require.Len(t, asks, 1)
	require.True(t, asks[0].Ends, "the question must spare an attempt that is alive")
}

func TestALockIsAskedAboutWhenItsHomeHasANewOwner(t *testing.T) {
	r := newPartsRig(t)
	r.finished(r.deliver(prepareBy(1, keyA)))
	r.env.ReviewLocks()
	require.Empty(t, r.take(isAsk))
	r.env.TermOf = func(uint32) uint64 { return 2 }
	r.env.ReviewLocks()
	require.Len(t, r.take(isAsk), 1)
}

func TestAnotherHomesPromiseDoesNotCountForALockOfTheSameName(t *testing.T) {
	r := newPartsRig(t)
	younger := prepareBy(10, keyA)
	r.finished(r.deliver(younger))
	r.respond(&api.Delivery{Target: 0, Ask: younger.Prepare.Lock}, &api.Delivered{})
	r.finished(r.deliver(prepareBy(1, keyA)))
	require.Len(t, r.take(isAsk), 1)
}

func TestOneRecordsQueueKeepsTheOldestAndLeavesRoomForOthers(t *testing.T) {
	r := newPartsRig(t)
	r.env.Limits.Set(limit.AsideCalls, 16)
	r.finished(r.deliver(prepareBy(10, keyA)))
	var waiting []*attempt
	for age := range uint64(20) {
		waiting = append(waiting, r.finished(r.deliver(prepareBy(40-age, keyA))))
	}
	for i, prepare := range waiting {
		require.Equal(t, i < 18, prepare.response != nil, "only the two oldest have places")
	}
	require.Empty(t, r.take(isAsk))
	require.EqualValues(t, 1, r.finished(r.send(addTo(50, keyB, keyC))).total())
	require.Nil(t, r.finished(r.deliver(prepareBy(1, keyA))).response)
	require.False(t, r.take(isAsk)[0].Ends)
}

func TestWritesWithoutAPlaceAreToldToComeBackInTurn(t *testing.T) {
	r := newPartsRig(t)
	r.env.Limits.Set(limit.AsideCalls, 8)
	first := prepareBy(1, keyA)
	r.finished(r.deliver(first))
	r.deliver(prepareBy(2, keyA))
	r.wait(80 * time.Millisecond)
	r.finished(r.deliver(endOf(first.Prepare)))
	r.deliver(prepareBy(4, keyA))
	var last uint32
	for age := range uint64(5) {
		refused := r.finished(r.send(addTo(10+age, keyB, keyA)))
		require.Equal(t, api.Cause_LOCKED, refused.answer().Cause)
		require.Greater(t, refused.response.RetryAfterMicros, last)
		last = refused.response.RetryAfterMicros
	}
}

func TestABusyRecordDoesNotMakeItsShardCountAsSilent(t *testing.T) {
	r := newPartsRig(t)
	r.finished(r.send(addTo(1, keyB, deadKey)))
	r.owner.Delivered(r.take(isPrepare)[0], api.Refusal(api.Cause_LOCKED, "busy").Response())
	r.settled(r.send(addTo(2, keyB, keyA, deadKey)))
	require.Len(t, *r.waiting, 2)
}

func TestRetriesOfAWriteToAStuckRecordLockNothingElse(t *testing.T) {
	r := newPartsRig(t)
	r.finished(r.deliver(prepareBy(5, keyA)))
	r.wait(time.Second)
	r.wait(time.Second)
	w := addTo(1, keyB, keyC, keyA)
	require.Equal(t, api.Cause_LOCKED, r.finished(r.send(w)).answer().Cause)
	retry := r.settled(r.send(w))
	require.Equal(t, keyA, (*r.waiting)[len(*r.waiting)-1].Prepare.FollowUp.Key)
	require.Len(t, *r.waiting, 2, "one question is open, and one prepare")
	require.Equal(t, api.Cause_LOCKED, r.finished(retry).answer().Cause)
}

// followUpsTo returns the first delivery of follow-ups from the other shard. Each adds one to a record.
func followUpsTo(keys ...string) *api.Delivery {
	d := &api.Delivery{Source: 1}
	for i, key := range keys {
		queued := &api.QueuedFollowUp{Client: "clerk", Seq: start + uint64(i), FollowUp: client.Then(key, client.Add("bags", 1))}
		d.Numbers, d.Terms, d.FollowUps = append(d.Numbers, queued.Seq), append(d.Terms, 1), append(d.FollowUps, api.AppendMessage(nil, queued))
	}
	return d
}

// passTwoBusyRecords has some calls go to two records in turn. Each has a lock, and a younger write that wants the next.
// The last call must end with the second of those locks, and the younger writes must then get theirs.
func passTwoBusyRecords(t *testing.T, begin func(r *partsRig, keys []string) (last *attempt)) {
	r := newPartsRig(t)
	first, second := prepareBy(1, keyA), prepareBy(2, keyB)
	r.finished(r.deliver(first))
	r.finished(r.deliver(second))
	younger := []*attempt{r.deliver(prepareBy(3, keyA)), r.deliver(prepareBy(4, keyB))}
	last := r.finished(begin(r, slices.Repeat([]string{keyA, keyB}, 20)))
	next := endOf(second.Prepare)
	next.After, next.Numbers = r.finished(r.deliver(endOf(first.Prepare))).response.GetDelivered().Mark, []uint64{start + 1}
	r.finished(r.deliver(next))
	require.NotNil(t, last.response)
	for _, prepare := range younger {
		require.EqualValues(t, 22, prepare.response.GetDelivered().Vote.Results[0].GetTotal())
	}
}

func TestADeliveryWaitsForOneLockOnEachOfItsRecords(t *testing.T) {
	passTwoBusyRecords(t, func(r *partsRig, keys []string) *attempt { return r.deliver(followUpsTo(keys...)) })
}

func TestAClientsWritesInOrderWaitForOneLockOnEachOfTheirRecords(t *testing.T) {
	passTwoBusyRecords(t, func(r *partsRig, keys []string) (last *attempt) {
		var after uint64
		for i, key := range keys {
			w := addOne("hub", start-50+uint64(i), after)
			w.Key, after = key, w.Seq
			last = r.send(w)
		}
		return last
	})
}

func TestAFollowUpWaitsBehindALockAndItsLineGoesOn(t *testing.T) {
	r := newPartsRig(t)
	r.env.Formats.InUse = cluster.Format10
	prepare := prepareBy(1, keyA)
	prepare.Prepare.FollowUp.Ops = []*api.Op{client.AddWithin("bags", 1, 0, 1)}
	r.finished(r.deliver(prepare))
	require.NotNil(t, r.finished(r.deliver(followUpsTo(keyA, keyB, keyA))).response.GetDelivered())
	require.EqualValues(t, 1, r.bagsIn(keyB))

	r.applied.Private, r.applied.Locking = true, true
	r.failOver(0)
	r.settle()
	require.Equal(t, 2, r.owner.FollowUps().Queued)
	r.pass(15 * time.Second)
	require.InDelta(t, 15, r.owner.FollowUps().Lag, 0.1)
	r.finished(r.deliver(endOf(prepare.Prepare)))
	require.EqualValues(t, 3, r.bagsIn(keyA))
	require.Equal(t, cluster.FollowUps{}, r.owner.FollowUps())
}

func TestALockWhoseHomeIsSilentIsReported(t *testing.T) {
	r := newPartsRig(t)
	r.finished(r.deliver(prepareBy(1, keyA)))
	r.wait(time.Second)
	require.Empty(t, r.owner.FollowUps().Locks)
	r.wait(time.Second)
	require.Equal(t, []cluster.StuckLocks{{Shard: 0, Home: 1, Count: 1}}, r.owner.FollowUps().Locks)
}

func TestAWriteWaitsForTheFollowUpOfAnEarlierOneFromAnotherHome(t *testing.T) {
	r := newPartsRig(t)
	r.env.Formats.InUse = cluster.Format10
	prepare := prepareBy(1, keyA)
	prepare.Prepare.Then = []uint64{api.HashOf(keyB)}
	r.finished(r.deliver(prepare))
	r.finished(r.deliver(endOf(prepare.Prepare)))
	r.applied.Private, r.applied.Locking = true, true
	r.failOver(0)

	same, other := addTo(2, keyA), addTo(3, keyA)
	same.Then, other.Then = []*api.FollowUp{client.Then(keyB, same.Ops...)}, []*api.FollowUp{client.Then(keyC, same.Ops...)}
	waiting := r.finished(r.send(same))
	require.EqualValues(t, 2, r.finished(r.send(other)).total())
	require.Nil(t, waiting.response)
	question := r.take(func(d *api.Delivery) bool { return d.Awaited != nil })[0]
	r.respond(question, &api.Delivered{Mark: &api.DeliveryMark{Number: question.Awaited.Through}})
	require.EqualValues(t, 3, waiting.total())
}

func TestTheTrailsForOneShardHaveABound(t *testing.T) {
	r := newPartsRig(t)
	r.env.Formats.InUse = cluster.Format10
	const most = 3 * api.MaxFollowUps
	owner.LimitTrails(t, most)
	var away []uint64
	for i := 0; len(away) <= most; i++ {
		if hash := api.HashOf(strconv.Itoa(i)); api.ShardOfHash(hash, r.env.Shards) == 1 {
			away = append(away, hash)
		}
	}
	last, number := away[most:], uint64(0)
	prepare := func(then []uint64) *api.Delivery {
		number++
		d := prepareBy(1, keyA)
		d.Prepare.Then, d.Prepare.FirstThen, d.Prepare.Lock.Attempt = then, number*api.MaxFollowUps, number
		return d
	}
	var mark *api.DeliveryMark
	for then := range slices.Chunk(away[:most], api.MaxFollowUps) {
		d := prepare(then)
		require.NotNil(t, r.finished(r.deliver(d)).response.GetDelivered())
		end := endOf(d.Prepare)
		end.After, end.Numbers = mark, []uint64{start - 1e6 + number}
		mark = r.finished(r.deliver(end)).response.GetDelivered().GetMark()
	}
	require.Equal(t, api.Cause_LOCKED, r.finished(r.deliver(prepare(last))).answer().GetCause())
	other := prepareBy(2, keyC)
	other.Prepare.Then = []uint64{api.HashOf(keyB)}
	require.NotNil(t, r.finished(r.deliver(other)).response.GetDelivered(), "a follow-up for another shard was held up")

	r.wait(timeout.Tick)
	question := r.take(func(d *api.Delivery) bool { return d.Awaited != nil })[0]
	r.respond(question, &api.Delivered{Mark: &api.DeliveryMark{Number: question.Awaited.Through}})
	require.NotNil(t, r.finished(r.deliver(prepare(last))).response.GetDelivered())
}

func TestAFollowUpsTargetAnswersForItsDeadHome(t *testing.T) {
	for name, isDone := range map[string]bool{"done": true, "not done": false} {
		t.Run(name, func(t *testing.T) {
			r := newPartsRig(t)
			r.env.Formats.InUse = cluster.Format10
			prepare, earlier := prepareBy(1, keyA), followUpsTo(keyB)
			prepare.Prepare.Then = []uint64{api.HashOf(keyB), api.HashOf(keyC)}
			r.finished(r.deliver(prepare))
			prepare.Prepare.FirstThen = earlier.Numbers[0]
			r.finished(r.deliver(endOf(prepare.Prepare)))
			r.finished(r.deliver(earlier))

			later := addTo(2, keyA)
			later.Then = []*api.FollowUp{client.Then(map[bool]string{true: keyB, false: keyC}[isDone], later.Ops...)}
			waiting := r.finished(r.send(later))
			r.respond(r.take(func(d *api.Delivery) bool { return d.Awaited != nil })[0], nil)
			if r.wait(timeout.Tick); isDone {
				require.EqualValues(t, 2, waiting.total())
			} else {
				require.Equal(t, api.Cause_LOCKED, waiting.answer().Cause)
			}
		})
	}
}

func TestACommitHasTheNumberOfItsFirstFollowUp(t *testing.T) {
	r := newPartsRig(t)
	r.env.Formats.InUse = cluster.Format10
	w := addTo(1, keyA, keyB)
	w.Then = []*api.FollowUp{client.Then(deadKey, w.Ops...), client.Then(keyIn(1, 1), w.Ops...)}
	r.send(w)
	r.carry(noEnd)
	var commit api.QueuedFollowUp
	require.NoError(t, commit.UnmarshalVT((*r.waiting)[slices.IndexFunc(*r.waiting, func(d *api.Delivery) bool { return d.Ends })].FollowUps[0]))
	followUps := r.take(func(d *api.Delivery) bool { return d.Target == 1 })[0]
	require.Equal(t, []uint64{commit.FirstThen, commit.FirstThen + 1}, followUps.Numbers)
}
