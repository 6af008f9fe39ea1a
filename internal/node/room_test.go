package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/storage/store"
)

func TestARestoredShardsLearnerIsNoMereMove(t *testing.T) {
	restored := shard.Summary{Group: membership.Refound(1, 2, 7)}
	require.True(t, isNeeded(restored, 3))
	require.False(t, isNeeded(restored, 1))
}

func TestMisfitIsReportedUntilItFitsOrIsNoLongerSent(t *testing.T) {
	var ms misfits
	var now time.Duration
	clock := func() time.Duration { return now }
	fits, tooLarge := func() error { return nil }, func() error { return store.ErrNoRoom }

	require.ErrorIs(t, ms.try(1, 7, clock, tooLarge), store.ErrNoRoom)
	require.ErrorIs(t, ms.try(2, 7, clock, tooLarge), store.ErrNoRoom)
	require.ErrorIs(t, ms.try(1, 7, clock, fits), errStillNoRoom)

	now += timeout.Memory
	require.ErrorIs(t, ms.try(1, 7, clock, func() error {
		require.ErrorIs(t, ms.try(2, 7, clock, fits), errStillNoRoom, "they would take each other's room")
		now += time.Hour
		require.Equal(t, map[uint32]uint64{1: 7}, ms.list(now), "a slow copy is no news")
		return store.ErrNoRoom
	}), store.ErrNoRoom)

	require.NoError(t, ms.try(1, 8, clock, fits), "a new move is tried at once")
	require.Empty(t, ms.list(now))
}
