package owner_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeldBackOwnerSendsItsBacklogByDegrees(t *testing.T) {
	r := newRig(t)
	inFlight := func() (size int) {
		for _, data := range r.log {
			size += len(data)
		}
		return size
	}
	roundTrip := func() {
		for range len(r.log) {
			r.commitNext()
			r.propose()
		}
	}

	r.owner.HoldBack()
	var writes []*attempt
	for i := range uint64(2000) {
		writes = append(writes, r.write(start-2000+i, 0))
	}
	r.propose()
	require.LessOrEqual(t, inFlight(), 1<<10)
	_, lingers := r.owner.Lingering()
	require.False(t, lingers, "the lane would look at the shard in every round")

	for range 5 {
		roundTrip()
	}
	grown := inFlight()
	require.Greater(t, grown, 4<<10)
	r.owner.HoldBack()
	r.commitNext()
	r.propose()
	require.Less(t, inFlight(), grown)

	r.settle()
	for i, w := range writes {
		require.Equal(t, int64(i+1), w.total())
	}
}
