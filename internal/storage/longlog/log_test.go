package longlog

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/durable"
)

// Entries that are applied again after a crash differ from the lost ones, so nothing stale may be left.
func TestNoEntryIsLostOrStaleThroughCrashesCopiesAndNewGenerations(t *testing.T) {
	for seed := range uint64(20) {
		dice := rand.New(rand.NewPCG(seed, 1))
		shards := []int{1, 3, 40, 400}[seed%4]
		nodes := [2]*rig{newRig(t, shards), newRig(t, shards)}
		nodes[0].compacts = seed >= 12 // Its volumes are then of both codings.
		for step := range uint64(200) {
			i := dice.IntN(2)
			r, shard := nodes[i], uint32(dice.IntN(min(shards, 20)))
			work := func() {
				for range dice.IntN(1 + dice.IntN(2*shards+5)) {
					size := dice.IntN(100)
					if dice.IntN(20*shards) == 0 {
						size = dice.IntN(2 * blockSize)
					}
					r.apply(uint32(dice.IntN(1+dice.IntN(shards))), step, size)
				}
				r.Empty(r.missing(shard, 2+dice.Uint64N(r.replica(shard).Applied.Index), 1+dice.IntN(1000)), "seed %d", seed)
			}
			if work(); dice.IntN(4) == 0 {
				r.fuse = dice.IntN(16)
			}
			var err error
			switch dice.IntN(10) {
			case 0, 1:
				// The two nodes' entries differ, so the copy must not be taken for this replica's future.
				if nodes[1-i].stored[shard].Generation != r.stored[shard].Generation {
					err = r.copyFrom(nodes[1-i], shard)
				} else {
					err = r.copyFrom(r, shard)
				}
			case 2:
				err = r.replace(Replacement{Replica: Replica{shard, step + 1, Mark{Index: 1}}}, nil)
			default:
				err = r.checkpoint(work)
			}
			if err != nil {
				r.ErrorIs(err, errPower)
				r.restart(dice.IntN(2) == 0)
			}
		}
		for _, r := range nodes {
			for shard := range uint32(shards) {
				r.Empty(r.missing(shard, 2, math.MaxInt), "seed %d", seed)
			}
			r.Zero(r.Stats().Damaged)
		}
	}
}

func TestACursorIsToldWhyItGetsNothing(t *testing.T) {
	r := newRig(t, 3)
	r.fill(3, 0)
	r.NoError(r.replace(Replacement{Replica: Replica{1, 7, Mark{Index: 1}}}, nil))
	r.restart(false)
	r.NoError(r.Replace([]Replacement{{Replica: Replica{Shard: 2}}}, func() error { return nil }))
	for at, want := range map[Cursor]Run{
		{Next: 0}:                          {Status: Gone, Last: 4, First: 2},
		{Next: 9}:                          {Last: 4},
		{Next: 5}:                          {Last: 4, Before: r.applied[0][2].mark()},
		{Next: 5, Follows: 1}:              {Status: Rewound, Last: 4, Before: r.applied[0][2].mark()},
		{Next: 3, Follows: 1}:              {Status: Rewound, Last: 4, Before: r.applied[0][0].mark()},
		{Shard: 1, Next: 2}:                {Status: Rewound, Generation: 7, Last: 1},
		{Shard: 1, Generation: 8, Next: 2}: {Status: Elsewhere},
		{Shard: 2, Next: 2}:                {Status: Elsewhere},
	} {
		r.Equal(want, r.Read([]Cursor{at}, 1000)[0], "%+v", at)
	}
}

func TestEntriesGoByAgeAndACopyMakesThemNoYounger(t *testing.T) {
	r, other := newRig(t, 1), newRig(t, 1)
	for range 10 {
		r.fill(1, 0)
		r.Advance(4*time.Hour, keep)
	}
	other.NoError(other.copyFrom(r, 0))
	for _, r := range []*rig{r, other} {
		r.Advance(7*time.Hour, keep)
		for gone := range 11 {
			r.NoError(r.Trim())
			r.restart(false)
			r.Len(r.missing(0, 2, 100), gone)
			r.Advance(4*time.Hour, keep)
		}
		files, _ := r.sizes()
		r.Len(files, 1, "only the manifest is left")
		r.Zero(r.Stats().Bytes)
	}
}

