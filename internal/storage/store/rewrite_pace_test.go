package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// Such a merge writes an eighth of what it reads. If it paid only for that, it would come as a burst.
func TestAMergeOfOverwrittenHeadsTakesMostOfTheTimeUntilTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const checkpoints, steps, each = 40, 20, 100
		config := slowConfig(vfs.NewMem(), 1<<20)
		config.sizes.segment, config.sizes.glance = 256<<10, 4<<10
		s, _ := mustOpen(t, config)
		defer s.Close()
		merging := 0
		for n := range checkpoints * steps {
			for i := range each {
				key := n%steps*each + i
				s.Apply(uint32(key%testShards), entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &entry.Write{Key: scatteredKey(key), Head: []byte("head")}))
			}
			time.Sleep(5 * time.Millisecond)
			if n%steps == steps-1 {
				require.NoError(t, s.BeginCheckpoint(state.Checkpoint{Formats: format9})())
			}
			require.NoError(t, s.exclusively(func() error {
				merging += min(countOf(s.running, func(c *chore) bool { return c.kind() == onTop }), 1)
				return nil
			}))
			require.Less(t, len(s.current().ofSlot(1)), 3*config.sizes.spread, "the merges fall behind")
		}
		require.Greater(t, merging, (checkpoints-config.sizes.spread)*steps/2)
	})
}

// The writes are a trickle, so the merge goes by the clock.
func TestAMergeOfRunsSlowsDownWhileCallsWaitButStillEnds(t *testing.T) {
	took := map[bool]time.Duration{}
	for _, late := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			config := slowConfig(vfs.NewMem(), 64<<10)
			config.Late = func() bool { return late }
			s, _ := mustOpen(t, config)
			defer s.Close()
			n := 0
			write := func() {
				shard, data, _ := scanOf(n)
				s.Apply(shard, data)
				n++
				time.Sleep(200 * time.Millisecond)
			}
			for range config.sizes.runFanIn {
				for range 100 {
					write()
				}
				require.NoError(t, s.BeginCheckpoint(state.Checkpoint{Formats: format9})())
			}
			began := time.Now()
			for s.Tidied().Runs == 0 {
				write()
				require.Less(t, time.Since(began), 160*time.Second, "the next merge is due")
			}
			took[late] = time.Since(began)
		})
	}
	require.Greater(t, took[true], 4*took[false])
}
