package owner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// Each test holds one rule of exactly-once. A model of these rules gave a
// counter-example for every looser reading, and the tests replay those.

const expiry = window + window/15 + time.Second

func TestEffectAndRecordShareAnEntry(t *testing.T) {
	r := newRig(t)
	r.write(start, 0)
	r.propose()
	require.Len(t, r.log, 1)
	r.failOver(1)
	require.EqualValues(t, 1, r.settled(r.write(start, 0)).total())
	require.EqualValues(t, 1, r.bags())
}

func TestNoAnswerRestsOnAPendingEntry(t *testing.T) {
	r := newRig(t)
	first, again, earlier := r.write(start+1, 0), r.write(start+1, 0), r.write(start, 0)
	r.propose()
	require.Nil(t, first.response)
	require.Nil(t, again.response)
	require.Nil(t, earlier.response)

	// The entry is lost, so "superseded" would have been false.
	r.failOver(0)
	require.EqualValues(t, 1, r.settled(r.write(start, 0)).total())
}

func TestConcurrentCopiesShareOneEntry(t *testing.T) {
	r := newRig(t)
	first := r.write(start, 0)
	r.propose()
	second := r.write(start, 0)
	r.settle()
	require.EqualValues(t, 1, first.total())
	require.EqualValues(t, 1, second.total())
	require.EqualValues(t, 1, r.bags())
}

func TestWritesBuildOnPendingOnesButReadsDoNot(t *testing.T) {
	r := newRig(t)
	r.settled(r.write(start, 0))
	r.write(start+1, 0)
	r.propose()
	read, third := r.read(), r.write(start+2, 0)
	r.confirmReads()
	require.EqualValues(t, 1, read.response.GetRecord().Counters["bags"])
	require.EqualValues(t, 3, r.settled(third).total())
}

func TestReadWaitsForAConfirmationAskedForAfterItArrived(t *testing.T) {
	r := newRig(t)
	r.settled(r.write(start, 0))
	early := r.read()
	require.True(t, r.owner.HasNewReads())
	r.owner.AskToConfirm(100)
	late := r.read()
	r.owner.Confirmed(100)
	require.NotNil(t, early.response)
	require.Nil(t, late.response)
}

func TestReadIsConfirmedOnlyByAnEntryProposedAfterIt(t *testing.T) {
	r := newRig(t)
	r.write(start, 0)
	r.propose()
	tooLate := r.read()
	r.write(start+1, 0)
	inTime := r.read()
	r.propose()
	r.commitNext()
	require.Nil(t, tooLate.response)
	require.Nil(t, inTime.response)
	r.commitNext()
	require.EqualValues(t, 2, inTime.response.GetRecord().Counters["bags"])
}

func TestReusedIDIsInvalidButAfterMayChange(t *testing.T) {
	r := newRig(t)
	r.settled(r.write(start, 0))
	require.EqualValues(t, 1, r.settled(r.write(start, start-5)).total())

	other := addOne("scanner", start, 0)
	other.Ops[0].GetAdd().Amount = 2
	require.Equal(t, api.Cause_ID_REUSED, r.settled(r.send(other)).answer().Cause)
}

func TestFailedConditionIsRecorded(t *testing.T) {
	r := newRig(t)
	atLeastTwo := addOne("scanner", start, 0)
	atLeastTwo.Ops[0].GetAdd().Min = new(int64(2))
	refusal := r.settled(r.send(atLeastTwo)).answer()
	require.Equal(t, api.Outcome_NOT_APPLIED, refusal.Outcome)

	r.settled(r.send(addOne("other", start, 0)))
	require.True(t, refusal.EqualVT(r.settled(r.send(atLeastTwo)).answer()))
}

func TestLaterWriteSupersedesAnEarlierOne(t *testing.T) {
	r := newRig(t)
	r.settled(r.write(start+1, 0))
	require.Equal(t, api.Cause_SUPERSEDED, r.settled(r.write(start, 0)).answer().Cause)
	r.failOver(0)
	require.Equal(t, api.Cause_SUPERSEDED, r.settled(r.write(start, 0)).answer().Cause)
	require.EqualValues(t, 1, r.bags())
}

func TestSeqFromTheFutureIsUnknownUntilItsTime(t *testing.T) {
	r := newRig(t)
	seq := start + uint64((2 * time.Minute).Microseconds())
	require.Equal(t, api.Cause_CLOCK_AHEAD, r.settled(r.write(seq, 0)).answer().Cause)
	r.wait(time.Minute)
	require.EqualValues(t, 1, r.settled(r.write(seq, 0)).total())
}

