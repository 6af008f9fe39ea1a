package table

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/durable"
)

// testDisk counts reads, and fails those that touch a byte.
type testDisk struct {
	vfs.FS
	reads   atomic.Int64
	badByte int64
	failure error
}

func (d *testDisk) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name)
	return testFile{file, d}, err
}

type testFile struct {
	vfs.File
	disk *testDisk
}

func (f testFile) ReadAt(p []byte, offset int64) (int, error) {
	d := f.disk
	if d.reads.Add(1); d.failure != nil && offset <= d.badByte && d.badByte < offset+int64(len(p)) {
		return 0, d.failure
	}
	return f.File.ReadAt(p, offset)
}

func newSet(memory int64) (*Set, *testDisk) {
	disk := &testDisk{FS: vfs.NewMem()}
	return NewSet(Config{FS: disk, Dir: "/", Memory: memory}), disk
}

// write makes packs of so many keys, with a comma between them.
func write(s *Set, number uint64, options Options, keys [][]byte, perPack int) (*Table, error) {
	w := s.Create(number, options)
	for pack := range slices.Chunk(keys, perPack) {
		w.Add(pack[0], pack[len(pack)-1], bytes.Join(pack, []byte(",")))
		for _, key := range pack {
			w.Note(xxhash.Sum64(key))
		}
	}
	return w.Finish()
}

// writeAndReopen returns a table that has loaded nothing.
func writeAndReopen(t testing.TB, s *Set, number uint64, options Options, keys [][]byte, perPack int) *Table {
	table, err := write(s, number, options, keys, perPack)
	require.NoError(t, errors.Join(err, table.Close()))
	r := codec.NewReader(table.AppendTo(nil))
	info := ReadInfo(&r)
	require.NoError(t, r.Err())
	return s.Open(info)
}

func keysOf(pack []byte) [][]byte { return bytes.Split(bytes.Clone(pack), []byte(",")) }

func has(table *Table, key []byte) (found bool, _ error) {
	place, ok, err := table.Find(xxhash.Sum64(key), key)
	if !ok {
		return false, err
	}
	err = table.set.Read([]Place{place}, func(_ int, _, pack []byte) error {
		_, found = slices.BinarySearchFunc(keysOf(pack), key, bytes.Compare)
		return nil
	})
	return found, err
}

func parcels(count int) (keys [][]byte) {
	for i := range count {
		keys = append(keys, fmt.Appendf(nil, "parcel/1Z%012d", 7*i))
	}
	return keys
}

func contents(t *testing.T, s *Set, number uint64) []byte {
	file, err := s.fs.Open(s.Path(number))
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	return data
}

