package table

import (
	"bytes"
	"errors"
	"os"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/parcelwise/waybill/internal/base/durable"
)

// lookUpTogether has each job look up none, one or two keys in turn, far from those of any other.
func lookUpTogether(table *Table, keys [][]byte, jobs int) error {
	return table.set.Together(jobs, func(job int, r Reader) error {
		for turn := range job % 3 {
			key := keys[(2*job+turn)*len(keys)/(2*jobs)]
			place, _, _ := table.Locate(key)
			if err := r.Read([]Place{place}, func(_ int, _, pack []byte) error {
				if !bytes.Contains(pack, key) {
					return errors.New("another's pack")
				}
				return nil
			}); err != nil {
				return err
			}
		}
		return nil
	})
}

func TestColdPacksComeInOneWaitAndRepeatedOnesFromTheCache(t *testing.T) {
	defer goleak.VerifyNone(t, goleak.IgnoreCurrent())
	const jobs = 150
	waits, disk := 0, &testDisk{FS: vfs.Default}
	s := NewSet(Config{FS: disk, Dir: t.TempDir(), Memory: 1 << 30, Watch: func(wait func()) { waits++; wait() }})
	defer s.Close()
	keys := parcels(300_000)
	table, err := write(s, 1, Options{}, keys, 100)
	require.NoError(t, errors.Join(err, table.withFile(durable.DropCache)))
	defer table.Close()
	// Where the file is in memory, or the kernel is too old to tell, every pack takes the other way.
	direct := table.inCache(0, 1) == uncached

	for round := range 4 {
		waits = 0
		require.NoError(t, lookUpTogether(table, keys, jobs))
		if reads := disk.reads.Swap(0); direct && round < 2 {
			require.Equal(t, 2, waits, "one for each turn")
			require.Zero(t, reads)
		} else {
			require.Zero(t, waits)
			require.EqualValues(t, jobs, reads)
		}
	}

	clear(s.asked)
	require.NoError(t, errors.Join(os.Truncate(s.Path(1), table.indexAt/2), table.withFile(durable.DropCache)))
	var damage *Damage
	require.ErrorAs(t, lookUpTogether(table, keys, jobs), &damage, "what the buffer had before must not pass for a read")
}

func TestScanLeavesTheKernelsCacheAloneAndNoticesAShortFile(t *testing.T) {
	s := NewSet(Config{Dir: t.TempDir()})
	keys := parcels(100_000)
	table := writeAndReopen(t, s, 1, Options{}, keys, 100)
	defer table.Close()
	scan := func() (scanned [][]byte, _ error) {
		require.NoError(t, table.withFile(durable.DropCache))
		c := table.Cursor(nil, nil)
		defer c.Close()
		for c.Next() {
			scanned = append(scanned, keysOf(c.Pack())...)
		}
		return scanned, c.Err()
	}
	require.NoError(t, table.withFile(durable.DropCache))
	before := table.inCache(0, 1)
	scanned, err := scan()
	require.NoError(t, err)
	require.Equal(t, keys, scanned)
	require.Equal(t, before, table.inCache(0, 1))

	cut, _, _ := table.Locate(keys[70_000])
	require.NoError(t, os.Truncate(s.Path(1), cut.offset+1))
	var damage *Damage
	scanned, err = scan()
	require.ErrorAs(t, err, &damage)
	require.Equal(t, keys[:70_000], scanned)
}

func TestManyCallersReadTogether(t *testing.T) {
	s := NewSet(Config{Dir: t.TempDir(), Memory: 1 << 20})
	defer s.Close()
	s.files.limit = 1
	keys := parcels(20_000)
	var callers sync.WaitGroup
	for number := range uint64(3) {
		table := writeAndReopen(t, s, number, Options{Compress: true}, keys, 50)
		defer table.Close()
		for range 2 {
			callers.Go(func() {
				for _, jobs := range []int{0, 1, 2, 500, 7} {
					assert.NoError(t, errors.Join(table.withFile(durable.DropCache), lookUpTogether(table, keys, jobs)))
				}
			})
		}
	}
	callers.Wait()
}

func TestCrewOfOneBurstIsLaidOff(t *testing.T) {
	s, _ := newSet(0)
	defer s.Close()
	keys := parcels(1000)
	table := writeAndReopen(t, s, 1, Options{}, keys, 10)
	burst := func() error { return s.Together(1, func(int, Reader) error { return lookUpTogether(table, keys, 50) }) }
	require.NoError(t, burst())
	require.NotEmpty(t, s.crews.idle[0].hands)
	for range 3000 {
		require.NoError(t, lookUpTogether(table, keys, 2))
	}
	require.Empty(t, s.crews.idle[0].hands)
	require.NoError(t, burst())
}