func TestTheLogKeepsToItsSize(t *testing.T) {
	r, large := newRig(t, 2), newRig(t, 2)
	r.maxBytes = 100_000
	r.restart(false)
	r.fill(100, 1000)
	large.fill(300, 1000)
	r.NoError(r.copyFrom(large, 1))
	files, sum := r.sizes()
	r.InDelta(95_000, sum-files["/log/manifest"], 5000)
	r.EqualValues(sum-files["/log/manifest"], r.Stats().Bytes)
	// A third of the room is taken by what the replaced replica left in the shared volumes.
	for shard := range uint32(2) {
		gone := r.missing(shard, 2, 100)
		r.InDelta(30, len(r.applied[shard])-len(gone), 5, "the oldest go first, whichever series has them")
		r.EqualValues(len(gone)+1, gone[len(gone)-1])
	}
}

func TestTheLogGivesWayOnADiskThatFills(t *testing.T) {
	r, large, others := newRig(t, 1), newRig(t, 1), int64(0)
	r.usage = func() (vfs.DiskUsage, error) {
		_, sum := r.sizes()
		return vfs.DiskUsage{TotalBytes: 2 * minReserve, AvailBytes: uint64(minReserve + 200_000 - others - sum)}, nil
	}
	r.restart(false)
	large.fill(500, 1000)
	r.NoError(r.copyFrom(large, 0))
	r.InDelta(180_000, r.Stats().Bytes, 20_000)
	others = 150_000
	r.fill(1, 1000)
	r.Less(r.Stats().Bytes, uint64(50_000))
	others = 250_000
	r.fill(1, 1000)
	r.Zero(r.Stats().Bytes)
	others = 0
	r.fill(5, 1000)
	r.Len(r.missing(0, 2, 100), 502)
}

func TestEntriesThatRepeatThemselvesTakeLessRoom(t *testing.T) {
	r := newRig(t, 2)
	r.fill(3, 100_000)
	r.restart(false)
	r.InDelta(300_000, r.Stats().Bytes, 10_000)
	r.Empty(r.missing(0, 2, 100))
	r.Empty(r.missing(1, 2, 100))
}

func TestALogThatIsNotOpenGivesWayToo(t *testing.T) {
	r := newRig(t, 1)
	r.fill(10, 10_000)
	r.NoError(r.files.Remove("/log/0-1.vol"))
	r.config.Usage = func() (vfs.DiskUsage, error) {
		return vfs.DiskUsage{TotalBytes: 2 * minReserve, AvailBytes: minReserve - 25_000}, nil
	}
	r.NoError(GiveWay(r.config))
	r.restart(false)
	r.Equal([]uint64{2, 3, 4, 5}, r.missing(0, 2, 100))
	files, sum := r.sizes()
	r.EqualValues(sum-files["/log/manifest"], r.Stats().Bytes)
}

func TestALogWhoseFilesWereDeletedTakesCopies(t *testing.T) {
	r, other := newRig(t, 1), newRig(t, 1)
	other.fill(3, 0)
	r.NoError(r.files.RemoveAll("/log/copies"))
	r.NoError(r.copyFrom(other, 0))
	r.restart(false)
	r.Empty(r.missing(0, 2, 100))
}

func TestOneReaderOfALostVolumeShowsTheGapsOfAllShards(t *testing.T) {
	r := newRig(t, 3)
	r.fill(6, 0)
	r.NoError(errors.Join(r.files.Remove("/log/0-3.vol"), r.files.Remove("/log/0-4.vol")))
	r.Equal([]uint64{4, 5}, r.missing(1, 2, 100))
	r.ElementsMatch([]Stretch{{0, 0, 4, 5}, {1, 0, 4, 5}, {2, 0, 4, 5}}, r.TakeGaps())
	r.Positive(r.Stats().Damaged)
	r.Empty(r.TakeGaps())
}

