package owner_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/owner"
)

// streamsRig is a shard of format 9 that forgets within minutes.
type streamsRig struct {
	*rig
	layout *cluster.Map
}

const briefWindow, briefKeep = 10 * time.Second, 40 * time.Second

func newStreamsRig(t *testing.T) *streamsRig {
	r := &streamsRig{rig: newRig(t), layout: &cluster.Map{}}
	r.layout.ID = "0123456789abcdef"
	r.env.Origins.Use(r.layout)
	r.env.Formats = cluster.Formats{Required: cluster.Format9, InUse: cluster.Format9}
	r.env.Policy.Window, r.env.Policy.KeepOutcomes = briefWindow, briefKeep
	r.catchDeliveries(1)
	return r
}

func (r *streamsRig) forget() {
	r.idle(2 * briefKeep)
	r.owner.LogTime()
	r.settle()
}

func (r *streamsRig) newOwner(keptEntries int) {
	r.applied.Private = true
	r.failOver(keptEntries)
}

func (r *streamsRig) ask(client string, seq uint64, lineage string) *attempt {
	id := &api.WriteID{Client: client, Seq: seq, Key: "hub", Trace: true, Lineage: lineage}
	return r.settled(r.submit(&api.Request{Request: &api.Request_Outcome{Outcome: id}}))
}

func (r *streamsRig) search(client string, from uint64) *api.Answer {
	return r.ask(client, from, "").answer()
}

func (r *streamsRig) neverArrived(client string, seq uint64) bool {
	require.Less(r.t, seq, r.applied.Times.KeptFrom)
	answer := r.ask(client, seq, r.layout.LineageName().String()).answer()
	require.True(r.t, answer.Outcome == api.Outcome_EXPIRED || answer.Cause == api.Cause_NEVER_ARRIVED, "%v", answer)
	return answer.Cause == api.Cause_NEVER_ARRIVED
}

// recoverAll has the map say that each shard was recovered just now.
func (r *streamsRig) recoverAll(shards int) {
	layout := &cluster.Map{Generations: make([]uint64, shards)}
	layout.ID, layout.Restore = r.layout.ID, r.layout.Restore
	for layout.RecoveredBy(0) <= r.now.Cluster {
		for i := range shards {
			layout.Generations[i]++
		}
	}
	r.env.Origins.Use(layout)
}

func TestAStreamsLastIDsCanBeSettledForGood(t *testing.T) {
	r := newStreamsRig(t)
	r.settled(r.send(addOne("van/~a", start+10, 0)))
	r.settled(r.send(addOne("van/plain", start, 0)))
	r.settled(r.submit(&api.Request{Request: &api.Request_Cancel{Cancel: &api.WriteID{Client: "van/~cancelled", Seq: start, Key: "hub"}}}))
	r.forget()
	require.Zero(t, r.idle(2*briefKeep), "a shard that has nothing to sweep logs nothing")

	// The new owner is still reading its table's coverage when the write comes.
	r.newOwner(0)
	later := r.now.Cluster
	r.settled(r.send(addOne("van/~b", later, 0)))
	r.newOwner(0)
	r.forget()

	require.True(t, r.neverArrived("van/~a", start+11))
	require.True(t, r.neverArrived("van/~b", later+1))
	require.True(t, r.neverArrived("lorry/~c", start))
	require.False(t, r.neverArrived("van/~a", start+10))
	require.False(t, r.neverArrived("van/~a", start+9), "a later id may be the same write's")
	require.False(t, r.neverArrived("van/~b", later))
	require.False(t, r.neverArrived("van/~cancelled", start))
	require.False(t, r.neverArrived("van/plain", start), "only streams are remembered")
	require.Equal(t, api.Outcome_EXPIRED, r.ask("van/~c", start, cluster.LineageName{Cluster: 7}.String()).answer().Outcome)

	r.settled(r.send(addOne("van/~a", r.now.Cluster, 0)))
	require.False(t, r.neverArrived("van/~a", start+11), "a copy of the file has gone on")
}

