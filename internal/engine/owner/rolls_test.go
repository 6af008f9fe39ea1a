package owner_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/once"
)

// newRollsRig also returns the cluster's lineage, and a look-up of a forgotten id.
func newRollsRig(t *testing.T) (_ *rig, lineage string, neverArrived func(client string, seq uint64, lineage string) bool) {
	r, layout := newRig(t), &cluster.Map{}
	layout.ID = "0123456789abcdef"
	r.env.Origins.Use(layout)
	return r, layout.LineageName().String(), func(client string, seq uint64, lineage string) bool {
		id := &api.WriteID{Client: client, Seq: seq, Key: "hub", Trace: true, Lineage: lineage}
		answer := r.settled(r.submit(&api.Request{Request: &api.Request_Outcome{Outcome: id}})).answer()
		require.True(t, answer.Outcome == api.Outcome_EXPIRED || answer.Cause == api.Cause_NEVER_ARRIVED, "%v", answer)
		return answer.Cause == api.Cause_NEVER_ARRIVED
	}
}

func TestARollDoesNotMissAWriteThatCommitsWhileItIsRead(t *testing.T) {
	r, lineage, neverArrived := newRollsRig(t)
	r.env.Revoked = []once.Revoked{{At: start, Name: "van"}}
	r.send(addOne("van/a", start, 0))
	r.readDisk()()
	r.propose()
	require.NotEmpty(t, r.log)
	r.wait(2 * window)
	r.readDisk()()
	read := r.readDisk()
	r.commitNext()
	read()
	r.idle(2 * keep)
	require.False(t, neverArrived("van/a", start, lineage))
	require.True(t, neverArrived("van/a", start+1, lineage))
}

func TestARevokedNamesLastIDsCanBeSettledForGood(t *testing.T) {
	r, lineage, neverArrived := newRollsRig(t)
	r.settled(r.send(addOne("van/a", start+10, 0)))
	r.settled(r.submit(&api.Request{Request: &api.Request_Cancel{Cancel: &api.WriteID{Client: "van/cancelled", Seq: start, Key: "hub"}}}))
	for i := range uint64(100) {
		r.settled(r.send(addOne(fmt.Sprint("hub/", i), start+i, 0)))
	}
	for _, name := range []string{"a", "b", "c", "d", "hub", "van"} {
		r.env.Revoked = append(r.env.Revoked, once.Revoked{At: start, Name: name})
	}
	r.idle(window)
	require.Equal(t, api.Outcome_APPLIED, r.settled(r.send(addOne("van/late", start, 0))).answer().Outcome)
	r.failOver(0)
	r.idle(2 * keep)
	again := r.now.Cluster
	r.env.Revoked = []once.Revoked{{At: again, Name: "van"}}
	r.idle(2 * window)
	r.failOver(0)
	require.Zero(t, r.idle(window), "a new owner does none again")
	r.idle(keep)

	require.True(t, neverArrived("van/a", start+11, lineage))
	require.True(t, neverArrived("van/b", start, lineage))
	require.True(t, neverArrived("van/b", again, lineage))
	require.True(t, neverArrived("hub/99", start+100, lineage))
	require.False(t, neverArrived("van/a", start+10, lineage))
	require.False(t, neverArrived("van/late", start, lineage))
	require.False(t, neverArrived("van/cancelled", start, lineage))
	require.False(t, neverArrived("van/b", start+uint64(keep.Microseconds()), lineage), "between the rolls")
	require.False(t, neverArrived("lorry/b", start, lineage), "not revoked")
	require.False(t, neverArrived("van/b", start, cluster.LineageName{Cluster: 7}.String()), "another cluster may have applied it")
	for i := range uint64(100) {
		require.False(t, neverArrived(fmt.Sprint("hub/", i), start+i, lineage), "a roll that is full")
	}
}

func TestTwoRollsOfANameThatAreMadeTogetherAreBothKept(t *testing.T) {
	r, lineage, neverArrived := newRollsRig(t)
	r.env.Policy.KeepOutcomes = 6 * window
	from, _ := r.env.Policy.RollSpan(start)
	first := start + 1 + (start - from)
	r.env.Revoked = []once.Revoked{{At: first, Name: "van"}, {At: first + 1, Name: "van"}}
	r.settled(r.send(addOne("van/a", start+1, 0)))
	r.idle(12 * window)
	require.True(t, neverArrived("van/b", start+1, lineage), "only the first roll covers it")
	require.False(t, neverArrived("van/a", start+1, lineage))
}

func TestARollStandsInForThatOfAMomentWhichItsOwnHasReplaced(t *testing.T) {
	r, lineage, neverArrived := newRollsRig(t)
	r.env.Policy.KeepOutcomes = 6 * window
	replaced := start + uint64(window.Microseconds())
	_, end := r.env.Policy.RollSpan(replaced)
	r.env.Revoked = []once.Revoked{{At: end + uint64(window.Microseconds()), Name: "van"}}
	r.settled(r.send(addOne("van/a", start, 0)))
	r.idle(12 * window)
	require.False(t, neverArrived("lorry/b", start, lineage), "it is forgotten")
	require.True(t, neverArrived("van/b", start, lineage))
	require.False(t, neverArrived("van/a", start, lineage))
}