func TestWritesWaitForTheirPredecessors(t *testing.T) {
	r := newRig(t)
	third, second := r.write(start+2, start+1), r.write(start+1, start)
	r.settle()
	require.Nil(t, second.response)
	first := r.settled(r.write(start, 0))
	require.Equal(t, []int64{1, 2, 3}, []int64{first.total(), second.total(), third.total()})
}

func TestHeldWriteIsToldToWait(t *testing.T) {
	r := newRig(t)
	held := r.settled(r.write(start+1, start))
	r.wait(2 * time.Second)
	require.Equal(t, api.Cause_WAITING, held.answer().Cause)
	require.EqualValues(t, 1, r.settled(r.write(start, 0)).total())
	require.EqualValues(t, 1, r.bags())
}

func TestExpiredPredecessorHoldsNothingUp(t *testing.T) {
	r := newRig(t)
	r.wait(expiry)
	require.EqualValues(t, 1, r.settled(r.write(r.now.Cluster, start)).total())
}

func TestPredecessorIsFoundBelowTheFloor(t *testing.T) {
	r := newRig(t)
	r.settled(r.write(start, 0))
	r.failOver(0)
	require.EqualValues(t, 2, r.settled(r.write(start+1, start)).total())
}

func TestFirstAttemptReadsNoRecords(t *testing.T) {
	r := newRig(t)
	r.settled(r.write(start, 0))
	r.failOver(0)
	r.settled(r.send(addOne("other", start+1, 0)))
	require.Zero(t, r.env.Stats.Finds)
}

// writeLate has two new clients write each second. One is prompt, and would lift the floor above the other.
func (r *rig) writeLate(seconds int, lateness time.Duration) {
	for second := range seconds {
		r.settled(r.send(addOne(fmt.Sprint("prompt", second), r.now.Cluster, 0)))
		r.settled(r.send(addOne(fmt.Sprint("late", second), r.now.Cluster-uint64(lateness.Microseconds()), 0)))
		r.wait(time.Second)
	}
}

func TestFirstAttemptsThatAreAllLateSoonReadNoRecords(t *testing.T) {
	r := newRig(t)
	r.writeLate(40, 8*time.Second)
	require.Zero(t, r.env.Stats.Finds)
	r.wait(time.Minute)
	require.Zero(t, r.owner.Remembered())
}

func TestVeryLateFirstAttemptsDoNotMakeMemoryGrow(t *testing.T) {
	r := newRig(t)
	r.writeLate(120, 10*time.Minute)
	require.Less(t, r.owner.Remembered(), 30)
}

func TestMemoryEmptiesAndRetriesStillFindTheirRecords(t *testing.T) {
	r := newRig(t)
	r.settled(r.write(start, 0))
	r.wait(window)
	require.Zero(t, r.owner.Remembered())
	require.EqualValues(t, 1, r.settled(r.write(start, 0)).total())
	require.EqualValues(t, 1, r.bags())
}

func TestPendingRecordIsNeverForgotten(t *testing.T) {
	r := newRig(t)
	r.write(start, 0)
	r.propose()
	r.wait(time.Minute)
	require.EqualValues(t, 1, r.settled(r.write(start, 0)).total())
	require.EqualValues(t, 1, r.bags())
}

func TestSlowDiskReadMissesNoRecord(t *testing.T) {
	for _, delay := range []time.Duration{0, 3 * time.Second} {
		r := newRig(t)
		r.settled(r.send(addOne("other", start+1, 0)))
		r.wait(time.Minute)

		// One copy reads "no record". Another is then applied, and perhaps leaves memory.
		slow := r.write(start, 0)
		deliver := r.readDisk()
		require.EqualValues(t, 2, r.settled(r.write(start, 0)).total())
		r.wait(delay)
		deliver()
		require.EqualValues(t, 2, r.settled(slow).total())
		require.EqualValues(t, 2, r.bags())
	}
}

func TestHeadsOfAnEarlierOwnershipAreNotUsed(t *testing.T) {
	r := newRig(t)
	r.settled(r.write(start, 0))
	r.write(start+1, 0)
	r.propose()
	r.failOver(1)
	require.EqualValues(t, 3, r.settled(r.write(start+2, 0)).total())
}

func TestDroppedProposalIsNeverAcknowledged(t *testing.T) {
	r := newRig(t)
	dropped := r.write(start, 0)
	r.readDisk()()
	require.Error(t, r.dropProposals())
	require.Len(t, r.owner.Resign(), 1)
	require.Nil(t, dropped.response)
}

func TestExpiryCountsOnlyOnceItIsInTheLog(t *testing.T) {
	r := newRig(t)
	r.wait(expiry)
	late := r.write(start, 0)
	r.propose()
	require.Nil(t, late.response, "an owner with a slower clock could still apply it")
	require.Equal(t, api.Outcome_EXPIRED, r.settled(late).answer().Outcome)
}

