package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/shard"
)

// No summary may panic the decoder, and whatever it accepts must survive being stored.
func FuzzSummary(f *testing.F) {
	group := membership.Found(&cluster.Map{Founding: [][]cluster.NodeID{{1, 2, 3}}}, 0)
	for _, summary := range []shard.Summary{shard.Founding(0, group, group.Members[0].ID), shard.Tombstone(5, 7)} {
		decoded, err := shard.DecodeSummary(summary.Encode().Data)
		require.NoError(f, err)
		require.Equal(f, summary, decoded)
		f.Add(summary.Encode().Data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		summary, err := shard.DecodeSummary(data)
		if err != nil {
			return
		}
		again, err := shard.DecodeSummary(summary.Encode().Data)
		require.NoError(t, err)
		require.Equal(t, summary, again)
	})
}
