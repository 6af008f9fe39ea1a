package store

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
	fields "github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/table"
)

// A head has these in another order than the store.
var copiedFields = []string{"history", "notes", "a"}

// copiedDepot has a shard 0 whose events came in a snapshot. Each of a parcel's histories has the same texts.
type copiedDepot struct {
	*depot
	disk *memDisk
}

func openCopiedDepot(t *testing.T, events, size int) copiedDepot {
	disk := newMemDisk()
	d := copiedDepot{openDepot(t, disk, 8*testShards), disk}
	t.Cleanup(func() { _ = d.Close() })
	for range events {
		d.scanAll(size)
	}
	d.Apply(0, entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &entry.Write{Key: []byte("private"), Head: []byte{fields.OpaqueMark, 0xff}}))
	d.save()
	d.install(0, d.stageFrom(d.depot, 0))
	tidyFully(t, d.Store)
	return d
}

func (d copiedDepot) scanAll(size int) {
	const history = 3
	for parcel := 0; parcel < len(d.keys); parcel += testShards {
		text := make([]byte, size)
		rand.Read(text)
		d.texts[parcel] = append(d.texts[parcel], string(text))
		var w entry.Write
		for _, field := range copiedFields {
			w.Head = codec.AppendUint(codec.AppendBytes(append(w.Head, history), field), len(d.texts[parcel]))
			w.Events = append(w.Events, entry.Event{Field: []byte(field), Position: uint64(len(d.texts[parcel])), Text: text})
		}
		d.write(parcel, w)
	}
	d.save()
}

func (d copiedDepot) tree() []*segment { return d.view.ofSlot(d.view.shards[0].slot) }

func (d copiedDepot) spoilTable(bad *table.Table, offset int64) {
	require.NoError(d.t, d.Close())
	flipBit(d.t, d.disk, table.Name(bad.Number), int(8*offset))
	d.Store, _ = mustOpen(d.t, depotConfig(d.disk))
	require.ErrorIs(d.t, d.Scrub(), state.ErrBadBlock)
	require.Contains(d.t, d.reopen(d.disk), uint32(0))
}

// requireRemains demands that each event is either given or listed as a hole, and returns a copy whose holes are filled.
func (d copiedDepot) requireRemains() (filled *bytes.Buffer) {
	t, listed := d.t, map[string]bool{}
	require.True(t, d.LacksOnlyEvents(0))
	require.NoError(t, d.EachHole(0, noPulse, func(key, field string, first, last uint64) error {
		for ; first <= last; first++ {
			listed[fmt.Sprintln(key, field, first)] = true
		}
		return nil
	}))
	require.NotEmpty(t, listed)
	given := 0
	for parcel := 0; parcel < len(d.keys); parcel += testShards {
		for _, field := range copiedFields {
			for i, text := range d.texts[parcel] {
				page, err := d.RemainingEvents(0, d.keys[parcel], field, uint64(i+1), uint64(i+1))
				require.NoError(t, err)
				require.Equal(t, listed[fmt.Sprintln(d.keys[parcel], field, i+1)], len(page) == 0)
				if given += len(page); len(page) > 0 {
					require.Equal(t, text, page[0].Event)
				}
			}
		}
	}
	require.NotZero(t, given)

	filled = new(bytes.Buffer)
	remains := d.ExportRemains(0, func(key, field string, first, last uint64, give func(*api.Event) error) (err error) {
		for ; first <= last && err == nil; first++ {
			require.True(t, listed[fmt.Sprintln(key, field, first)])
			delete(listed, fmt.Sprintln(key, field, first))
			err = give(&api.Event{Position: first, Event: d.texts[slices.Index(d.keys, key)][first-1]})
		}
		return err
	})
	_, err := remains.WriteTo(filled)
	require.NoError(t, errors.Join(err, remains.Close(), d.Scrub()))
	require.Empty(t, listed)
	return filled
}

func (d copiedDepot) requireWholeFrom(filled *bytes.Buffer) {
	staged, err := d.Stage(0, filled)
	require.NoError(d.t, err)
	d.install(0, staged)
	for parcel := 0; parcel < len(d.keys); parcel += testShards {
		for _, field := range copiedFields {
			page, err := d.Events(0, d.keys[parcel], field, 1, uint64(len(d.texts[parcel])))
			require.NoError(d.t, err)
			require.Len(d.t, page, len(d.texts[parcel]))
			for i, event := range page {
				require.Equal(d.t, d.texts[parcel][i], event.Event)
			}
		}
	}
}

// The packs have several records, or begin and end within histories.
func TestABadBlockAmongCopiedEventsCostsOnlyItsEvents(t *testing.T) {
	t.Parallel()
	for _, size := range []int{200, 5000} {
		for tenths := range int64(10) {
			d := openCopiedDepot(t, 10, size)
			bad := d.tree()[0].events
			d.scanAll(size)
			d.spoilTable(bad, 100+tenths*bad.Size/10)
			d.requireRemains()
			for range 2 * spread {
				d.scanAll(10)
				tidyFully(t, d.Store)
			}
			d.erase(0)
			d.save()
			purgeFully(t, d.Store)
			d.reopen(d.disk)
			require.False(t, slices.ContainsFunc(d.tree(), func(in *segment) bool { return in.events != nil && in.events.Number == bad.Number }))
			if tenths > 1 { // The erased parcel had the first packs.
				d.requireWholeFrom(d.requireRemains())
			}
		}
	}
}

func TestWorseDamageIsNotPassedOverInAShardWithRemains(t *testing.T) {
	t.Parallel()
	d := openCopiedDepot(t, 10, 200)
	copied := d.tree()[0]
	d.scanAll(200)
	d.spoilTable(d.view.files[len(d.view.files)-1].main, 100)
	d.requireRemains()
	d.spoilTable(copied.events, 100)
	d.reopen(d.disk)
	filled := d.requireRemains()
	d.spoilTable(copied.main, 10)
	d.reopen(d.disk)
	require.False(t, d.LacksOnlyEvents(0))
	d.requireWholeFrom(filled)
}

// Without the cut, the deleted history's events would pass for those of the new one.
func TestABadBlockThatMayHaveHadACutLeavesNoRemains(t *testing.T) {
	t.Parallel()
	d := openCopiedDepot(t, 10, 200)
	d.erase(0)
	d.setLength(0, 1)
	d.append(0, 1, 200, "history")
	require.NoError(t, d.BeginCheckpoint(state.Checkpoint{})()) // Format 8 leaves the cut and the event in the tree.
	d.spoilTable(d.tree()[0].events, 10)
	require.False(t, d.LacksOnlyEvents(0))
}
