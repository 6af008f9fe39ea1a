package owner_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
)

// fastFloor is an id that a shard had recorded under a fast time, before a restore or a recovery dropped it.
const fastFloor = start + 3600e6

func (r *streamsRig) lineage() string { return r.layout.LineageName().String() }

// extend has the map say that the one shard was founded anew, under a generation above the last and above least.
func (r *streamsRig) extend(layout *cluster.Map, least uint64) {
	generation := max(r.layout.Generation(0), least) + 1
	layout.Generations = []uint64{generation}
	layout.Recoveries = append(slices.Clone(layout.Recoveries), cluster.Recovery{ID: generation, Generation: generation})
	r.layout = layout
}

func (r *streamsRig) recover() {
	layout := *r.layout
	r.extend(&layout, cluster.GenerationAt(r.now.Cluster))
	r.env.Origins.Use(r.layout)
}

func (r *streamsRig) restore() {
	source, layout := r.layout.ID, &cluster.Map{Predecessors: r.layout.Predecessors.With(r.layout.ID)}
	layout.ID = source + "0"
	r.extend(layout, 0)
	layout.Restore = &cluster.Restore{Source: source, First: layout.Generation(0), Last: layout.Generation(0), Fence: r.now.Cluster}
	r.env.Origins.Use(r.layout)
}

// write records an id of a stream, well apart from what comes before and after.
func (r *streamsRig) write(stream string) (seq uint64) {
	r.idle(3 * time.Minute)
	seq = r.now.Cluster
	r.settled(r.send(addOne(stream, seq, 0))).total()
	r.idle(3 * time.Minute)
	return seq
}

// finds plays an outbox whose floor is of an earlier lineage, and reports whether its search shows a sign.
func (r *streamsRig) finds(stream string, floor uint64, lineage string) bool {
	sent := r.catchDeliveries(1)
	from := r.ask(stream, floor, lineage).answer().KeptFrom
	require.NotZero(r.t, from)
	deliverAll(sent, r.rig, r.rig)
	for {
		answer := r.search(stream, from)
		if answer.Cause != api.Cause_RESTORING {
			return answer.Position != 0 || answer.Cause == api.Cause_SUPERSEDED
		}
		require.NotEmpty(r.t, *sent)
		deliverAll(sent, r.rig, r.rig)
	}
}

func TestASearchFindsAnIDBelowAFloorThatWasDropped(t *testing.T) {
	for how, drop := range map[string]func(*streamsRig){"a restore": (*streamsRig).restore, "a recovery": (*streamsRig).recover} {
		for when, loseClaims := range map[string]func(*streamsRig){
			"at once":                   (*streamsRig).recover,
			"under another owner":       func(r *streamsRig) { r.recover(); r.newOwner(0) },
			"when the floor has passed": func(r *streamsRig) { r.idle(time.Hour); r.forget(); r.recover() },
			"before another restore":    func(r *streamsRig) { r.recover(); r.idle(time.Hour); r.forget(); r.restore() },
		} {
			t.Run(how+", "+when, func(t *testing.T) {
				r := newStreamsRig(t)
				lineage, recorded := r.lineage(), r.write("van/~kept")
				drop(r)
				r.write("van/~sent")
				require.False(t, r.finds("van/~sent", fastFloor, lineage), "no claim is lost, so the stream's record has the id")
				loseClaims(r)
				require.True(t, r.finds("van/~sent", fastFloor, lineage))
				require.False(t, r.finds("van/~kept", recorded, lineage), "this floor has its record")
				require.False(t, r.finds("van/~none", fastFloor, lineage))
			})
		}
	}
}

func TestAnIDFromBeforeADroppedFloorIsNoSign(t *testing.T) {
	for name, story := range map[string]struct{ before, after []func(*streamsRig) }{
		"a recovery":                       {after: []func(*streamsRig){(*streamsRig).recover}},
		"two recoveries":                   {after: []func(*streamsRig){(*streamsRig).recover, (*streamsRig).recover}},
		"two restores":                     {after: []func(*streamsRig){(*streamsRig).restore, (*streamsRig).restore}},
		"a restore and a recovery":         {after: []func(*streamsRig){(*streamsRig).restore, (*streamsRig).recover}},
		"a recovery of a restored cluster": {[]func(*streamsRig){(*streamsRig).restore}, []func(*streamsRig){(*streamsRig).recover}},
		"a restore of a recovered cluster": {[]func(*streamsRig){(*streamsRig).recover}, []func(*streamsRig){(*streamsRig).restore}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newStreamsRig(t)
			for _, step := range story.before {
				step(r)
			}
			lineage, dropped := r.lineage(), r.write("van/~a")+10
			for _, step := range story.after {
				step(r)
			}
			require.False(t, r.finds("van/~a", dropped, lineage))
			require.False(t, r.finds("van/~a", fastFloor, lineage))
		})
	}
}

func TestAStreamThatRanThroughARecoveryKeepsItsFloorInARestore(t *testing.T) {
	r := newStreamsRig(t)
	r.write("van/~a")
	r.recover()
	lineage, soonAfter := r.lineage(), r.now.Cluster
	r.idle(10 * time.Minute)
	later := r.now.Cluster - 1
	r.restore()
	require.False(t, r.finds("van/~a", soonAfter, lineage))
	require.False(t, r.finds("van/~a", later, lineage))
	require.True(t, r.finds("van/~a", fastFloor, lineage))
}

func TestTheRoundsOfOneRecoveryShareItsDate(t *testing.T) {
	r := newStreamsRig(t)
	lineage, dropped := r.lineage(), r.write("van/~a")+10
	r.write("van/~sent")
	for range 3 {
		r.recover()
	}
	require.False(t, r.finds("van/~a", dropped, lineage))
	r.write("van/~sent")
	r.recover()
	require.True(t, r.finds("van/~sent", fastFloor, lineage))
}

func TestASearchFindsAStreamThatWentOnAfterItsClaimsWereLost(t *testing.T) {
	for name, keep := range map[string]time.Duration{"in the table": briefKeep, "among the outcomes": 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			r := newStreamsRig(t)
			r.env.Policy.KeepOutcomes = keep
			lineage := r.lineage()
			r.recover()
			r.write("van/~sent")
			r.recover()
			r.write("van/~sent")
			r.write("van/~later")
			r.restore()
			require.True(t, r.finds("van/~sent", fastFloor, lineage))
			require.False(t, r.finds("van/~later", fastFloor, lineage))
		})
	}
}

func TestARecoveryThatSetsTheTimeBackVoidsTheDatesBeforeIt(t *testing.T) {
	r := newStreamsRig(t)
	lineage, layout := r.lineage(), *r.layout
	r.extend(&layout, cluster.GenerationAt(fastFloor))
	r.recover()
	r.write("van/~sent")
	r.recover()
	require.True(t, r.finds("van/~sent", fastFloor, lineage))
}

func TestAFloorOfAnUnrelatedClusterHoldsNoSearchUp(t *testing.T) {
	r := newStreamsRig(t)
	require.False(t, r.finds("van/~a", fastFloor, cluster.LineageName{Cluster: 7}.String()))
}
