package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/backup/archive"
)

func TestAnImageThatAnEarlierLeaderRenewedSkipsNoneOfThisOnesLog(t *testing.T) {
	leader := &taker{shards: []shardState{{image: new(archive.Image)}}}
	leader.adopt(offer{image: &archive.Image{Skip: 1}})
	require.Zero(t, leader.shards[0].newer.Skip)
}
