package owner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
)

// fastFloor is an id that a shard had recorded under a fast time, before a restore dropped it.
const fastFloor = start + 3600e6

// finds searches above a floor, and reports whether an outbox would take the answer for a sign.
func (r *streamsRig) finds(stream string, floor uint64) bool {
	sent := r.catchDeliveries(1)
	for {
		answer := r.search(stream, floor+1)
		if answer.Cause != api.Cause_RESTORING {
			return answer.Position != 0 || answer.Cause == api.Cause_SUPERSEDED
		}
		require.NotEmpty(r.t, *sent)
		deliverAll(sent, r.rig, r.rig)
	}
}

func TestASearchFindsAnIDBelowAFloorThatARestoreHasDropped(t *testing.T) {
	for name, later := range map[string]func(*streamsRig){
		"at once":                 func(*streamsRig) {},
		"under another owner":     func(r *streamsRig) { r.newOwner(0) },
		"when outcomes are gone":  (*streamsRig).forget,
		"when the floor has aged": func(r *streamsRig) { r.idle(time.Hour); r.forget() },
	} {
		t.Run(name, func(t *testing.T) {
			r := newStreamsRig(t)
			r.settled(r.send(addOne("van/~sent", start, 0))).total()
			r.settled(r.send(addOne("van/~unsent", start, 0))).total()
			r.idle(2 * briefWindow)
			require.False(t, r.finds("van/~sent", fastFloor))
			require.False(t, r.finds("van/~unsent", fastFloor))
			below := r.now.Cluster
			r.settled(r.send(addOne("van/~sent", below, 0))).total()
			require.False(t, r.finds("van/~sent", fastFloor), "no claim is lost, so the stream's record has the id")

			r.recoverAll(1)
			later(r)
			require.True(t, r.finds("van/~sent", fastFloor))
			require.True(t, r.finds("van/~sent", fastFloor-1e6), "an older backup has an earlier floor")
			require.False(t, r.finds("van/~sent", below), "the file that sent the write has lowered its floor")
			require.False(t, r.finds("van/~unsent", fastFloor), "an id from before the restore is no sign")
		})
	}
}

func TestASearchFindsAnIDThatACopyWithoutTheFloorHasGiven(t *testing.T) {
	for name, later := range map[string]func(*streamsRig){
		"at once":                 func(*streamsRig) {},
		"when the floor has aged": func(r *streamsRig) { r.idle(time.Hour); r.forget() },
	} {
		t.Run(name, func(t *testing.T) {
			r := newStreamsRig(t)
			r.settled(r.send(addOne("van/~unsent", start, 0))).total()
			r.idle(2 * briefWindow)
			r.layout.Restore = &cluster.Restore{Fence: r.now.Cluster}
			below := r.now.Cluster + 10
			r.settled(r.send(addOne("van/~sent", below, 0))).total()
			r.idle(2 * briefWindow)
			r.recoverAll(1)
			later(r)
			for range 2 { // The first search may log a note, whose seq is above the write's.
				require.True(t, r.finds("van/~sent", fastFloor))
			}
			require.False(t, r.finds("van/~sent", below), "this floor has its record")
			require.False(t, r.finds("van/~sent", below+10), "the recovery may have dropped this floor")
			require.False(t, r.finds("van/~unsent", fastFloor), "an id from before the restore is no sign")
		})
	}
}

func TestAFloorThatARecoveryHasDroppedHidesNothing(t *testing.T) {
	r := newStreamsRig(t)
	r.settled(r.send(addOne("van/~a", start, 0))).total()
	r.idle(time.Second)
	r.recoverAll(1)
	require.False(t, r.finds("van/~a", start+10))
	require.False(t, r.finds("van/~a", start+10), "the first search has noted nothing")
}

func TestASearchIsAnsweredOnlyOnceItsNoteHasCommitted(t *testing.T) {
	r := newStreamsRig(t)
	id := &api.WriteID{Client: "van/~a", Seq: fastFloor + 1, Key: "hub", Trace: true}
	asked := r.submit(&api.Request{Request: &api.Request_Outcome{Outcome: id}})
	for range 10 {
		r.confirmReads()
		r.propose()
	}
	require.Nil(t, asked.response)
	require.Equal(t, api.Cause_STILL_OPEN, r.settled(asked).answer().Cause)
}

func TestASearchNotesNothingInFormat8(t *testing.T) {
	r := newStreamsRig(t)
	r.env.Formats = cluster.Formats{Required: cluster.BaseFormat, InUse: cluster.BaseFormat}
	require.False(t, r.finds("van/~a", fastFloor))
	latest, err := r.store.Latest(0, 1<<20)
	require.NoError(t, err)
	require.Empty(t, latest)
}
