package store

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/entry"
	fields "github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A carrier runs parcels through a store whose segments are so small that it grows several levels.
type carrier struct {
	*writer
	*Store
	t      *testing.T
	shards int
	// scattered gives parcels keys in no order.
	scattered bool
	// lengths has each parcel's events. Those below oldest are erased.
	lengths []uint64
	oldest  int
	// heaviest is the weight of the largest chore.
	heaviest int
}

func newCarrier(t *testing.T, shards int, scattered bool) *carrier {
	config := stepwise(testConfig(vfs.NewMem()))
	config.sizes = &sizes{pack: 1 << 10, widePack: 2 << 10, segment: 16 << 10, minSegment: 1 << 10, stagePiece: 8 << 10,
		frame: 4 << 10, glance: 1 << 30, decoded: 100, spread: 4, fanIn: 4, runFanIn: 8}
	config.Simulation.FanIn = 1 << 30 // No purge falls due.
	s, _ := mustOpen(t, config)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	c := &carrier{writer: newWriter(1), Store: s, t: t, shards: shards, scattered: scattered}
	c.formats = formatsOf(t)
	return c
}

func (c *carrier) place(parcel int) (shard uint32, key string) {
	number := uint32(parcel)
	if c.scattered {
		number *= 0x9e3779b1
	}
	return uint32(parcel % c.shards), fmt.Sprintf("parcel/%010d", number)
}

func (c *carrier) apply(parcel int, w entry.Write) {
	shard, key := c.place(parcel)
	w.Key = []byte(key)
	c.Apply(shard, entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &w))
}

func scanText(parcel int, position uint64) string {
	return fmt.Sprint(parcel, position, strings.Repeat(".", 40))
}

// run adds parcels, with a checkpoint for every few. Each comes with some scans of any that are kept.
func (c *carrier) run(parcels, kept int) {
	const perCheckpoint, scansEach = 25, 3
	for range parcels / perCheckpoint {
		for range perCheckpoint {
			c.lengths = append(c.lengths, 0)
			for parcel, n := len(c.lengths)-1, 0; n <= scansEach; parcel, n = c.oldest+c.random.IntN(len(c.lengths)-c.oldest), n+1 {
				c.lengths[parcel]++
				scan := entry.Event{Field: []byte("history"), Position: c.lengths[parcel], Text: []byte(scanText(parcel, c.lengths[parcel]))}
				c.apply(parcel, entry.Write{Head: fields.AppendExpiry(nil, 0, c.deadline(parcel)), Events: []entry.Event{scan}})
			}
			for ; len(c.lengths)-c.oldest > kept; c.oldest++ {
				c.apply(c.oldest, entry.Write{})
			}
		}
		c.save()
	}
}

func (c *carrier) deadline(parcel int) uint64 { return uint64(parcel/2) + 100*c.lengths[parcel] }

func (c *carrier) save() {
	require.NoError(c.t, c.BeginCheckpoint(state.Checkpoint{Formats: c.formats})())
	c.heaviest = max(c.heaviest, doAllChores(c.t, c.Store))
}

// doAllChores returns the weight of the largest.
func doAllChores(t testing.TB, s *Store) (heaviest int) {
	for {
		chore, err := s.takeChore()
		if require.NoError(t, err); chore == nil {
			return heaviest
		}
		weight, before := totalWeight(chore.inputs), s.view.files
		if require.NoError(t, s.do(t.Context(), chore)); chore.mergesRuns() {
			// A step of such a merge reads only the part of its inputs that it writes.
			weight = totalWeight(without(s.view.files, before))
		}
		heaviest = max(heaviest, weight)
	}
}

// check also returns the most segments that lie over one parcel.
func (c *carrier) check() (deepest int) {
	for parcel := 0; parcel < len(c.lengths); parcel += 7 * thinning {
		shard, key := c.place(parcel)
		head, err := c.Head(shard, key)
		require.NoError(c.t, err)
		if parcel < c.oldest {
			require.Nil(c.t, head)
			continue
		}
		require.Equal(c.t, c.deadline(parcel), fields.ExpiresAt(head))
		page, err := c.Events(shard, key, "history", 1, c.lengths[parcel])
		require.NoError(c.t, err)
		for i, event := range page {
			require.Equal(c.t, scanText(parcel, uint64(i+1)), event.Event)
		}
		at := point{c.view.shards[shard].slot, []byte(key)}
		deepest = max(deepest, len(c.view.within(span{at, at.next()})))
	}
	return deepest
}

