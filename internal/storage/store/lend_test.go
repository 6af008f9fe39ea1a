package store

import (
	"crypto/rand"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// lend makes a checkpoint. It returns the file that was lent, and by shard the texts, having checked that the file has them.
func (d *depot) lend() (path string, lent map[uint32][]string) {
	lent, at := map[uint32][]string{}, map[int64]string{}
	checkpoint := state.Checkpoint{Formats: format9, Borrow: func(loan state.Loan) {
		path = d.fs.PathBase(loan.Path)
		for _, text := range loan.Texts {
			lent[loan.Shard], at[text.Offset] = append(lent[loan.Shard], string(text.Bytes)), string(text.Bytes)
		}
	}}
	checkpoint.Beside = func(func(float64)) error {
		file := readFile(d.t, d.fs, path)
		for offset, text := range at {
			require.Equal(d.t, text, string(file[offset:][:len(text)]))
		}
		return nil
	}
	for shard := range uint32(testShards) {
		checkpoint.Summaries = append(checkpoint.Summaries, state.Summary{Shard: shard})
	}
	require.NoError(d.t, d.BeginCheckpoint(checkpoint)())
	return path, lent
}

// append adds an event to each of some histories, in one write.
func (d *depot) append(parcel int, position uint64, size int, fields ...string) (texts []string) {
	w := entry.Write{Head: []byte("head")}
	for _, field := range fields {
		text := rand.Text() + strings.Repeat("could be compressed ", size/20)
		w.Events, texts = append(w.Events, entry.Event{Field: []byte(field), Position: position, Text: []byte(text)}), append(texts, text)
	}
	d.write(parcel, w)
	return texts
}

func TestACheckpointLendsEveryTextThatItSavesInTheOrderOfTheLog(t *testing.T) {
	t.Parallel()
	d := openDepot(t, newMemDisk(), 200)
	defer d.Close()
	d.compress = func() bool { return true }
	want := map[uint32][]string{}
	for position := range uint64(3) {
		for _, parcel := range newWriter(position).random.Perm(200) {
			if texts := d.append(parcel, 1+position, 100, "scans", "notes"); parcel != 7 {
				want[uint32(parcel%testShards)] = append(want[uint32(parcel%testShards)], texts...)
			}
		}
	}
	d.erase(7)
	_, lent := d.lend()
	require.Equal(t, want, lent)
}

func TestALoanIsBounded(t *testing.T) {
	t.Parallel()
	d := openDepot(t, newMemDisk(), 1)
	defer d.Close()
	for position := range uint64(2000) {
		d.append(0, 1+position, 1000, "scans")
	}
	_, lent := d.lend()
	require.InEpsilon(t, state.LoanSpan, len(strings.Join(lent[0], "")), 0.1)
}

func TestALentFileIsNeverChanged(t *testing.T) {
	t.Parallel()
	disk := newMemDisk()
	d := openDepot(t, disk, 3000)
	defer d.Close()
	for parcel := range d.keys {
		d.texts[parcel] = d.append(parcel, 1, 100, "history")
	}
	path, _ := d.lend()
	require.NoError(t, disk.Link(disk.PathJoin(d.dir, path), "/kept"))
	before, secrets := readFile(t, disk, path), d.erase(1500)
	d.save()
	tidyFully(t, d.Store)
	require.Zero(t, foundOf(secrets, searchable(t, disk, d.Store)))
	require.NoError(t, disk.Rename("/kept", disk.PathJoin(d.dir, "kept")))
	require.Equal(t, before, readFile(t, disk, "kept"))
}
