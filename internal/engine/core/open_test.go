package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// Any other error would have the node start again on the same data, for ever.
func TestDataFromBeforeARemovalIsStale(t *testing.T) {
	group := membership.Refound(0, 4, 1)
	summary := shard.Founding(0, group, group.Members[0].ID)
	c := &Core{config: Config{Self: 5}, slots: make([]*slot, 1)}
	_, err := c.restore(summary.Encode(), nil)
	require.ErrorIs(t, err, identity.ErrStale)
}
