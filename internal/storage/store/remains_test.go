package store

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
)

func noFill(_, _ string, _, _ uint64, _ func(*api.Event) error) error { return nil }

// setLength gives a parcel a head with a history of that length.
func (d *depot) setLength(parcel int, length uint64) {
	const history = 3
	d.write(parcel, entry.Write{Head: codec.AppendUint(codec.AppendBytes([]byte{history}, "history"), length)})
}

func TestAShardWithHolesGivesTheEventsAroundThem(t *testing.T) {
	t.Parallel()
	d, disk := spoiltDepot(t)
	require.Error(t, d.Scrub())
	d.reopen(disk)
	positions := func(parcel int, first, last uint64) (found []uint64) {
		page, err := d.RemainingEvents(uint32(parcel%testShards), d.keys[parcel], "history", first, last)
		require.NoError(t, err)
		for _, event := range page {
			require.Equal(t, d.texts[parcel][event.Position-1], event.Event)
			found = append(found, event.Position)
		}
		return found
	}
	d.setLength(3, 3)
	require.Equal(t, []uint64{3}, positions(3, 1, math.MaxUint64))
	require.Empty(t, positions(3, 1, 2))
	d.setLength(6, 2)
	require.Equal(t, []uint64{1, 2}, positions(6, 1, 3), "the head says where the history ends")
	require.NoError(t, d.failure.check())
}

func TestAPageOfRemainingEventsIsBoundedByTheirNumber(t *testing.T) {
	t.Parallel()
	d := openDepot(t, newMemDisk(), 1)
	defer d.Close()
	for position := range uint64(api.MaxPageEvents + 1) {
		d.append(0, 1+position, 0, "history")
	}
	d.setLength(0, api.MaxPageEvents+1)
	page, err := d.RemainingEvents(0, d.keys[0], "history", 1, math.MaxUint64)
	require.NoError(t, err)
	require.Equal(t, api.MaxPageEvents, len(page))
}

func TestAFillerMakesACopyWhole(t *testing.T) {
	t.Parallel()
	d, disk := spoiltDepot(t)
	require.Error(t, d.Scrub())
	d.reopen(disk)
	for shard, parcel := range []int{3, 4} {
		remains := d.ExportRemains(uint32(shard), func(key, _ string, first, last uint64, give func(*api.Event) error) error {
			require.Equal(t, d.keys[parcel], key)
			for ; first <= last; first++ {
				require.NoError(t, give(&api.Event{Position: first, Event: d.texts[parcel][first-1]}))
			}
			return nil
		})
		var stream bytes.Buffer
		_, err := remains.WriteTo(&stream)
		require.NoError(t, err)
		require.NoError(t, remains.Close())
		staged, err := d.Stage(uint32(shard), &stream)
		require.NoError(t, err)
		d.install(uint32(shard), staged)
	}
	d.check(d.Store)
	require.NoError(t, d.Scrub())
}
