package store

import (
	"crypto/rand"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// These tests run the real tidier on a fake clock, at a tempo that makes a few megabytes take minutes.

var bothFormats = map[string]cluster.Formats{"format 8": {}, "format 9": format9}

func slowConfig(disk vfs.FS, speed int) Config {
	config := testConfig(disk)
	config.sizes = &sizes{pack: 1 << 10, widePack: 2 << 10, segment: 32 << 10, minSegment: 1 << 10, stagePiece: 8 << 10,
		frame: 4 << 10, glance: 1 << 10, decoded: 100, spread: 8, fanIn: 8, runFanIn: 8}
	config.tempo = tempo{speed: speed, leastMargin: time.Second}
	return config
}

// scanOf returns a write that makes a new parcel, with a text that does not compress.
func scanOf(n int) (shard uint32, data []byte, text string) {
	text = rand.Text() + rand.Text() + rand.Text() + rand.Text()
	return uint32(n % testShards), entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &entry.Write{
		Client: []byte("client"), Seq: uint64(n + 1), Completion: entry.Completion{Answer: []byte(rand.Text())},
		Key: scatteredKey(n), Head: []byte("head"), Events: []entry.Event{{Field: []byte("field"), Position: 1, Text: []byte(text)}},
	}), text
}

func scatteredKey(n int) []byte { return fmt.Appendf(nil, "parcel/%010d", uint32(n)*0x9e3779b1) }

// mergeMeter counts the bytes that chores write.
type mergeMeter struct {
	vfs.FS
	written atomic.Int64
	// perByte is how long the disk takes for them.
	perByte time.Duration
}

type mergedFile struct {
	vfs.File
	meter *mergeMeter
}

func (m *mergeMeter) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := m.FS.Create(name, category)
	if err != nil || category == vfs.WriteCategoryUnspecified {
		return file, err
	}
	return mergedFile{file, m}, nil
}

func (f mergedFile) Write(p []byte) (int, error) {
	f.meter.written.Add(int64(len(p)))
	time.Sleep(f.meter.perByte * time.Duration(len(p)))
	return f.File.Write(p)
}

// A table is written in pieces of 256 KB, so the checkpoints here must be larger than that.
func TestMergesWriteEvenlyAndKeepUp(t *testing.T) {
	for name, formats := range bothFormats {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const checkpoints, steps, each = 40, 20, 200
				disk := &mergeMeter{FS: vfs.NewMem()}
				config := slowConfig(disk, 1<<20)
				config.sizes.segment, config.sizes.glance = 1<<20, 16<<10
				if formats == format9 {
					config.sizes.fanIn = 3 // Its square is then about the same number of segments.
				}
				s, _ := mustOpen(t, config)
				defer s.Close()
				var merged []int64
				for n, deepest := 0, 0; len(merged) < checkpoints; {
					for range steps {
						for range each {
							shard, data, _ := scanOf(n)
							s.Apply(shard, data)
							n++
						}
						time.Sleep(5 * time.Millisecond)
					}
					require.NoError(t, s.BeginCheckpoint(state.Checkpoint{Formats: formats})())
					merged = append(merged, disk.written.Swap(0))
					v := s.current()
					deepest = max(len(v.records), len(v.files.runs()), len(v.ofSlot(1)))
					require.Less(t, deepest, 3*config.sizes.spread, "the merges fall behind")
				}
				var sum int64
				for _, written := range merged[checkpoints/2:] {
					sum += written
				}
				require.Less(t, slices.Max(merged), 5*sum/checkpoints, "the peak is over 2.5 times the mean: %v", merged)
			})
		})
	}
}

