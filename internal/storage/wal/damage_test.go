package wal

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func readFiles(t testing.TB, c Config) map[string][]byte {
	names, err := c.FS.List(c.Dir)
	require.NoError(t, err)
	files := map[string][]byte{}
	for _, name := range names {
		file, err := c.FS.Open(c.FS.PathJoin(c.Dir, name))
		require.NoError(t, err)
		files[name], err = io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
	}
	return files
}

func writeFile(t testing.TB, c Config, name string, data []byte) {
	file, err := c.FS.Create(c.FS.PathJoin(c.Dir, name), writeCategory)
	require.NoError(t, err)
	_, err = file.WriteAt(data, 0)
	require.NoError(t, errors.Join(err, file.Close()))
}

// sample is a closed log with a mark, new and recycled segments, and spares.
type sample struct {
	files     map[string][]byte
	names     []string
	records   []written // all that were not dropped
	newest    string    // the file with the last batch
	lastBatch int       // its offset in that file's content
}

// The batches of a sample lie across sectors, and three fill a segment.
const recordsPerBatch, sampleRecord, sampleSegment = 2, 150, 1200

func makeSample(t testing.TB) sample {
	c := Config{FS: vfs.NewMem(), Dir: "log", SegmentSize: sampleSegment}
	l, _ := mustOpen(t, c, 0)
	random := rand.New(rand.NewPCG(5, 6))
	var lastBatch uint64
	for i := range 17 {
		lastBatch = l.End()
		for range recordsPerBatch {
			appendRandom(l, random, sampleRecord)
		}
		mustSync(t, l)
		if i == 10 {
			require.NoError(t, l.DropBefore(l.End()))
		}
	}
	newest := l.syncing.writer.segment
	require.NoError(t, l.Close())

	s := sample{files: readFiles(t, c), lastBatch: int(newest.offset(lastBatch))}
	s.names = slices.Sorted(maps.Keys(s.files))
	s.newest = c.FS.PathBase(l.dir.name(newest.number, segmentSuffix))
	_, s.records = mustOpen(t, c, 0)
	require.Greater(t, s.lastBatch, segmentHeaderSize)
	require.NotEqual(t, s.newest, s.names[len(s.names)-1])
	return s
}

// with returns a disk on which one file has other content, or is missing if
// that is nil.
func (s sample) with(t testing.TB, changed string, data []byte) Config {
	c := Config{FS: vfs.NewMem(), Dir: "log", SegmentSize: sampleSegment}
	require.NoError(t, c.FS.MkdirAll(c.Dir, 0o755))
	for name, original := range s.files {
		if name != changed {
			writeFile(t, c, name, original)
		} else if data != nil {
			writeFile(t, c, name, data)
		}
	}
	return c
}

// open requires ErrDamaged with the files untouched, or else a prefix of the records
// with an End that shows any loss. If the log is in doubt, it goes on, and that counts as damage.
func (s sample) open(t testing.TB, c Config) (lost int, damage bool) {
	before := readFiles(t, c)
	c.Doubt = func(reason error) error {
		require.ErrorIs(t, reason, ErrDamaged)
		require.Equal(t, before, readFiles(t, c), "the doubt must be saved before its evidence goes")
		damage = true
		return nil
	}
	l, replayed, err := reopen(c, 0)
	if err != nil {
		require.ErrorIs(t, err, ErrDamaged)
		require.Equal(t, before, readFiles(t, c))
		return 0, true
	}
	require.NotEmpty(t, replayed)
	require.LessOrEqual(t, len(replayed), len(s.records))
	require.Equal(t, s.records[:len(replayed)], replayed)
	require.Equal(t, replayed[len(replayed)-1].end(), l.End())

	// Once it has been written to, the log is sound again.
	added := written{l.Append([]byte("more")), "more"}
	mustSync(t, l)
	require.NoError(t, l.Close())
	c.Doubt = nil
	l, again, err := reopen(c, 0)
	require.NoError(t, err)
	require.NoError(t, l.Close())
	require.Equal(t, append(slices.Clone(replayed), added), again)
	return len(s.records) - len(replayed), damage
}