func TestDamageCostsAtMostAVolumeAndIsNeverSilent(t *testing.T) {
	r := newRig(t, 2)
	r.fill(9, 0)
	files, _ := r.sizes()
	for path, size := range files {
		for offset := int64(0); offset < size; offset += 1 + size/40 {
			r.flip(path, offset)
			r.restart(false)
			first, second := r.missing(0, 2, 1), r.missing(1, 2, math.MaxInt)
			r.LessOrEqual(max(len(first), len(second)), 1)
			r.Equal(path != "/log/manifest", len(first)+len(second) > 0, "%s at %d", path, offset)
			r.Equal(path != "/log/manifest", r.Stats().Damaged > 0)
			r.flip(path, offset)
		}
	}
}

func TestGapsAreFilledFromAnotherReplicaAndAgeAsBefore(t *testing.T) {
	r, sound, copied := newRig(t, 1), newRig(t, 1), newRig(t, 1)
	r.fill(10, 0)
	sound.fill(10, 0)
	r.flip("/log/0-3.vol", 0)
	for _, number := range []int{1, 6, 7, 8, 10} {
		r.NoError(r.files.Remove(fmt.Sprintf("/log/0-%d.vol", number)))
	}
	r.NoError(durable.SyncOn(r.files, "/log"))
	r.restart(false)
	r.NoError(copied.copyFrom(r, 0))
	mend := func(r, from *rig, gap Stretch) bool {
		var piece bytes.Buffer
		r.NoError(from.Export(&piece, gap, 1))
		mended, err := r.Mend(gap, &piece)
		r.NoError(err)
		return mended
	}
	for _, r := range []*rig{r, copied} {
		for gaps := r.TakeGaps(); len(gaps) > 0; gaps = r.TakeGaps() {
			for _, gap := range gaps {
				r.False(mend(r, r, gap))
				r.True(mend(r, sound, gap))
			}
		}
		r.restart(false)
		r.Equal([]uint64{2}, r.missing(0, 2, 1), "the oldest can't be told from one that has aged out")
		r.Empty(r.TakeGaps())
		r.Advance(keep, keep)
		r.NoError(r.Trim())
		files, _ := r.sizes()
		r.Len(files, 1)
	}
}

func TestALogWithoutItsManifestStartsAfresh(t *testing.T) {
	r := newRig(t, 1)
	r.fill(3, 0)
	r.flip("/log/manifest", 0)
	r.flip("/log/manifest", manifestPage)
	r.restart(false)
	r.fill(1, 0)
	r.Equal([]uint64{2, 3, 4}, r.missing(0, 2, 100))
	files, _ := r.sizes()
	r.Len(files, 2)
}

func TestACopyThatIsCutOrGarbledIsRefused(t *testing.T) {
	r, other := newRig(t, 1), newRig(t, 1)
	r.fill(3, 0)
	whole := r.export(0).Bytes()
	for i := range whole {
		garbled := bytes.Clone(whole)
		garbled[i] ^= 0x10
		for _, stream := range [][]byte{whole[:i], garbled} {
			_, err := other.Stage(bytes.NewReader(stream), r.replica(0).Whole())
			r.Error(err)
		}
	}
	files, _ := other.sizes()
	r.Empty(files)
}

func TestAStartReadsNoMoreOfALongerLogAndASearchLittle(t *testing.T) {
	r := newRig(t, 2)
	reads := func(do func()) int {
		before := r.reads
		do()
		return r.reads - before
	}
	r.fill(2, 0)
	short := reads(func() { r.restart(false) })
	for range 1000 {
		r.apply(0, 1, 0)
		r.NoError(r.checkpoint(func() {}))
	}
	r.fill(1, 0)
	r.Equal(short, reads(func() { r.restart(false) }))
	for _, at := range []Cursor{{Next: 789}, {Shard: 1, Next: 4}} {
		r.Less(reads(func() { r.Len(r.Read([]Cursor{at}, 1)[0].Entries, 1) }), 5*11)
	}
}