func TestAPurgeWaitsAsLongAsItSafelyCan(t *testing.T) {
	const limit, parcels, erasedOneIn = 200 * time.Second, 4000, 10
	type life struct {
		// The node runs in spells, and is down for the outage before the first of them.
		outage, spell time.Duration
		// rewrite is how long the whole store takes at the usual speed, and waits how long the purge must not begin.
		rewrite, waits time.Duration
	}
	for name, c := range map[string]life{
		"a small store":            {spell: limit, rewrite: limit / 25, waits: limit * 89 / 100},
		"a large store":            {spell: limit, rewrite: limit / 10, waits: limit * 79 / 100},
		"too large for its speed":  {spell: limit, rewrite: 4 * limit, waits: limit * 49 / 100},
		"restarts":                 {spell: limit / 50, rewrite: limit / 25, waits: limit * 87 / 100},
		"an outage before its end": {outage: limit * 96 / 100, spell: limit / 100, rewrite: limit / 10},
	} {
		for format, formats := range bothFormats {
			t.Run(name+", "+format, func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					disk := newMemDisk()
					s, _ := mustOpen(t, stepwise(slowConfig(disk, 1<<30)))
					var secrets []string
					for n := range parcels {
						shard, data, text := scanOf(n)
						if s.Apply(shard, data); n%erasedOneIn == 0 {
							secrets = append(secrets, text, string(scatteredKey(n)))
						}
						if n%100 == 99 {
							require.NoError(t, s.BeginCheckpoint(state.Checkpoint{Formats: formats})())
							tidyFully(t, s)
						}
					}
					slow := &mergeMeter{FS: disk, perByte: limit / 50 / time.Duration(fileSize(s.view.all()...))}
					config := slowConfig(slow, int(float64(totalWeight(s.view.all()))/c.rewrite.Seconds()))
					require.NoError(t, s.Close())

					s, _ = mustOpen(t, config)
					for n := 0; n < parcels; n += erasedOneIn {
						s.Apply(uint32(n%testShards), entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &entry.Write{Key: scatteredKey(n)}))
					}
					require.NoError(t, s.BeginCheckpoint(state.Checkpoint{Formats: formats})())
					erased := time.Now()
					require.Equal(t, len(secrets), foundOf(secrets, searchable(t, disk, s)))
					require.NoError(t, s.Close())

					for time.Sleep(c.outage); time.Since(erased) < limit; require.NoError(t, s.Close()) {
						s, _ = mustOpen(t, config)
						s.PurgeWithin(limit, limit)
						for began := time.Now(); time.Since(began) < c.spell; time.Sleep(time.Second / 4) {
							// An idle node would go faster.
							s.Apply(0, numbered(1, string(make([]byte, 1000))))
							require.True(t, time.Since(erased) >= c.waits || s.Tidied().Purges == 0, "it began after %v", time.Since(erased))
							require.Zero(t, s.LateToPurge())
						}
					}
					s, _ = mustOpen(t, stepwise(config))
					defer s.Close()
					require.Zero(t, foundOf(secrets, searchable(t, disk, s)))
				})
			})
		}
	}
}

func TestMergesOfRunsWaitUntilAPeakIsOver(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const widest = 40
		config := slowConfig(vfs.NewMem(), 16<<10)
		config.sizes.widestMerge = widest
		s, _ := mustOpen(t, config)
		defer s.Close()
		n := 0
		peak := func(checkpoints int) {
			for range checkpoints {
				for range 100 {
					shard, data, _ := scanOf(n)
					s.Apply(shard, data)
					n++
					time.Sleep(5 * time.Millisecond)
				}
				require.NoError(t, s.BeginCheckpoint(state.Checkpoint{Formats: format9})())
				unmerged := those(s.current().files, func(file *segment) bool { return file.lowest == file.highest })
				require.Less(t, len(unmerged), 2*widest, "too many wait")
			}
		}
		peak(widest - 1)
		require.Zero(t, s.Tidied().Runs)
		require.Greater(t, int(s.Stats().CompactionDebt), totalWeight(s.current().files)/2)
		time.Sleep(2 * peakMemory)
		require.Less(t, len(s.current().files.runs()), widest/2)
		require.Zero(t, s.Stats().CompactionDebt)
		peak(10 * widest)
	})
}