// live returns how much of a file's content is its header and batches.
func (s sample) live(name string) int {
	const batchSize = batchHeaderSize + recordsPerBatch*(recordHeaderSize+sampleRecord)
	switch {
	case name < s.newest:
		return segmentHeaderSize + 3*batchSize
	case name == s.newest:
		return s.lastBatch + batchSize
	}
	return segmentHeaderSize
}

func TestFlippedBitAnywhere(t *testing.T) {
	s := makeSample(t)
	for _, name := range s.names {
		for offset := range s.files[name] {
			data := slices.Clone(s.files[name])
			data[offset] ^= 1 << (offset % 8)
			lost, damage := s.open(t, s.with(t, name, data))

			switch live := int64(s.live(name)); {
			case offset%SectorSize < SectorContent && contentIn(int64(offset)) < live:
				require.True(t, damage, "%s at %d", name, offset)
			case int64(offset) < fileSizeFor(live+batchHeaderSize):
				require.Zero(t, lost, "%s at %d", name, offset)
			default:
				require.False(t, damage || lost > 0, "stale sectors don't matter: %s at %d", name, offset)
			}
		}
	}
}

func TestTruncationAnywhere(t *testing.T) {
	s := makeSample(t)
	last := s.records[len(s.records)-1]
	for _, name := range s.names {
		for size := range s.files[name] {
			cut := func() Config { return s.with(t, name, s.files[name][:size]) }
			lost, damage := s.open(t, cut())
			if contentIn(int64(size)) < int64(s.live(name)) {
				require.True(t, damage, "%s at %d", name, size)
				_, _, err := reopen(cut(), last.end())
				require.ErrorIs(t, err, ErrDamaged, "also when there is nothing to replay")
			} else {
				require.Zero(t, lost, "%s at %d", name, size)
			}
		}
	}
}

func TestMissingFile(t *testing.T) {
	s := makeSample(t)
	for i, name := range s.names {
		lost, damage := s.open(t, s.with(t, name, nil))
		require.Zero(t, lost)
		require.Equal(t, i < len(s.names)-1 || s.names[i-1] == s.newest, damage, name)
	}
}

func TestMissingLastFiles(t *testing.T) {
	s := makeSample(t)
	c := s.with(t, "", nil)
	for _, name := range s.names[slices.Index(s.names, s.newest):] {
		require.NoError(t, c.FS.Remove(c.FS.PathJoin(c.Dir, name)))
	}
	lost, damage := s.open(t, c)
	require.Positive(t, lost)
	require.True(t, damage)
}

// A batch may be larger than a segment, and than the file that it is given.
func TestTruncationOfAGrownFile(t *testing.T) {
	c := Config{FS: vfs.NewMem(), Dir: "log", SegmentSize: sampleSegment}
	l, _ := mustOpen(t, c, 0)
	l.Append(make([]byte, 10*SectorContent-segmentHeaderSize-batchHeaderSize-recordHeaderSize))
	mustSync(t, l)
	require.NoError(t, l.Close())
	const name = "0000000000000001.log"
	whole := readFiles(t, c)[name]
	for size := 0; size < len(whole); size += SectorSize {
		writeFile(t, c, name, whole[:size])
		_, _, err := reopen(c, 0)
		require.ErrorIs(t, err, ErrDamaged, "at %d", size)
	}
}

