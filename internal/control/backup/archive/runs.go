package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	"github.com/parcelwise/waybill/internal/control/backup/feed"
)

// An object of runs has a section for each 32nd of the shards, so that a worker reads only the log of the shards that it restores.
// It begins with each section's size and hash, and is named after the hash of that table. Up to 1.1.0, it was one piece, as a part of an image is.
const (
	sections     = 32
	rowSize      = 4 + hashSize
	tableSize    = sections * rowSize
	sectionsMark = "-runs-"
)

func sectionOf(shard uint32, shards int) int { return int(shard) * sections / shards }

// Runs gathers an object of runs.
type Runs struct {
	sections [sections][]byte
	// Size is before compression.
	Size int
}

// Add adds a run, in a cluster of so many shards, and returns its size.
func (r *Runs) Add(run *feed.Run, shards int) (size int) {
	section := &r.sections[sectionOf(run.Shard, shards)]
	size = -len(*section)
	*section = run.Append(*section)
	size += len(*section)
	r.Size += size
	return size
}

// PutRuns stores an object of runs.
func (s Series) PutRuns(ctx context.Context, stamp uint64, runs *Runs) (name string, err error) {
	var packed [1 + sections][]byte
	table := make([]byte, tableSize)
	err = each(ctx, sections, func(_ context.Context, i int) (err error) {
		if len(runs.sections[i]) > 0 {
			packed[1+i], err = s.pack(nil, runs.sections[i])
			binary.LittleEndian.PutUint32(table[i*rowSize:], uint32(len(packed[1+i])))
			copy(table[i*rowSize+4:], sum(packed[1+i]))
		}
		return err
	})
	if err != nil {
		return "", err
	}
	packed[0] = table
	stored := slices.Concat(packed[:]...)
	name = Timestamp(stamp) + sizeMark + strconv.Itoa(len(stored)) + sectionsMark + hash(table)
	return name, s.Bucket.Put(ctx, s.path(dataFolder, name), stored)
}

// getSections returns the runs in the sections from one up to another, or all of an object that has none.
func (s Series) getSections(ctx context.Context, name string, from, to int) (runs []byte, err error) {
	if !strings.Contains(name, sectionsMark) {
		return s.get(ctx, dataFolder, name)
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	full, whole := s.path(dataFolder, name), to-from == sections
	var stored []byte
	if whole {
		stored, err = s.read(ctx, full)
	} else {
		stored, err = s.readRange(ctx, full, 0, tableSize)
	}
	if err != nil {
		return nil, err
	}
	if len(stored) < tableSize || !strings.HasSuffix(name, "-"+hash(stored[:tableSize])) {
		return nil, damaged(full)
	}
	table, rest := stored[:tableSize], stored[tableSize:]
	var starts [sections + 1]int64
	for i := range sections {
		starts[i+1] = starts[i] + int64(binary.LittleEndian.Uint32(table[i*rowSize:]))
	}
	size := starts[to] - starts[from]
	if !whole && size > 0 {
		if rest, err = s.readRange(ctx, full, tableSize+starts[from], size); err != nil {
			return nil, err
		}
	}
	if int64(len(rest)) != size {
		return nil, damaged(full)
	}
	for i := from; i < to && err == nil; i++ {
		if section := rest[starts[i]-starts[from] : starts[i+1]-starts[from]]; len(section) > 0 {
			if !bytes.HasPrefix(table[i*rowSize+4:], sum(section)) {
				return nil, damaged(full)
			}
			runs, err = s.unpack(runs, section)
		}
	}
	return runs, err
}

// Bands returns into how many ranges of shards the plan's log is best split. Each costs two
// requests for every object, so a log of small objects is read once, for all shards.
func (p *Plan) Bands() int {
	const worthARequest = 256 << 10
	return int(min(max(p.logBytes/int64(max(p.logObjects, 1))/worthARequest, 1), sections, int64(len(p.Images))))
}

// BandOf returns the band that a shard is in.
func (p *Plan) BandOf(shard uint32) int {
	return sectionOf(shard, len(p.Images)) * p.Bands() / sections
}

// ReplayBand is Replay for the shards of one band.
func (p *Plan) ReplayBand(ctx context.Context, band int, read func(size int), take func(shard uint32, data []byte) error) error {
	const mostReaders = 128
	bands := p.Bands()
	first := func(band int) int { return (band*sections + bands - 1) / bands }
	get := func(ctx context.Context, name string) ([]byte, error) {
		return p.Series.getSections(ctx, name, first(band), first(band+1))
	}
	images := slices.DeleteFunc(slices.Clone(p.Images), func(image *Image) bool { return p.BandOf(image.Shard) != band })
	return p.replay(ctx, images, source{get, min(Readers*bands, mostReaders)}, read, take)
}
