package owner_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/owner"
)

func TestHeldBackOwnerSendsItsBacklogByDegrees(t *testing.T) {
	r := newRig(t)
	r.room = 0
	var writes []*attempt
	for i := range uint64(2000) {
		writes = append(writes, r.write(start-2000+i, 0))
		r.propose()
	}
	require.Empty(t, r.log)

	for range 3 {
		r.room = 1
		r.propose()
		require.Len(t, r.log, 1)
		require.Less(t, len(r.log[0]), 17<<10, "one entry would fill the link")
		r.commitNext()
	}

	r.room = anyNumber
	r.settle()
	for i, w := range writes {
		require.Equal(t, int64(i+1), w.total())
	}
}

// A node is paused for more than the window while an entry waits for a link.
func TestEntryThatIsOpenThroughAPauseTakesNoMoreWrites(t *testing.T) {
	r := newRig(t)
	r.owner.LogTime()
	r.wait(2 * window)
	require.Equal(t, api.Outcome_EXPIRED, r.settled(r.write(start, 0)).answer().Outcome)
}

// Calls time out, but their writes stay in the entries.
func TestOwnerThatIsHeldBackForLongTakesNoMore(t *testing.T) {
	r := newRig(t)
	r.room = 0
	r.write(start-3, 0)
	r.propose()
	r.wait(10 * time.Second)
	require.Equal(t, api.Cause_OVERLOADED, r.write(start-2, 0).answer().Cause)

	r.room = anyNumber
	r.settle()
	next := r.write(start-1, 0)
	r.settle()
	require.Equal(t, int64(2), next.total())
}

func longEvent(client string, seq uint64) *api.WriteRequest {
	write := addOne(client, seq, 0)
	write.Ops = append(write.Ops, &api.Op{Op: &api.Op_Append{Append: &api.Append{Field: "log", Event: strings.Repeat("x", 1000)}}})
	return write
}

func (r *rig) logSize() (size int) {
	for _, data := range r.log {
		size += len(data)
	}
	return size
}

// The calls are all let in while nothing is pending, and wait for one head. That once took them past the bound.
func TestBurstWaitsForRoomAndIsApplied(t *testing.T) {
	const bound = 20_000
	r := newRig(t)
	r.env.Limits.Set(limit.PendingBytes, bound)
	var writes []*attempt
	for i := range uint64(500) {
		writes = append(writes, r.send(longEvent("scanner", start-500+i)))
	}
	for r.propose(); len(r.log) > 0; r.propose() {
		require.Less(t, r.logSize(), bound/2+1200)
		r.commitNext()
	}
	for i, w := range writes {
		require.Equal(t, int64(i+1), w.total())
	}
	require.False(t, r.env.CanResume())
}

func TestStuckShardLeavesRoomForOthersAndGivesItsOwnBack(t *testing.T) {
	r := newRig(t)
	r.env.Limits.Set(limit.PendingBytes, 20_000)
	fill := func() (stuck *owner.Owner, size int) {
		r.owner, r.log = owner.New(r.env, 0, owner.Applied{}), nil
		for i := range uint64(100) {
			r.send(longEvent("scanner", start-100+i))
		}
		r.propose()
		return r.owner, r.logSize()
	}
	first, firstSize := fill()
	second, secondSize := fill()
	require.InDelta(t, firstSize/2, secondSize, 1200)

	require.False(t, r.env.CanResume())
	require.Len(t, first.Resign(), 100)
	require.True(t, second.HasRoom() && r.env.CanResume())
}

func TestHeldWritesLeaveAPlaceForTheirPredecessor(t *testing.T) {
	r := newRig(t)
	r.env.Limits.Set(limit.OwnerCalls, 8)
	for i := range 20 {
		early := r.settled(r.send(addOne(fmt.Sprint("scanner-", i), start, start-1)))
		require.Equal(t, i >= 4, early.response.GetAnswer().GetCause() == api.Cause_WAITING, "only half of the places may be held")
	}
	require.Equal(t, int64(1), r.settled(r.send(addOne("scanner-0", start-1, 0))).total())
}
