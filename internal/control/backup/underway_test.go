package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/engine/lock"
)

func TestFollowUpsBehindALockAreUnderWayAheadOfTheQueuedOnes(t *testing.T) {
	encoded := func(seq uint64) []byte {
		return api.AppendMessage(nil, &api.QueuedFollowUp{Seq: seq, FollowUp: &api.FollowUp{Key: "depot/1"}})
	}
	p := newPrivateRecords()
	add := func(key followup.Key, head []byte) { require.NoError(t, p.add(key[:], head)) }
	add(followup.SlotKey(0), followup.Slot{Number: 9, Data: encoded(3)}.Append(nil))
	add(followup.DeferredKey(0), (&lock.Deferred{Place: 1, Data: encoded(2)}).Append(nil))
	add(followup.DeferredKey(1), followup.Blank)
	add(followup.DeferredKey(2), (&lock.Deferred{Data: encoded(1)}).Append(nil))

	u, err := newUnderWay(t.TempDir(), 1)
	require.NoError(t, err)
	defer u.close()
	require.NoError(t, u.add(0, p))
	var seqs []uint64
	require.NoError(t, u.each(func(queued *api.QueuedFollowUp) error {
		seqs = append(seqs, queued.Seq)
		return nil
	}))
	require.Equal(t, []uint64{1, 2, 3}, seqs)
}