func eachCarrier(t *testing.T, test func(*testing.T, *carrier)) {
	for _, shards := range []int{1, 50} {
		for _, scattered := range []bool{false, true} {
			t.Run(fmt.Sprint(shards, " shards, scattered ", scattered), func(t *testing.T) {
				t.Parallel()
				test(t, newCarrier(t, shards, scattered))
			})
		}
	}
}

func TestNoMergeGrowsWithTheStore(t *testing.T) {
	eachCarrier(t, func(t *testing.T, c *carrier) {
		parcels := 20_000 / thinning
		c.run(parcels, parcels)
		all, deepest := c.view.all(), c.check()
		require.Less(t, c.heaviest, 3*c.sizes.fullCell())
		require.Less(t, deepest, 6*c.sizes.spread)
		require.Less(t, len(all), 4*totalWeight(all)/c.sizes.segment, "the files are too many")

		// A shard that has moved lies on the bottom, and needs no merge.
		require.NoError(t, copyShard(c, 0, state.Summary{}))
		c.save()
		c.run(parcels/10, parcels)
		c.check()
		require.Less(t, c.heaviest, 3*c.sizes.fullCell())
	})
}

func TestTheDiskIsLevelIfParcelsExpireAsTheyArrive(t *testing.T) {
	eachCarrier(t, func(t *testing.T, c *carrier) {
		kept, steps := max(5000/thinning, 2000), 10
		c.run(2*kept, kept)
		var sizes []int
		for range 2 * steps {
			c.run(kept/steps, kept)
			sizes = append(sizes, totalSize(c.view.all()))
		}
		c.check()
		c.simulation.FanIn = 2
		c.save()
		c.check()
		purged := totalSize(c.view.all())
		require.Less(t, slices.Max(sizes), slices.Min(sizes)*4/3)
		require.Less(t, slices.Max(sizes), 2*purged)
		require.Less(t, c.heaviest, 3*c.sizes.fullCell())
		require.Zero(t, firstTainted(c.view.all()))
	})
}

func TestAnAgendaThatIsTooSmallFindsEveryDeadlineInTheEnd(t *testing.T) {
	t.Parallel()
	const parcels, now = 3000, 1500
	c := newCarrier(t, 1, true)
	c.agendas.pool = 0
	c.run(parcels, parcels)
	want := map[string]int{}
	for parcel := range parcels {
		if _, key := c.place(parcel); c.deadline(parcel) <= now {
			want[key] = parcel
		}
	}
	require.Greater(t, len(want), 4*minAgenda)
	for len(want) > 0 {
		due, err := c.Due(0, state.Deadline{}, now, parcels)
		require.NoError(t, err)
		require.NotEmpty(t, due, "it misses %v", slices.Collect(maps.Keys(want)))
		require.Less(t, len(due), 2*minAgenda)
		for _, d := range due {
			require.Contains(t, want, d.Key)
			require.Equal(t, c.deadline(want[d.Key]), d.At)
			c.apply(want[d.Key], entry.Write{})
			delete(want, d.Key)
		}
		c.save()
	}
}

func TestASearchMissesNoCheckpointThatOvertakesIt(t *testing.T) {
	t.Parallel()
	const parcels = 1000
	c := newCarrier(t, 1, false)
	c.run(parcels, parcels)
	a := c.agendas.of(0)
	require.True(t, a.needsSearch(1, parcels))
	require.NoError(t, c.search(0, a, 1, func() error {
		c.apply(0, entry.Write{})
		c.apply(1, entry.Write{Head: fields.AppendExpiry(nil, 0, 1)})
		c.save()
		return nil
	}))
	due := a.due(state.Deadline{}, lookAhead, parcels)
	require.Len(t, due, parcels-1)
	require.Equal(t, state.Deadline{At: 1, Key: "parcel/0000000001"}, due[0])
}