func TestFromMustLieBetweenRecords(t *testing.T) {
	s := makeSample(t)
	rest := map[uint64][]written{s.records[0].position - recordHeaderSize - batchHeaderSize: s.records}
	for i, record := range s.records {
		rest[record.end()] = s.records[i+1:]
	}
	c := s.with(t, "", nil)
	for from := uint64(1); from < s.records[len(s.records)-1].end()+100; from++ {
		l, replayed, err := reopen(c, from)
		if want, ok := rest[from]; ok {
			require.NoError(t, err)
			require.Equal(t, want, replayed)
			require.NoError(t, l.Close())
		} else {
			require.ErrorIs(t, err, ErrDamaged, "from %d", from)
		}
	}
	_, _, err := reopen(Config{FS: vfs.NewMem(), Dir: "log"}, 1)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestLaterFormatIsNotDamage(t *testing.T) {
	s := makeSample(t)
	data := slices.Clone(s.files[s.newest])
	order.PutUint32(data[4:], formatVersion+1)
	seal(data[:segmentHeaderSize])
	_, _, err := reopen(s.with(t, s.newest, data), 0)
	require.ErrorContains(t, err, fmt.Sprint("format version ", formatVersion+1))
	require.NotErrorIs(t, err, ErrDamaged)
}

// The batch that proves the damage may lie across two of the search's chunks.
func TestDamageFarBeforeTheLastBatch(t *testing.T) {
	for _, slack := range []int{0, 30, 50, 80, 100} {
		c := Config{FS: vfs.NewMem(), Dir: "log"}
		l, _ := mustOpen(t, c, 0)
		for _, size := range []int{searchChunk - slack, 1} {
			l.Append(make([]byte, size))
			mustSync(t, l)
		}
		require.NoError(t, l.Close())
		for name, data := range readFiles(t, c) {
			clear(data[segmentHeaderSize:blockSize])
			writeFile(t, c, name, data)
		}
		_, _, err := reopen(c, 0)
		require.ErrorIs(t, err, ErrDamaged)
	}
}

// FuzzRecovery overwrites a part of one file, with given bytes and with a copy
// of another part, and cuts the file short.
func FuzzRecovery(f *testing.F) {
	s := makeSample(f)
	f.Add(uint8(2), uint16(40), []byte("junk"), uint8(0), uint16(0), uint16(0), uint16(0))
	f.Add(uint8(4), uint16(110), []byte{}, uint8(1), uint16(32), uint16(78), uint16(9))
	f.Fuzz(func(t *testing.T, target uint8, at uint16, junk []byte, source uint8, from, length, cut uint16) {
		name := s.names[int(target)%len(s.names)]
		other := s.files[s.names[int(source)%len(s.names)]]
		other = other[int(from)%(len(other)+1):]
		data := append([]byte{}, s.files[name]...)
		copy(data[int(at)%(len(data)+1):], slices.Concat(junk, other[:min(int(length), len(other))]))
		lost, _ := s.open(t, s.with(t, name, data[:len(data)-int(cut)%(len(data)+1)]))
		if name != s.newest {
			require.Zero(t, lost)
		}
	})
}

// FuzzBatchBody gets past the checksums, as only a bug in a writer could.
func FuzzBatchBody(f *testing.F) {
	f.Add([]byte("\x02\x00\x00\x00\x00\x00\x00\x00ok"))
	f.Add([]byte("\xff\xff\xff\xff\xff\xff\xff\xffshort"))
	f.Fuzz(func(t *testing.T, body []byte) {
		c := Config{FS: vfs.NewMem(), Dir: "log"}
		require.NoError(t, c.FS.MkdirAll(c.Dir, 0o755))
		batch := append(make([]byte, batchHeaderSize), body...)
		finishBatch(batch, 9, 0)
		sectors := make([]byte, fileSizeFor(int64(segmentHeaderSize+len(batch))))
		fillSectors(sectors, 0, encodeSegmentHeader(1, 9), batch)
		writeFile(t, c, "0000000000000001.log", sectors)
		c.Doubt = func(error) error { return nil }
		l, replayed, err := reopen(c, 0)
		if err != nil {
			require.ErrorIs(t, err, ErrDamaged)
			return
		}
		defer l.Close()
		for _, record := range replayed {
			require.Equal(t, string(batch[record.position:record.end()]), record.data)
		}
	})
}

func TestAMarkOfAnEarlierVersionStillCounts(t *testing.T) {
	s := makeSample(t)
	mark := marksIn(s.names)[0]
	c := s.with(t, mark.file, nil)
	writeFile(t, c, mark.file[:16]+firstSuffix, nil)
	lost, damage := s.open(t, c)
	require.False(t, damage)
	require.Zero(t, lost)
}
