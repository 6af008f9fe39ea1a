package store

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/invariants"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// Many copies arrive side by side, each with erasures among its last writes, so markings and sweeps run among their commits.
func TestArrivalsOnASlowDiskLoseNothing(t *testing.T) {
	t.Parallel()
	const shards, longestSync = 8, 3 * time.Millisecond
	seed, source := cmp.Or(*delaySeed, rand.Uint64()), agedDepot(t)
	for parcel := 0; parcel < refilledParcels; parcel += 5 * testShards {
		source.erase(parcel)
	}
	stream, err := export(source, 0)
	require.NoError(t, err)

	config := testConfig(invariants.Delayed(newMemDisk(), seed, longestSync))
	config.sizes, config.Formats = new(defaultSizes), func() cluster.Formats { return format9 }
	config.sizes.stagePiece, config.sizes.frame = 1<<10, 1<<10
	s, _ := mustOpen(t, config)
	defer s.Close()
	s.PurgeWithin(0, 0)

	var arrivals errgroup.Group
	for shard := range uint32(shards) {
		arrivals.Go(func() error {
			random := rand.New(rand.NewPCG(seed, uint64(shard)))
			for range effort.Of(10, 60) {
				staged, err := s.Stage(shard, bytes.NewReader(stream))
				if err != nil {
					return err
				}
				time.Sleep(time.Duration(random.Int64N(int64(40 * longestSync))))
				if err := s.Replace([]state.Replacement{{Summary: state.Summary{Shard: shard}, Data: staged}}); err != nil {
					return err
				}
				time.Sleep(time.Duration(random.Int64N(int64(40 * longestSync))))
				if _, err := export(s, shard); err != nil {
					return fmt.Errorf("reading shard %d: %w", shard, err)
				}
			}
			return nil
		})
	}
	require.NoError(t, arrivals.Wait(), "seed %d", seed)
}
