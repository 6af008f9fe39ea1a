package owner_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAReadThatAwaitsConfirmationCountsForItsOwnRecord(t *testing.T) {
	const reads = 100
	r := newRig(t)
	r.settled(r.write(start, 0))
	for range reads {
		r.read()
	}
	inProgress, _ := r.owner.Progress()
	require.Equal(t, reads, inProgress.Work)
	require.Less(t, inProgress.Bytes, reads*3<<10)

	r.settle()
	inProgress, _ = r.owner.Progress()
	require.Zero(t, inProgress)
}

func TestAnEntryConfirmsTheReadsThatCameJustBeforeIt(t *testing.T) {
	r := newRig(t)
	r.settled(r.write(start, 0))
	read, lookUp := r.read(), r.lookUp(start)
	r.write(start+1, 0)
	r.propose()
	require.False(t, r.owner.HasNewReads(), "they need no heartbeat")
	require.Nil(t, read.response)

	r.commitNext()
	require.EqualValues(t, 1, read.response.GetRecord().Counters["bags"])
	require.EqualValues(t, 1, r.settled(lookUp).total())
	inProgress, _ := r.owner.Progress()
	require.Zero(t, inProgress)
}

func TestAnEntryThatWaitsForItsLinkHoldsUpNoEarlierRead(t *testing.T) {
	r := newRig(t)
	r.settled(r.write(start, 0))
	read := r.read()
	r.write(start+1, 0)
	r.room = 0
	r.propose()
	r.confirmReads()
	require.EqualValues(t, 1, read.response.GetRecord().Counters["bags"])
}
