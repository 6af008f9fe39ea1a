package owner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// newEarlyRig has a first write behind it, so that later ones need no load.
func newEarlyRig(t *testing.T) *rig {
	r := newRig(t)
	r.settled(r.write(start, 0)).total()
	r.now.Covered = 0
	return r
}

// loggedAt returns the time that each pending write is logged with, by its seq.
func (r *rig) loggedAt() map[uint64]uint64 {
	r.env.ReleaseEarly(func(uint32) {})
	r.propose()
	times := map[uint64]uint64{}
	for _, data := range r.log {
		reader := entry.Read(data)
		for w := (entry.Write{}); reader.Next(&w); {
			times[w.Seq] = reader.Times.Time
		}
	}
	return times
}

func (r *rig) logsNothingFor(d time.Duration) {
	for range d / timeout.Heartbeat {
		r.wait(timeout.Heartbeat)
		require.Empty(r.t, r.loggedAt())
	}
}

func TestNoWriteIsLoggedBeforeItsSeq(t *testing.T) {
	r := newEarlyRig(t)
	// The third names the second, which comes last.
	first, third := r.write(start+1000, 0), r.write(start+3000, start+2000)
	second := r.write(start+2000, 0)
	require.Empty(t, r.loggedAt())
	due, waits := r.env.EarlyUntil()
	require.True(t, waits)
	require.Equal(t, r.now.Mono+time.Millisecond, due)

	r.wait(2 * time.Millisecond)
	require.Equal(t, map[uint64]uint64{start + 1000: start + 2000, start + 2000: start + 2000}, r.loggedAt())
	r.wait(time.Millisecond)
	require.Equal(t, uint64(start+3000), r.loggedAt()[start+3000])
	r.settle()
	require.Equal(t, []int64{2, 3, 4}, []int64{first.total(), second.total(), third.total()})
	_, waits = r.env.EarlyUntil()
	require.False(t, waits)
}

func TestNoAnswerIsBehindTheTimeThatALeapLeftInTheLog(t *testing.T) {
	const leap = 1_200_000
	r := newEarlyRig(t)
	r.now.Cluster += leap + 10
	r.settled(r.write(start+1, 0)).total()
	r.now.Cluster -= leap

	next := r.write(start+2, 0)
	logged := r.loggedAt()[start+2]
	r.settle()
	require.EqualValues(t, 3, next.total())
	require.Equal(t, logged, next.response.Now)
}

func TestAWriteJoinsNoEntryFromBeforeItsSeq(t *testing.T) {
	r := newEarlyRig(t)
	r.room = 0
	r.wait(time.Millisecond)
	r.write(start+1000, 0)
	require.Empty(t, r.loggedAt())
	r.wait(100 * time.Millisecond)
	r.write(start+101_000, 0)
	r.room = anyNumber
	require.Equal(t, map[uint64]uint64{start + 1000: start + 1000, start + 101_000: start + 101_000}, r.loggedAt())
}

func TestASeqFarAheadWaitsOnlyForWhatMayBeInALog(t *testing.T) {
	r := newEarlyRig(t)
	r.write(start+30e6, 0)
	r.logsNothingFor(1900 * time.Millisecond) // Some nodes are not heard.
	r.wait(100 * time.Millisecond)
	require.Equal(t, map[uint64]uint64{start + 30e6: start + 2e6}, r.loggedAt())

	r.write(start+31e6, 0)
	r.now.Covered = r.now.Mono - time.Millisecond
	r.wait(100 * time.Millisecond)
	require.Len(t, r.loggedAt(), 1, "the others have not been heard since it came")
	r.now.Covered = r.now.Mono
	r.wait(100 * time.Millisecond)
	require.EqualValues(t, start+2_200_000, r.loggedAt()[start+31e6])
}

func TestALeapEndsNoWaitForWhatMayBeInALog(t *testing.T) {
	r := newEarlyRig(t)
	r.write(start+30e6, 0)
	r.now.Mono += 2 * time.Second
	r.now.Leapt = r.now.Mono
	r.logsNothingFor(time.Second)
	r.now.Covered = r.now.Mono
	r.wait(100 * time.Millisecond)
	require.Len(t, r.loggedAt(), 1)
}

func TestASeqWithALineageWaitsForTheTime(t *testing.T) {
	r := newEarlyRig(t)
	r.now.Covered = time.Hour
	layout := &cluster.Map{ID: "one"}
	r.env.Origins.Use(layout)
	send := func(seq uint64) *attempt {
		w := addOne("scanner", seq, 0)
		w.Lineage = layout.LineageName().String()
		return r.send(w)
	}
	require.Equal(t, api.Cause_CLOCK_AHEAD, send(start+30e6).answer().Cause)
	send(start + 2_500_000)
	r.logsNothingFor(2400 * time.Millisecond)
	r.wait(100 * time.Millisecond)
	require.Equal(t, map[uint64]uint64{start + 2_500_000: start + 2_500_000}, r.loggedAt())
}

func TestAnOutcomeHasTheTimeOfALeapThatIsOver(t *testing.T) {
	const leap = 9_000_000
	r := newEarlyRig(t)
	r.now.Cluster += leap
	write := r.write(start+1, 0)
	r.propose()
	r.now.Cluster -= leap
	require.EqualValues(t, start+leap, r.settled(write).response.Now)
}

func TestAnAnswerIsNoEarlierThanItsWrite(t *testing.T) {
	r := newEarlyRig(t)
	// This node's time is behind that of the owner which logged it.
	r.now.Cluster -= 1000
	require.Equal(t, uint64(start), r.settled(r.write(start, 0)).response.Now)
}

func TestAnEarlyWriteThatMeetsAPauseBlamesNoPredecessor(t *testing.T) {
	r := newEarlyRig(t)
	early := r.write(start+1000, 0)
	require.Empty(t, r.loggedAt())
	r.wait(timeout.Call)
	require.Equal(t, api.Cause_TIMED_OUT, early.answer().Cause)
}