func TestAtAPeakEventFilesAreLeftToDieWholeIfThereIsRoom(t *testing.T) {
	const size = 1 << 20
	files := eventFiles{{census: census{size: size, items: 10}, dead: 3, deadShare: 0.3}}
	for name, c := range map[string]struct {
		survey
		swept bool
	}{
		"no peak":       {survey{spareRoom: size}, true},
		"a peak":        {survey{spareRoom: size, atPeak: true}, false},
		"a narrow disk": {survey{spareRoom: size / 4, atPeak: true}, true},
	} {
		c.view, c.sweepable = &view{files: files}, files
		require.Equal(t, c.swept, files[0].deadShare >= c.worthSweeping(), name)
	}
}

func TestAtAPeakDeadEventFilesWaitToShareASweep(t *testing.T) {
	const size = 1 << 20
	dead := &segment{census: census{size: size, items: 10}, dead: 10, deadShare: 1}
	live := &segment{census: census{size: 9 * size, items: 90}}
	isSwept := func(atPeak bool, files ...*segment) bool {
		v := survey{view: &view{files: files}, sweepable: files, spareRoom: 100 * size, atPeak: atPeak}
		return dead.deadShare >= v.worthSweeping()
	}
	require.True(t, isSwept(false, dead, live))
	require.False(t, isSwept(true, dead, live))
	require.True(t, isSwept(true, append(slices.Repeat([]*segment{dead}, 9), live)...), "half of all is dead")
}

// Each parcel lives for 12 checkpoints, so more runs have gathered than a merge takes, and the oldest have garbage.
func TestEventsThatSoonDieAreNotMerged(t *testing.T) {
	t.Run("at a peak", func(t *testing.T) { playShortLives(t, 16<<10, 0) })
	// Here the store merges until it has seen events die.
	t.Run("at a usual rate", func(t *testing.T) { playShortLives(t, 1<<20, 3) })
}

func playShortLives(t *testing.T, speed, livesToLearn int) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const life, perCheckpoint = 12, 100
		config := slowConfig(vfs.NewMem(), speed)
		config.sizes.runFanIn, config.sizes.widestMerge = life/2, 100
		s, _ := mustOpen(t, config)
		defer s.Close()
		write := func(parcel int, w entry.Write) {
			w.Key = fmt.Append(nil, "parcel/", parcel)
			s.Apply(uint32(parcel%testShards), entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &w))
		}
		var merges uint64
		for parcel := range 10 * life * perCheckpoint {
			if parcel == livesToLearn*life*perCheckpoint {
				merges = s.Tidied().Runs
			}
			write(parcel, entry.Write{Head: []byte("head"), Events: []entry.Event{{Field: []byte("history"), Position: 1, Text: make([]byte, 250)}}})
			if old := parcel - life*perCheckpoint; old >= 0 {
				write(old, entry.Write{})
			}
			if time.Sleep(5 * time.Millisecond); parcel%perCheckpoint == perCheckpoint-1 {
				require.NoError(t, s.BeginCheckpoint(state.Checkpoint{Formats: format9})())
			}
		}
		require.Equal(t, merges, s.Tidied().Runs)
		require.Less(t, len(s.current().files), 3*life)
	})
}

func TestAMergeGivesWayOnlyUntilItHasSavedSomeCredit(t *testing.T) {
	for late, takes := range map[bool]time.Duration{false: rest, true: time.Second / 8} {
		synctest.Test(t, func(t *testing.T) {
			s := &Store{tempo: defaultTempo, late: func() bool { return late }}
			s.active.Store(newTape())
			r := &rewrite{chore: new(chore), store: s, ctx: t.Context(), credit: credit{earnedAt: time.Now()}}
			r.allowance.Store(&allowance{perSecond: slowestSpeed})
			began := time.Now()
			r.rest()
			require.InDelta(t, takes, time.Since(began), float64(rest))
		})
	}
}
