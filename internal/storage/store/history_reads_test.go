package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// readHeads does what an owner does before it writes to records that it has not cached.
func (d *depot) readHeads(from, to int) {
	for parcel := from; parcel < to; parcel++ {
		_, err := d.Head(uint32(parcel%testShards), d.keys[parcel])
		require.NoError(d.t, err)
	}
}

// historyCost returns what the first parcel's history reads after its head.
func (d *depot) historyCost(disk *tableMeter) (reads, waves int) {
	d.readHeads(0, 1)
	disk.tables = d.tables
	before := disk.traffic()
	events, err := reader{d.Store, disk}.Events(0, d.keys[0], "history", 1, uint64(len(d.texts[0])))
	require.NoError(d.t, err)
	require.Len(d.t, events, len(d.texts[0]))
	return int(disk.traffic().reads - before.reads), int(disk.traffic().waves - before.waves)
}

func TestAnOwnerReadsNoOlderHeadForAHistory(t *testing.T) {
	t.Parallel()
	const scans = 6
	disk := &tableMeter{FS: newMemDisk()}
	d := openDepot(t, disk, 300)
	defer d.Close()
	for range scans {
		d.readHeads(0, len(d.keys))
		d.scan(0, len(d.keys))
	}
	reads, waves := d.historyCost(disk)
	require.Equal(t, []int{scans, 1}, []int{reads, waves})
	d.check(d.Store)
}

func TestAFollowerGathersThePointersOfRecordsThatRecur(t *testing.T) {
	t.Parallel()
	const scans = 8
	for _, recur := range []bool{true, false} {
		disk := &tableMeter{FS: newMemDisk()}
		d := openDepot(t, disk, scans*100)
		d.sizes.runFanIn = 2 * scans
		for scan := range scans {
			if recur {
				scan = 0
			}
			d.scan(scan*100, (scan+1)*100)
			tidyFully(t, d.Store)
		}
		if reads, _ := d.historyCost(disk); recur {
			require.LessOrEqual(t, reads, scans+1)
		} else {
			require.Zero(t, d.Tidied().Heads)
		}
		d.check(d.Store)
		require.NoError(t, d.Close())
	}
}

// Each case reads the head, which has one event, and then cuts that event. The record's next head must not bring it back.
func TestAHeadInheritsNothingThatWasCut(t *testing.T) {
	t.Parallel()
	third := entry.Write{Head: []byte("head"), Events: []entry.Event{{Field: []byte("history"), Position: 3, Text: []byte("third")}}}
	for name, cut := range map[string]entry.Write{
		"erased":  {},
		"trimmed": {Head: []byte("head"), Events: []entry.Event{entry.Drop([]byte("history"), 2)}},
	} {
		for when, between := range map[string]func(*depot){
			"on the same tape":      func(*depot) {},
			"read again":            func(d *depot) { d.readHeads(0, 1) },
			"a checkpoint before":   (*depot).save,
			"saved, and read again": func(d *depot) { d.save(); d.readHeads(0, 1) },
		} {
			d := openDepot(t, newMemDisk(), 1)
			d.scan(0, 1)
			d.readHeads(0, 1)
			d.write(0, cut)
			between(d)
			d.write(0, third)
			d.save()
			_, err := d.Events(0, d.keys[0], "history", 1, 1)
			require.ErrorIs(t, err, state.ErrNoEvent, "%s, %s", name, when)
			tidyFully(t, d.Store)
			require.Zero(t, foundOf(d.texts[0], searchable(t, d.fs, d.Store)), "%s, %s", name, when)
			require.NoError(t, d.Close())
		}
	}
}

// Positions go back in a history whose head has lost a write. The later event counts.
func TestAnInheritedPointerHidesNoNewerEvent(t *testing.T) {
	t.Parallel()
	d := openDepot(t, newMemDisk(), 1)
	defer d.Close()
	for _, length := range []int{0, 1, 2, 1, 2, 3} {
		d.readHeads(0, 1)
		d.texts[0] = d.texts[0][:length]
		d.scan(0, 1)
		d.readHeads(0, 1)
		d.check(d.Store)
	}
	tidyFully(t, d.Store)
	d.check(d.Store)
}
