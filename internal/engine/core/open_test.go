package core

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/storage/identity"
	"github.com/parcelwise/waybill/internal/storage/wal"
)

// Any other error would have the node start again on the same data, for ever.
func TestDataFromBeforeARemovalIsStale(t *testing.T) {
	group := membership.Refound(0, 4, 1)
	summary := shard.Founding(0, group, group.Members[0].ID)
	c := &Core{config: Config{Self: 5}, slots: make([]*slot, 1)}
	_, err := c.restore(summary.Encode(), nil)
	require.ErrorIs(t, err, identity.ErrStale)
}

func TestOnlyCopyOfALogIsNotCutShort(t *testing.T) {
	for replicas, want := range map[int]error{1: wal.ErrDamaged, 3: nil} {
		config := Config{
			Map: &cluster.Map{Settings: cluster.Settings{Replicas: replicas}}, Logger: slog.New(slog.DiscardHandler),
			Identity: &identity.Identity{}, SaveIdentity: func(identity.Identity) error { return nil },
		}
		require.ErrorIs(t, config.doubtDisk(wal.ErrDamaged), want)
	}
}
