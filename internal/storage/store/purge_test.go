package store

import (
	"crypto/rand"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// withASecret fills a store so far that it would wait for most of a minute before a purge. One write has a secret in all its parts.
func withASecret(t *testing.T, s *Store) (secret string) {
	secret = rand.Text()
	s.Apply(0, entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &entry.Write{
		Client: []byte("other"), Seq: 1, Completion: entry.Completion{Answer: []byte(secret)},
		Key: []byte(secret), Head: []byte(secret), Events: []entry.Event{{Field: []byte("field"), Position: 1, Text: []byte(secret)}},
	}))
	for n := range uint64(500) {
		s.Apply(1, numbered(n+1, string(make([]byte, 40*defaultTempo.earlyPurge(false)/1000))))
	}
	require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
	s.Apply(0, entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &entry.Write{Key: []byte(secret)}))
	require.NoError(t, s.BeginCheckpoint(state.Checkpoint{Summaries: []state.Summary{{KeptFrom: 2}}})())
	return secret
}

func TestNoRestartPutsAPurgeOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, restarts = 20 * time.Second, 5
		disk, secret := newMemDisk(), ""
		config := testConfig(disk)
		config.sizes = nil
		for run := range restarts {
			s, _ := mustOpen(t, config)
			if s.PurgeWithin(limit, limit); run == 0 {
				secret = withASecret(t, s)
			}
			time.Sleep(limit / restarts)
			require.Zero(t, s.LateToPurge())
			require.NoError(t, s.Close())
			require.True(t, run > 0 || onDisk(t, disk, secret), "each erasure gets a rewrite of its own")
		}
		require.False(t, onDisk(t, disk, secret))
	})
}

func TestAPurgeThatIsLateSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 20 * time.Second
		var free atomic.Uint64
		config := testConfig(readOldSample(t).disk(t))
		config.Usage = func() (vfs.DiskUsage, error) { return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: free.Load()}, nil }
		config.sizes = nil
		s, _ := mustOpen(t, config)
		defer s.Close()
		s.PurgeWithin(limit, limit)
		for _, key := range testKeys {
			s.Apply(0, entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &entry.Write{Key: []byte(key)}))
		}
		require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
		time.Sleep(2 * limit)
		require.Positive(t, s.LateToPurge())
		free.Store(1 << 30)
		time.Sleep(2 * minPutOff)
		require.Zero(t, s.LateToPurge())
	})
}

func TestTheScrubGoesOnFromWhereItWas(t *testing.T) {
	t.Parallel()
	disk, _ := filledDisk(t, newWriter(1), 10)
	var read []string
	stopAt := 3
	config := stepwise(testConfig(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && !slices.Contains(read, op.Path) {
			if len(read) == stopAt {
				return errorfs.ErrInjected
			}
			read = append(read, op.Path)
		}
		return nil
	}))))
	s, _ := mustOpen(t, config)
	require.ErrorIs(t, s.Scrub(), errorfs.ErrInjected)
	require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
	require.NoError(t, s.Close())

	first := read[0]
	read, stopAt = nil, -1
	s, _ = mustOpen(t, config)
	defer s.Close()
	require.NoError(t, s.Scrub())
	require.GreaterOrEqual(t, slices.Index(read, first), len(read)-3)
}

func TestADiskThatIsFillingGetsItsRoomBackSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, soon = 100 << 30, 5 * time.Second
		var used atomic.Uint64
		disk := newMemDisk()
		config := testConfig(disk)
		config.Usage = func() (vfs.DiskUsage, error) {
			return vfs.DiskUsage{TotalBytes: size, UsedBytes: used.Load(), AvailBytes: size - used.Load()}, nil
		}
		config.sizes = nil
		s, _ := mustOpen(t, config)
		defer s.Close()
		used.Store(size * 85 / 100)
		secret := withASecret(t, s)
		time.Sleep(soon)
		require.True(t, onDisk(t, disk, secret))
		used.Store(size * 91 / 100)
		time.Sleep(soon)
		require.False(t, onDisk(t, disk, secret))
	})
}

// A follow-up waits in one, with the key and the events of its target.
func TestThePastOfAPrivateRecordLeavesTheDisk(t *testing.T) {
	disk, secret := newMemDisk(), rand.Text()
	s, _ := mustOpen(t, stepwise(testConfig(disk)))
	defer s.Close()
	key := []byte{entry.PrivateMark, 'q'}
	for _, head := range []string{secret, "blank"} {
		s.Apply(0, entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &entry.Write{Key: key, Head: []byte(head)}))
		require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
		require.True(t, onDisk(t, disk, secret))
	}
	s.simulation.FanIn = 2 // That leaves the purge no grace.
	tidyFully(t, s)
	require.False(t, onDisk(t, disk, secret))
	head, err := s.Head(0, string(key))
	require.NoError(t, err)
	require.Equal(t, "blank", string(head))
}
