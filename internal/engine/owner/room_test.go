package owner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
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
	_, lingers := r.owner.Lingering()
	require.False(t, lingers, "the lane would look at the shard in every round")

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