func TestAStreamTableSaysNothingOfTheTimeBeforeTheUpgrade(t *testing.T) {
	r := newStreamsRig(t)
	upgraded := r.env.Formats
	r.env.Formats = cluster.Formats{Required: cluster.BaseFormat, InUse: cluster.BaseFormat}
	r.settled(r.send(addOne("van/~a", start, 0)))
	r.forget()
	latest, err := r.store.Latest(0, 1<<20)
	require.NoError(t, err)
	require.Len(t, latest, 1, "format 8 has only the write's record")
	require.False(t, r.neverArrived("van/~a", start+1))

	r.env.Formats = upgraded
	r.idle(time.Second)
	require.False(t, r.neverArrived("van/~a", start))
	require.True(t, r.neverArrived("van/~a", start+1))

	// An owner whose map is older keeps the table up to date all the same.
	r.env.Formats = cluster.Formats{}
	r.newOwner(0)
	later := r.now.Cluster
	r.settled(r.send(addOne("van/~a", later, 0)))
	r.forget()
	require.False(t, r.neverArrived("van/~a", later))
	require.True(t, r.neverArrived("van/~a", later+1))
}

func TestASweepThatComesTooLateProvesNothing(t *testing.T) {
	r := newStreamsRig(t)
	r.settled(r.send(addOne("van/~a", start, 0)))
	r.env.Congested = true
	r.forget()
	require.False(t, r.neverArrived("van/~a", start))
	r.env.Congested = false
	r.idle(time.Second)
	require.False(t, r.neverArrived("van/~a", start))

	later := r.now.Cluster
	r.forget()
	require.True(t, r.neverArrived("van/~a", later))
}

// Writes commit while the store is read, and owners change at each stage of a sweep.
func TestNoSweepMissesAWrite(t *testing.T) {
	r := newStreamsRig(t)
	seqs := map[string]uint64{}
	for step := range 1500 {
		r.wait(100 * time.Millisecond)
		read := r.readDisk()
		if step%150 < 110 {
			// Some ids are about to expire, so they lie below those that a sweep has seen.
			name, seq := fmt.Sprint("van", step%400, "/~", step), r.now.Cluster-uint64(step%2)*uint64(briefWindow.Microseconds())
			sent := r.send(addOne(name, seq, 0))
			read()
			read = func() {}
			r.settled(sent).total()
			seqs[name] = seq
		}
		read()
		if r.propose(); step%37 == 0 {
			r.newOwner(len(r.log) / 2)
		}
		r.settle()
	}
	r.forget()
	for name, seq := range seqs {
		require.False(t, r.neverArrived(name, seq), name)
		require.True(t, r.neverArrived(name, seq+1), name)
	}
}

func TestASweepDoesNotMissAWriteThatCommitsAfterItsRead(t *testing.T) {
	r := newStreamsRig(t)
	r.settled(r.send(addOne("van/~a", start, 0)))
	for len(r.loads) == 0 {
		r.settle()
		r.wait(time.Second)
	}
	read, later := r.readDisk(), r.now.Cluster
	r.settled(r.send(addOne("van/~b", later, 0))).total()
	read()
	r.forget()
	require.False(t, r.neverArrived("van/~b", later))
	require.True(t, r.neverArrived("van/~b", later+1))
}

func TestASweepReadsABusyShardInPieces(t *testing.T) {
	r := newStreamsRig(t)
	for i := range uint64(67_000) {
		r.send(addOne(fmt.Sprint("hub/", i%100), start-67_000+i, 0))
		if i%100 == 99 {
			r.settle()
		}
	}
	r.settled(r.send(addOne("van/~a", start, 0))).total()
	r.forget()
	require.False(t, r.neverArrived("van/~a", start))
	require.True(t, r.neverArrived("van/~a", start+1))
}

