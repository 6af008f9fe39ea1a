package owner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// change makes a write under a new id.
func (r *rig) change(key string, ops ...*api.Op) *api.WriteRequest {
	r.now.Cluster++
	return &api.WriteRequest{Client: "scanner", Seq: r.now.Cluster, Key: key, Ops: ops}
}

func (r *rig) do(ops ...*api.Op) *attempt { return r.settled(r.send(r.change("hub", ops...))) }

func TestLaterWritesKeepRenewOrClearTheDeadline(t *testing.T) {
	r, add, minute := newRig(t), client.Add("bags", 1), client.ExpireAfter(time.Minute)
	require.Equal(t, api.Cause_CONDITION_FAILED, r.do(minute).answer().Cause)
	r.do(add, minute)
	r.wait(50 * time.Second)
	r.do(minute)
	r.wait(50 * time.Second)
	require.EqualValues(t, 2, r.do(add).total())
	r.wait(10 * time.Second)
	require.EqualValues(t, 1, r.do(add, minute).total())
	r.do(client.KeepForever())
	r.wait(time.Hour)
	require.EqualValues(t, 1, r.bags())
}

// A node that wakes decides the calls from before its pause by the time that it had, and learns the present one a moment later.
func TestAWriteJoinsNoEntryFromBeforeTheTimeWasFound(t *testing.T) {
	r := newRig(t)
	r.do(client.Add("bags", 1), client.ExpireAfter(time.Minute))
	r.send(r.change("hub", client.Add("bags", 1)))
	r.pass(time.Minute)
	lagging := r.change("hub", client.Add("bags", 1))
	lagging.Client, lagging.Seq = "other", lagging.Seq-uint64(time.Minute.Microseconds())-1
	require.EqualValues(t, 1, r.settled(r.send(lagging)).total())
}

func TestRetryOutlivesItsRecord(t *testing.T) {
	r := newRig(t)
	w := r.change("hub", client.Add("bags", 1), client.ExpireAfter(time.Second))
	first := r.settled(r.send(w)).answer()
	r.wait(time.Second)
	require.Zero(t, r.bags())
	require.True(t, first.EqualVT(r.settled(r.send(w)).answer()))
	require.Zero(t, r.bags())

	w.Ops[1] = client.ExpireAfter(2 * time.Second)
	require.Equal(t, api.Cause_ID_REUSED, r.settled(r.send(w)).answer().Cause)
}

// The next owner's clock may be behind, so only the log can say that a record is gone.
func TestGoneIsShownOnlyOnceCommitted(t *testing.T) {
	r := newRig(t)
	r.do(client.Add("bags", 1), client.ExpireAfter(time.Second))
	r.wait(time.Second)
	read := r.read()
	r.confirmReads()
	r.propose()
	require.Nil(t, read.response)
	r.settle()
	require.NotNil(t, read.response.GetNotFound())

	r.now.Cluster -= 500_000
	r.failOver(0)
	require.Zero(t, r.bags())
}

func TestPageThatRacesAnErasureIsReadAgain(t *testing.T) {
	for _, newEvents := range []int{1, 3} {
		r := newRig(t)
		r.do(client.Append("h", "old"), client.Append("h", "old"), client.ExpireAfter(time.Second))
		page := r.submit(&api.Request{Request: &api.Request_History{History: &api.HistoryRequest{Key: "hub", Field: "h"}}})
		r.confirmReads()
		slow := r.loads
		r.loads = nil
		r.wait(time.Second)
		for range newEvents {
			r.do(client.Append("h", "new"))
		}
		r.loads = slow
		require.Len(t, r.settled(page).response.GetHistory().GetEvents(), newEvents)
	}
}

func TestPatrolErasesAPageATick(t *testing.T) {
	const records = 1500
	r := newRig(t)
	for i := range records {
		r.send(r.change(fmt.Sprint(i), client.Add("bags", 1), client.ExpireAfter(time.Second)))
	}
	r.settle()
	r.applied.Expiring = true
	r.failOver(0)
	for _, want := range []int{records - 1024, 0} {
		r.wait(time.Second)
		r.settle()
		left := 0
		for i := range records {
			if head, _ := r.store.Head(0, fmt.Sprint(i)); head != nil {
				left++
			}
		}
		require.Equal(t, want, left)
	}
}

// manyExpire leaves records of 60 histories, whose deadlines have passed, to a new owner.
func (r *rig) manyExpire(records int) (left func() int) {
	ops := []*api.Op{client.ExpireAfter(time.Second)}
	for i := range 60 {
		ops = append(ops, client.Append(fmt.Sprint("stop", i), "scanned"))
	}
	for i := range records {
		r.settled(r.send(r.change(fmt.Sprint(i), ops...)))
	}
	r.applied.Expiring = true
	r.failOver(0)
	return func() (left int) {
		for i := range records {
			if head, _ := r.store.Head(0, fmt.Sprint(i)); head != nil {
				left++
			}
		}
		return left
	}
}

func TestPatrolLeavesTheStoresSpareRoomToClients(t *testing.T) {
	for loads := range 3 { // A checkpoint falls due before the list is asked for, before it comes, or before the heads do.
		r := newRig(t)
		left := r.manyExpire(10)
		r.env.CheckpointDue = loads == 0
		r.wait(time.Second)
		if loads == 2 {
			r.readDisk()()
		}
		r.env.CheckpointDue = true
		r.settle()
		require.Equal(t, 10, left())
		r.do(client.Add("bags", 1)).total()

		r.env.CheckpointDue = false
		r.wait(time.Second)
		r.settle()
		require.Zero(t, left())
	}
}

func TestPatrolStopsWithinAPageForLackOfRoom(t *testing.T) {
	r := newRig(t)
	left := r.manyExpire(100)
	r.env.Limits.Set(limit.PendingBytes, 64<<10)
	r.wait(time.Second)
	r.settle()
	require.Greater(t, left(), 50)
	for range 100 {
		r.wait(timeout.Tick)
		r.settle()
	}
	require.Zero(t, left())
}

func TestPatrolIsNotStarvedByEntriesForTheTime(t *testing.T) {
	r := newRig(t)
	left := r.manyExpire(3)
	r.env.Limits.Set(limit.PendingBytes, 1)
	for range 20 {
		r.env.Now.Jumped++
		r.wait(timeout.Tick)
		r.readDisk()()
		r.settle()
	}
	require.Zero(t, left())
}
