package backup

import (
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
)

func TestAnImageThatAnEarlierLeaderRenewedSkipsNoneOfThisOnesLog(t *testing.T) {
	leader := &taker{shards: []shardState{{image: new(archive.Image)}}}
	leader.adopt(offer{image: &archive.Image{Skip: 1}})
	require.Zero(t, leader.shards[0].newer.Skip)
}

func TestAJobGoesOnOnlyFromImagesThatAreWhole(t *testing.T) { goOnFromOneDamagedImage(t, Config{}) }

// No cut has those images yet, so the reading back of the last cut passes over them.
func TestAContinuousBackupGoesOnOnlyFromImagesThatAreWhole(t *testing.T) {
	goOnFromOneDamagedImage(t, Config{Follow: true})
}

func goOnFromOneDamagedImage(t *testing.T, config Config) {
	to, err := bucket.Open(t.TempDir())
	require.NoError(t, err)
	leader := &taker{Config: config, series: archive.Series{Bucket: to, Cluster: "c", Name: "job-night"}, shards: make([]shardState, 2)}
	for shard := range uint32(2) {
		part, err := leader.series.Put(t.Context(), 1, []byte{byte(shard)})
		require.NoError(t, err)
		_, err = leader.series.Offer(t.Context(), &archive.Image{Shard: shard, Stamp: 1, Parts: []string{part}})
		require.NoError(t, err)
		if shard == 0 {
			name := path.Join(leader.series.String(), "data", part)
			data, err := to.Get(t.Context(), name)
			require.NoError(t, err)
			data[len(data)/2] ^= 1
			require.NoError(t, to.Put(t.Context(), name, data))
		}
	}
	require.NoError(t, leader.readOffers(t.Context()))
	require.Len(t, leader.offers, 1)
	require.EqualValues(t, 1, leader.offers[0].image.Shard)
}