func overwrite(t *testing.T, s *Set, number uint64, data []byte) {
	file, err := s.fs.Create(s.Path(number), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(bytes.Clone(data))
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestAgreesWithASortedList(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		randomKey := func() []byte {
			key := make([]byte, random.IntN(9))
			for i := range key {
				key[i] = "\x00ab\xff"[random.IntN(4)]
			}
			return key
		}
		keys := make([][]byte, 1+random.IntN(600))
		for i := range keys {
			keys[i] = randomKey()
		}
		slices.SortFunc(keys, bytes.Compare)
		keys = slices.CompactFunc(keys, bytes.Equal)
		s, _ := newSet(1 + random.Int64N(4000))
		table := writeAndReopen(t, s, seed, Options{Compress: seed%2 == 0, Coarse: seed%3 == 0}, keys, 1+random.IntN(5))
		seeker := table.Cursor(nil, nil)
		for range 100 {
			start, end := randomKey(), randomKey()
			at, there := slices.BinarySearchFunc(keys, start, bytes.Compare)
			found, err := has(table, start)
			require.NoError(t, err)
			require.Equal(t, there, found)

			require.Equal(t, at < len(keys), seeker.Seek(start))
			if at < len(keys) {
				require.Contains(t, keysOf(seeker.Pack()), keys[at])
			}

			scanned, c := [][]byte{}, table.Cursor(start, end)
			for c.Next() {
				scanned = append(scanned, keysOf(c.Pack())...)
				require.Equal(t, scanned[len(scanned)-1], c.Last())
			}
			c.Close()
			require.NoError(t, c.Err())
			outside := func(key []byte) bool { return bytes.Compare(key, start) < 0 || bytes.Compare(key, end) >= 0 }
			require.Equal(t, slices.DeleteFunc(slices.Clone(keys), outside), slices.DeleteFunc(scanned, outside))

			places, _, err := table.Span(nil, start, end, len(keys))
			few, more, _ := table.Span(nil, start, end, 2)
			require.Equal(t, places[:min(2, len(places))], few)
			require.Equal(t, len(places) > 2, more)
			spanned := [][]byte{}
			require.NoError(t, errors.Join(err, s.Read(places, func(_ int, _, pack []byte) error {
				spanned = append(spanned, keysOf(pack)...)
				return nil
			})))
			require.Equal(t, slices.DeleteFunc(slices.Clone(keys), outside), slices.DeleteFunc(spanned, outside))
		}
		require.NoError(t, table.Close())
		require.Equal(t, Memory{Limit: s.budget.limit}, s.Memory())
	}
}

func TestKeyCostsOneReadAndAnAbsentOneNone(t *testing.T) {
	const count = 200_000
	keys := parcels(count)
	for _, c := range []struct {
		coarse      bool
		bytesPerKey float64
		inVain      int64
	}{{false, 2.6, count / 20_000}, {true, 1.4, count / 200}} {
		s, disk := newSet(0)
		table := writeAndReopen(t, s, 1, Options{Compress: true, Coarse: c.coarse}, keys, 32)
		require.Zero(t, disk.reads.Load()+s.Memory().Held, "opening is free")
		require.NoError(t, table.Load())
		require.Less(t, float64(s.Memory().Held), c.bytesPerKey*count)
		require.Less(t, table.Size, int64(count*len(keys[0])/2), "the packs shrink")

		disk.reads.Store(0)
		for i := 0; i < count; i += 10 {
			if found, err := has(table, keys[i]); !found {
				t.Fatal("lost", i, err)
			}
		}
		require.EqualValues(t, count/10, disk.reads.Swap(0))
		for _, key := range keys {
			if found, err := has(table, append(slices.Clip(key), 'x')); found || err != nil {
				t.Fatal("made up", string(key), err)
			}
		}
		require.Less(t, disk.reads.Load(), c.inVain)
	}
}

func TestShortMemoryCostsFiltersBeforeIndexes(t *testing.T) {
	keys := parcels(20_000)
	s, disk := newSet(200 << 10)
	s.files.limit = 3
	var tables []*Table
	var readers sync.WaitGroup
	for number := range uint64(10) {
		tables = append(tables, writeAndReopen(t, s, number, Options{}, keys, 32))
	}
	readAll := func() {
		for _, table := range tables {
			found, err := has(table, keys[777])
			assert.True(t, found, err)
			assert.LessOrEqual(t, s.Memory().Held, s.Memory().Limit)
		}
	}
	for range 4 {
		readers.Go(readAll)
	}
	readers.Wait()
	readAll()
	require.Greater(t, s.Memory().Needed, 2*s.Memory().Limit)
	disk.reads.Store(0)
	readAll()
	require.EqualValues(t, len(tables), disk.reads.Load())
	require.Equal(t, s.files.limit, s.files.open.Len())
}

// requireRightOrDamaged returns how many keys a cursor could save.
func requireRightOrDamaged(t *testing.T, table *Table, keys [][]byte) (saved int) {
	var damage *Damage
	covers := func(key []byte) bool {
		return bytes.Compare(damage.From, key) <= 0 && bytes.Compare(key, damage.To) <= 0
	}
	for _, key := range keys {
		if found, err := has(table, key); !found {
			require.ErrorAs(t, err, &damage)
			require.True(t, covers(key))
		}
	}
	left, c := slices.Clone(keys), table.Cursor(nil, nil)
	defer c.Close()
	for more := c.Next(); more || c.Err() != nil; more = c.Next() {
		if more {
			saved += len(keysOf(c.Pack()))
			left = slices.DeleteFunc(left, func(key []byte) bool { return bytes.Contains(c.Pack(), key) })
			continue
		}
		require.ErrorAs(t, c.Err(), &damage)
		left = slices.DeleteFunc(left, covers)
		c.Resume()
	}
	require.Empty(t, left, "each key is read or reported lost")

	var found, err error
	for offset := int64(0); offset < table.Size; found = errors.Join(found, err) {
		offset, err = table.Check(offset, 100)
	}
	require.ErrorAs(t, found, &damage, "a check finds all damage")
	require.NoError(t, table.Close())
	return saved
}

func TestDamageIsNeverTakenForAbsence(t *testing.T) {
	const perPack = 3
	keys := parcels(18)
	s, disk := newSet(0)
	info := writeAndReopen(t, s, 1, Options{Compress: true}, keys, perPack).Info
	good := contents(t, s, 1)
	for at := range good {
		requireOnePackLost := func() {
			if saved := requireRightOrDamaged(t, s.Open(info), keys); int64(at) < info.indexAt {
				require.Equal(t, len(keys)-perPack, saved)
			}
		}
		overwrite(t, s, 1, good[:at])
		requireRightOrDamaged(t, s.Open(info), keys)

		flipped := bytes.Clone(good)
		flipped[at] ^= 1 << (at % 8)
		overwrite(t, s, 1, flipped)
		requireOnePackLost()

		overwrite(t, s, 1, good)
		disk.badByte, disk.failure = int64(at), durable.ErrBadSector
		requireOnePackLost()
		disk.failure = nil
	}
	info.Number = 2
	require.Zero(t, requireRightOrDamaged(t, s.Open(info), keys), "a missing file")
	overwrite(t, s, 2, good)
	require.Zero(t, requireRightOrDamaged(t, s.Open(info), keys), "another table's file")
}

func TestDiskThatIsAwayIsNotDamage(t *testing.T) {
	keys := parcels(1)
	s, disk := newSet(0)
	info := writeAndReopen(t, s, 1, Options{}, keys, 1).Info
	for _, at := range []int64{0, info.indexAt, info.filterAt} {
		table := s.Open(info)
		disk.badByte, disk.failure = at, syscall.EIO
		_, err := has(table, keys[0])
		require.Equal(t, syscall.EIO, err)
		disk.failure = nil
		found, err := has(table, keys[0])
		require.True(t, found, err)
	}
}

func TestFinishedTableIsDurableAndAFailedOneGone(t *testing.T) {
	keys := parcels(30_000)
	for failing := int32(0); ; failing++ {
		disk, fault := vfs.NewCrashableMem(), errorfs.OnIndex(failing)
		s := NewSet(Config{FS: errorfs.Wrap(disk, errorfs.ErrInjected.If(fault)), Dir: "/"})
		table, err := write(s, 1, Options{}, keys, 100)
		if err != nil {
			require.ErrorContains(t, err, "injected")
			names, _ := disk.List("/")
			require.Empty(t, names)
			continue
		}
		require.Greater(t, failing, int32(3))
		require.NoError(t, durable.SyncOn(disk, "/"))
		table = NewSet(Config{FS: disk.CrashClone(vfs.CrashCloneCfg{}), Dir: "/"}).Open(table.Info)
		found, err := has(table, keys[len(keys)-1])
		require.True(t, found, err)
		return
	}
}

func TestPacksOutOfOrderAreRefused(t *testing.T) {
	s, _ := newSet(0)
	_, err := write(s, 1, Options{}, [][]byte{[]byte("a"), []byte("a")}, 1)
	require.ErrorContains(t, err, "can't follow")
}

// A new version of the filter's library could hash in another way, and stored keys would then seem absent.
func TestFileKeepsItsFormat(t *testing.T) {
	s := NewSet(Config{Dir: "testdata"})
	for _, info := range []string{
		"\x01\x86\x1d\"d\x15parcel/1Z000000000000\x15parcel/1Z000000000693\x8c\x18\xe2\x19",
		"\x02\xcc\x12\"d\x15parcel/1Z000000000000\x15parcel/1Z000000000693\x92\x0f\xe8\x10",
	} {
		r := codec.NewReader([]byte(info))
		table := s.Open(ReadInfo(&r))
		for _, key := range parcels(100) {
			found, err := has(table, key)
			require.True(t, found, err)
		}
		require.False(t, table.MayHave(1))
		require.NoError(t, table.Close())
	}
}