func TestHorizonNeverGoesBack(t *testing.T) {
	r := newRig(t)
	r.wait(expiry)
	r.settled(r.write(start, 0))

	r.now.Cluster, r.env.Policy.Window = start, 10*window
	r.failOver(0)
	r.settled(r.send(addOne("other", start+uint64(expiry.Microseconds()), 0)))
	// By this owner's clock the id is young. It has expired all the same.
	require.Equal(t, api.Outcome_EXPIRED, r.settled(r.write(start, 0)).answer().Outcome)
}

func TestRecordOutlivesTheWindowWhateverIsKept(t *testing.T) {
	r := newRig(t)
	r.env.Policy.KeepOutcomes = 0
	r.settled(r.write(start, 0))
	r.wait(window)
	r.settled(r.send(addOne("other", r.now.Cluster, 0)))
	require.EqualValues(t, 1, r.settled(r.write(start, 0)).total())
}

func TestCancelLeavesARecordThatMatchesAnyWrite(t *testing.T) {
	r := newRig(t)
	require.Equal(t, api.Cause_CANCELLED, r.settled(r.cancel(start)).answer().Cause)
	r.failOver(0)
	require.Equal(t, api.Cause_CANCELLED, r.settled(r.write(start, 0)).answer().Cause)
}

func TestCancelOfAnAppliedWriteGivesItsResult(t *testing.T) {
	r := newRig(t)
	r.write(start, 0)
	r.propose()
	require.EqualValues(t, 1, r.settled(r.cancel(start)).total())
}

func TestCancelWaitsForNothingAndUnblocksWhatIsBehindIt(t *testing.T) {
	r := newRig(t)
	cancelled, behind := r.write(start+1, start), r.write(start+2, start+1)
	r.settled(r.cancel(start + 1))
	require.Equal(t, api.Cause_CANCELLED, cancelled.answer().Cause)
	require.EqualValues(t, 1, behind.total())
	require.Equal(t, api.Cause_SUPERSEDED, r.settled(r.write(start, 0)).answer().Cause)
}

func TestLookUpUsesOnlyAppliedState(t *testing.T) {
	r := newRig(t)
	r.write(start, 0)
	r.propose()
	open := r.lookUp(start)
	r.confirmReads()
	r.propose()
	require.Equal(t, api.Cause_STILL_OPEN, open.answer().Cause)

	// The horizon passes the id while its write is still pending.
	r.pass(expiry)
	late := r.lookUp(start)
	r.confirmReads()
	r.propose()
	require.Nil(t, late.response)
	require.EqualValues(t, 1, r.settled(late).total())
}

func TestLookUpPastTheWindow(t *testing.T) {
	r := newRig(t)
	r.settled(r.write(start+1, 0))
	r.wait(expiry)
	require.EqualValues(t, 1, r.settled(r.lookUp(start+1)).total())
	require.Equal(t, api.Cause_SUPERSEDED, r.settled(r.lookUp(start)).answer().Cause)
	require.Equal(t, api.Cause_NEVER_ARRIVED, r.settled(r.lookUp(start+2)).answer().Cause)
}

func TestDroppedRecordIsNeverTakenForNotApplied(t *testing.T) {
	r := newRig(t)
	r.settled(r.write(start, 0))
	r.wait(keep / 2)
	r.settled(r.write(r.now.Cluster, 0))

	// The record goes while the look-up is on its way to the disk.
	racing := r.lookUp(start)
	r.confirmReads()
	held := r.loads
	r.loads = nil
	r.pass(keep)
	r.owner.LogTime()
	r.settle()
	r.loads = held
	require.Equal(t, api.Outcome_EXPIRED, r.settled(racing).answer().Outcome)

	r.env.Policy.KeepOutcomes = 100 * keep
	r.failOver(0)
	require.Equal(t, api.Outcome_EXPIRED, r.settled(r.lookUp(start)).answer().Outcome)
}

func TestIdleShardLetsItsRecordsGoAndThenRests(t *testing.T) {
	r := newRig(t)
	r.settled(r.write(start, 0))
	r.wait(2 * keep)
	r.settle()
	require.Greater(t, r.applied.Times.KeptFrom, uint64(start))

	r.wait(2 * keep)
	r.propose()
	require.Empty(t, r.log)
}

func TestCallThatCannotCommitIsAnsweredUnknownOnce(t *testing.T) {
	r := newRig(t)
	stuck := r.write(start, 0)
	r.propose()
	r.wait(5 * time.Second)
	require.Equal(t, api.Cause_TIMED_OUT, stuck.answer().Cause)
	r.settle()
	require.EqualValues(t, 1, r.bags())
}