func TestReadersRunBesideAppendsAndCheckpoints(t *testing.T) {
	const last = 20_000
	l, err := Open(Config{FS: vfs.NewMem(), Dir: "/log", MaxBytes: math.MaxUint64}, 1, []Replica{{Applied: Mark{Index: 1}}})
	require.NoError(t, err)
	var readers, job sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for at := (Cursor{Next: 2}); at.Next <= last && !t.Failed(); {
				run := l.Read([]Cursor{at}, 100)[0]
				if run.Status != Found {
					t.Errorf("%+v gives %+v", at, run)
				}
				for _, e := range run.Entries {
					if string(e.Writes()) != fmt.Sprint(at.Next) {
						t.Errorf("entry %d is %q", at.Next, e.Writes())
					}
					at.Next, at.Follows = at.Next+1, e.Checksum()
				}
			}
		})
	}
	for index := 2; index <= last; index++ {
		if l.Append(0, 1, pb.EntryNormal, fmt.Append(nil, index)); index%100 == 0 {
			job.Wait()
			require.NoError(t, err)
			finish := l.BeginCheckpoint()
			job.Go(func() { err = finish(func(float64) {}) })
		}
	}
	job.Wait()
	readers.Wait()
}

func TestAReaderOfTheOldestStartsAheadOfTheTrimming(t *testing.T) {
	for _, limit := range []struct {
		keep  time.Duration
		bytes uint64
	}{{20 * time.Minute, 1 << 30}, {keep, 130_000}} {
		r := newRig(t, 1)
		r.maxBytes = limit.bytes
		r.restart(false)
		run := func(span time.Duration) {
			for range span / (10 * time.Second) {
				r.Advance(10*time.Second, limit.keep)
				r.apply(0, 1, 1000)
				r.NoError(r.checkpoint(func() {}))
			}
		}
		oldest := func(lasting bool) uint64 { return r.Read([]Cursor{{Next: 1, Lasting: lasting}}, 1)[0].First }
		run(10 * time.Minute)
		r.EqualValues(2, oldest(true), "a young log is read whole")
		run(30 * time.Minute)
		start := oldest(true)
		found := r.Read([]Cursor{{Next: 1, Lasting: true}}, 1)[0]
		r.InDelta(10*(found.Last-start), found.Lasts.Seconds(), 10, "the age of that start")
		run(40 * time.Second)
		r.Empty(r.missing(0, start, 100))
		run(40 * time.Second)
		r.Greater(oldest(false), start, "no more than a minute was left out")
	}
}

func TestACopyReachesAsFarBackAsItsOriginal(t *testing.T) {
	r, other := newRig(t, 1), newRig(t, 1)
	r.fill(90, 0)
	other.NoError(other.copyFrom(r, 0))
	other.restart(false)
	r.Equal(89*time.Minute, r.Stats().Age)
	r.Equal(89*time.Minute, other.Stats().Age)
}

func TestACopyThatArrivesDuringAPauseIsKeptItsFullTime(t *testing.T) {
	const pause = 3 * time.Second
	r, other := newRig(t, 1), newRig(t, 1)
	r.fill(1, 0)
	other.config.Mono = func() time.Duration { return pause }
	other.NoError(other.copyFrom(r, 0))
	keptAfter := func(passed time.Duration) bool {
		other.Advance(passed, keep)
		other.NoError(other.Trim())
		return other.Stats().Bytes > 0
	}
	other.True(keptAfter(pause))
	other.True(keptAfter(keep - r.Stats().Age - time.Second))
	other.False(keptAfter(time.Second))
}