func TestASearchNeedsNoAgeOnceOutcomesAreGone(t *testing.T) {
	r := newStreamsRig(t)
	r.settled(r.send(addOne("van/~sent", start, 0)))
	for i := range uint64(1100) {
		r.settled(r.send(addOne(fmt.Sprint("hub/~", i), start+i, 0)))
	}
	r.forget()
	require.Zero(t, r.search("hub/~0", start).Position, "no claim is lost, so the stream's record has its ids")
	r.recoverAll(1)
	sent := r.catchDeliveries(1)
	search := func(client string, from uint64) *api.Answer {
		for {
			if answer := r.search(client, from); answer.Cause != api.Cause_RESTORING {
				return answer
			}
			require.NotEmpty(t, *sent, "the shard asks itself whether a follow-up has outlived its write")
			deliverAll(sent, r.rig, r.rig)
		}
	}

	require.EqualValues(t, start, search("van/~sent", api.MinSeq).Position)
	for _, unsent := range []*api.Answer{search("van/~sent", start+1), search("van/~new", api.MinSeq)} {
		require.Zero(t, unsent.Position)
		require.Less(t, unsent.KeptFrom, uint64(api.MinSeq))
	}
	require.Greater(t, search("van/plain", api.MinSeq).KeptFrom, uint64(start))

	// The hub's oldest streams are folded together.
	require.NotZero(t, search("hub/~0", start).Position, "the file is older than a stream that is folded")
	require.Zero(t, search("hub/~new", start+1100).Position)
	unknown := search("hub/~new", api.MinSeq)
	require.Zero(t, unknown.Position, "a file that has never heard from a node goes by its age")
	require.Greater(t, unknown.KeptFrom, uint64(start))
}

// deliverAll carries deliveries from shard 0, though each rig takes itself for that shard.
func deliverAll(sent *[]*api.Delivery, shards ...*rig) {
	for len(*sent) > 0 {
		d := (*sent)[0]
		*sent = (*sent)[1:]
		seen, to := d.CloneVT(), shards[d.Target]
		seen.Source = d.Target
		shards[0].owner.Delivered(d, to.settled(to.submit(&api.Request{Request: &api.Request_Delivery{Delivery: seen}})).response)
		shards[0].settle()
	}
}

func TestASearchFindsALostWritesFollowUpOnceItsNoteIsGone(t *testing.T) {
	source, target := newStreamsRig(t), newStreamsRig(t)
	sent := source.catchDeliveries(2)
	sendWithFollowUp := func(stream string) {
		w := source.withFollowUp(addOne(stream, source.now.Cluster, 0), 1)
		w.Then[0].Ops = []client.Op{client.Add("cash", 40)}
		source.settled(source.send(w)).total()
		deliverAll(sent, source.rig, target.rig)
	}
	sendWithFollowUp("van/~lost")

	search := searchAfterLosingAll(t, target)
	require.EqualValues(t, start, search("van/~lost", api.MinSeq).Position)
	require.Zero(t, search("van/~lost", start+1).Position)

	unsent := search("van/~new", api.MinSeq)
	require.Zero(t, unsent.Position)
	require.Less(t, unsent.KeptFrom, uint64(api.MinSeq))
}

func TestASearchFindsALostWritesFollowUpOnceItsRowIsFolded(t *testing.T) {
	source, target := newStreamsRig(t), newStreamsRig(t)
	sent := source.catchDeliveries(2)
	for i := range uint64(1100) {
		w := source.withFollowUp(addOne(fmt.Sprint("van/~", i), start+i, 0), 1)
		w.Then[0].Ops = []client.Op{client.Add("cash", 40)}
		source.settled(source.send(w)).total()
		deliverAll(sent, source.rig, target.rig)
	}

	search := searchAfterLosingAll(t, target)
	require.NotZero(t, search("van/~0", start).Position, "the file is older than a stream that is folded")
	require.Zero(t, search("van/~new", start+1100).Position)
}

// searchAfterLosingAll has a recovery lose all of a source's writes and claims, and waits until no outcome is kept.
// It returns a search in that source.
func searchAfterLosingAll(t *testing.T, target *streamsRig) func(stream string, from uint64) *api.Answer {
	source := newStreamsRig(t)
	sent := source.catchDeliveries(2)
	source.applied.Times.Fence, source.applied.Times.Lost = start+1, start+1
	source.owner = owner.New(source.env, 0, source.applied)
	source.recoverAll(2)
	source.forget()
	target.forget()
	require.Zero(t, source.applied.Times.Lost)

	return func(stream string, from uint64) *api.Answer {
		for range 5 {
			source.wait(time.Second)
			asked := source.ask(stream, from, "")
			if deliverAll(sent, source.rig, target.rig); asked.answer().Cause != api.Cause_RESTORING {
				return asked.answer()
			}
		}
		require.FailNow(t, "the search has no answer")
		return nil
	}
}
