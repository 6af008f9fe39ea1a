package wal

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/durable"
)

// badDisk fails so many reads that touch one page of one file.
type badDisk struct {
	vfs.FS
	name     string
	page     int64
	failures int
}

type badFile struct {
	vfs.File
	disk *badDisk
}

func (d *badDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	if err != nil || name != d.name {
		return file, err
	}
	return badFile{file, d}, nil
}

func (f badFile) ReadAt(p []byte, offset int64) (int, error) {
	if d := f.disk; d.failures > 0 && offset < (d.page+1)*pageSize && d.page*pageSize < offset+int64(len(p)) {
		d.failures--
		return 0, durable.ErrBadSector
	}
	return f.File.ReadAt(p, offset)
}

func TestUnreadablePageIsNeverCutOff(t *testing.T) {
	const batches, forGood = 4, 1 << 30
	for name, c := range map[string]struct {
		page, failures int
		harmless       bool
	}{
		"in the header":        {page: 0, failures: forGood},
		"before a later batch": {page: 4, failures: forGood},
		"in the last batch":    {page: 10, failures: forGood},
		"there, only at first": {page: 10, failures: 2},
		"there, only once":     {page: 10, failures: 1, harmless: true},
		"beyond the end":       {page: 14, failures: forGood, harmless: true},
	} {
		t.Run(name, func(t *testing.T) {
			config := Config{FS: vfs.NewMem(), Dir: "log", SegmentSize: 16 * pageSize}
			l, _ := mustOpen(t, config, 0)
			var records []written
			for range batches {
				records = append(records, appendRandom(l, rand.New(rand.NewPCG(1, 1)), 3*pageSize))
				mustSync(t, l)
			}
			disk := &badDisk{config.FS, l.dir.name(l.syncing.writer.segment.number, segmentSuffix), int64(c.page), c.failures}
			require.NoError(t, l.Close())

			sound := config
			config.FS, config.Doubt = disk, func(error) error { return nil }
			l, replayed, err := reopen(config, 0)
			require.Less(t, disk.failures, c.failures, "the page was never read")
			if !c.harmless {
				require.ErrorIs(t, err, ErrDamaged)
				l, replayed, err = reopen(sound, 0) // The page has come back.
			}
			require.NoError(t, err)
			require.NoError(t, l.Close())
			require.Equal(t, records, replayed)
		})
	}
}
