package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// The replica is on node 1, the witness on node 2, and the word is from node 3.
func TestWhenAWitnessIsSeconded(t *testing.T) {
	run := identity.Mark{Disk: 2, Boot: identity.Boot{Nonce: 7}}
	for name, c := range map[string]struct {
		change   func(*Replica, *Word)
		seconded bool
	}{
		"the other voter heeds it":    {func(*Replica, *Word) {}, true},
		"the replica has gone on":     {change: func(r *Replica, _ *Word) { r.doubt.asking = false }},
		"there is no other voter":     {change: func(r *Replica, _ *Word) { r.state.Group.Members[2].Role = membership.Learner }},
		"the other's log is cut":      {change: func(_ *Replica, w *Word) { w.Cut = true }},
		"the other has no replica":    {change: func(_ *Replica, w *Word) { w.Holds = false }},
		"the other heeds another run": {change: func(_ *Replica, w *Word) { w.Agreed[1]++ }},
	} {
		t.Run(name, func(t *testing.T) {
			r := new(Replica)
			r.state.Replica = 1
			for id := membership.ReplicaID(1); id <= 3; id++ {
				r.state.Group.Members = append(r.state.Group.Members, membership.Member{ID: id, Disk: cluster.DiskID(id), Role: membership.Voter})
			}
			r.doubt.state, r.doubt.asking = &r.state, true
			word := Word{Replica: 3, Holds: true, Group: r.state.Group, Agreed: []uint64{0, run.Boot.Nonce, 0}}
			c.change(r, &word)
			r.doubt.words = map[cluster.NodeID]Word{3: word}

			shared, seconded := r.Seconds(2, run)
			require.True(t, shared)
			require.Equal(t, c.seconded, seconded)
		})
	}
}
