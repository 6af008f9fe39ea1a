package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// fill writes to every shard of a store and a model, and checkpoints both.
func (w *writer) fill(s *Store, model *state.Memory, writes int) error {
	checkpoint := state.Checkpoint{ReplayFrom: w.now, Formats: w.formats}
	for shard := range uint32(testShards) {
		w.write(s, model, shard, writes)
		checkpoint.Summaries = append(checkpoint.Summaries, state.Summary{Shard: shard, Data: fmt.Append(nil, w.now)})
	}
	return errors.Join(model.BeginCheckpoint(checkpoint)(), s.BeginCheckpoint(checkpoint)())
}

// filledDisk returns a closed store of some checkpoints, and its model.
func filledDisk(t *testing.T, w *writer, checkpoints int) (*memDisk, *state.Memory) {
	disk, model := newMemDisk(), state.NewMemory()
	w.formats = formatsOf(t)
	s, _ := mustOpen(t, testConfig(disk))
	for range checkpoints {
		require.NoError(t, w.fill(s, model, 2))
	}
	tidyFully(t, s)
	require.NoError(t, errors.Join(s.Close(), durable.SyncOn(disk, testDir)))
	return disk, model
}

func readFile(t *testing.T, disk vfs.FS, name string) []byte {
	file, err := disk.Open(disk.PathJoin(testDir, name))
	require.NoError(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	return data
}

func flipBit(t *testing.T, disk vfs.FS, name string, bit int) {
	data := readFile(t, disk, name)
	data[bit/8] ^= 1 << (bit % 8)
	writeFile(t, disk, name, data)
}

func writeFile(t *testing.T, disk vfs.FS, name string, data []byte) {
	file, err := disk.Create(disk.PathJoin(testDir, name), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(data)
	require.NoError(t, errors.Join(err, file.Close()))
}

func files(t *testing.T, disk vfs.FS) []string {
	names, err := disk.List(testDir)
	require.NoError(t, err)
	return names
}

// requireRightOrDamaged opens a disk that was tampered with, and reports whether the store noticed.
// After a bad block it opens the store again, and then every shard must be right that is not called lost.
func requireRightOrDamaged(t *testing.T, w *writer, disk vfs.FS, model *state.Memory, what string) bool {
	open := func(mayLose bool) error {
		s, checkpoint, err := Open(testConfig(disk))
		if err != nil {
			return err
		}
		defer func() { require.NoError(t, s.Close(), what) }()
		var lost []uint32
		for i, summary := range checkpoint.Summaries {
			if summary.Lost && mayLose {
				lost, checkpoint.Summaries[i].Lost = append(lost, summary.Shard), false
			}
		}
		return w.compareAll(s, checkpoint, model, lost...)
	}
	err := open(false)
	noticed := err != nil
	if errors.Is(err, state.ErrBadBlock) {
		err = open(true)
	}
	if err != nil {
		require.ErrorIs(t, err, state.ErrDamaged, what)
	}
	return noticed
}

func TestFlippedBitIsHarmlessOrDamage(t *testing.T) {
	t.Parallel()
	w := newWriter(1)
	original, model := filledDisk(t, w, 3)
	noticed := 0
	for _, name := range files(t, original) {
		size, flips := len(readFile(t, original, name)), 100
		if strings.HasSuffix(name, ".table") {
			flips = 10
		}
		for range min(size, flips/thinning) {
			disk, bit := original.CrashClone(vfs.CrashCloneCfg{}), w.random.IntN(8*size)
			flipBit(t, disk, name, bit)
			if requireRightOrDamaged(t, w, disk, model, fmt.Sprintf("%s, bit %d", name, bit)) {
				noticed++
			}
		}
	}
	require.Greater(t, noticed, 100/thinning)
}

func TestLostOrShortFileIsHarmlessOrDamage(t *testing.T) {
	t.Parallel()
	w := newWriter(2)
	original, model := filledDisk(t, w, 3)
	for _, name := range files(t, original) {
		disk := original.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, disk.Remove(disk.PathJoin(testDir, name)))
		noticed := requireRightOrDamaged(t, w, disk, model, name)
		require.True(t, noticed || !strings.HasSuffix(name, ".table"), name)

		disk, data := original.CrashClone(vfs.CrashCloneCfg{}), readFile(t, original, name)
		writeFile(t, disk, name, data[:len(data)/2])
		noticed = requireRightOrDamaged(t, w, disk, model, name)
		require.True(t, noticed || !strings.HasSuffix(name, ".table"), name)
	}
}

func TestDamageIsFoundWithoutReads(t *testing.T) {
	t.Parallel()
	original, _ := filledDisk(t, newWriter(3), 2)
	for _, name := range files(t, original) {
		if !strings.HasSuffix(name, ".table") {
			continue
		}
		disk, failed := original.CrashClone(vfs.CrashCloneCfg{}), make(chan error, 1)
		flipBit(t, disk, name, 80)
		config := testConfig(disk)
		config.OnFailure = func(err error) { failed <- err }
		s, _, err := Open(config)
		if err == nil {
			err = await(t, failed)
			require.ErrorIs(t, s.BeginCheckpoint(state.Checkpoint{})(), err)
			require.NoError(t, s.Close())
		}
		require.True(t, errors.Is(err, state.ErrDamaged) || errors.Is(err, state.ErrBadBlock), "%s: %v", name, err)
	}
}

// A node says that it is ready once its store is checked, so by then no damage may lie in wait.
func TestCheckedStoreHidesNoDamage(t *testing.T) {
	t.Parallel()
	w := newWriter(6)
	original, model := filledDisk(t, w, 3)
	passes := func(disk vfs.FS, what string) bool {
		s, checkpoint, err := Open(testConfig(disk))
		if err != nil {
			return false
		}
		defer s.Close()
		ended := func() bool { return s.Checked() || s.failure.check() != nil }
		require.Eventually(t, ended, time.Minute, time.Millisecond, what)
		if !s.Checked() {
			return false
		}
		require.NoError(t, w.compareAll(s, checkpoint, model), what)
		return true
	}
	require.True(t, passes(original.CrashClone(vfs.CrashCloneCfg{}), "no damage"))
	for _, name := range files(t, original) {
		for i := 0; i < 10 && strings.HasSuffix(name, ".table"); i += thinning {
			disk, bit := original.CrashClone(vfs.CrashCloneCfg{}), w.random.IntN(8*len(readFile(t, original, name)))
			flipBit(t, disk, name, bit)
			passes(disk, fmt.Sprintf("%s, bit %d", name, bit))
		}
	}
}

func TestOnlyTheFirstScrubHurriesAndItYieldsToClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const work = 10 * time.Millisecond
		yield := func(ctx context.Context, busy time.Duration) error { return sleep.For(ctx, 9*busy) }
		began := time.Now()
		throttle := newThrottle(t.Context(), yield, new(atomic.Bool))
		const bursts = 10000
		for range bursts {
			time.Sleep(work)
			require.NoError(t, throttle.read(scrubBurst))
		}
		require.Equal(t, bursts*10*work, time.Since(began))

		throttle.calm.Store(true)
		began = time.Now()
		require.NoError(t, throttle.read(scrubBytesPerSecond))
		require.Equal(t, time.Second, time.Since(began))
	})
}

func TestStoreIsNotCheckedBeforeItsTablesAreRead(t *testing.T) {
	t.Parallel()
	disk, _ := filledDisk(t, newWriter(7), 2)
	synctest.Test(t, func(t *testing.T) {
		slow := make(chan struct{})
		s, _ := mustOpen(t, testConfig(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt {
				<-slow
			}
			return nil
		}))))

		time.Sleep(time.Hour)
		require.False(t, s.Checked())
		require.Positive(t, s.Stats().UncheckedBytes)
		close(slow)
		time.Sleep(time.Minute)
		require.True(t, s.Checked())
		require.Zero(t, s.Stats().UncheckedBytes)
		require.NoError(t, s.Close())
	})
}

func await(t *testing.T, failed <-chan error) error {
	select {
	case err := <-failed:
		return err
	case <-time.After(time.Minute):
		require.FailNow(t, "waited in vain")
		return nil
	}
}

func TestOtherFormatIsRefused(t *testing.T) {
	disk, _ := filledDisk(t, newWriter(4), 0)
	require.NoError(t, disk.Rename("store/waybill-format-5-epoch-0", "store/waybill-format-6-epoch-0"))
	_, _, err := Open(testConfig(disk))
	require.ErrorIs(t, err, ErrFormat)
	require.NotErrorIs(t, err, state.ErrDamaged)
}

// TestFailingDisk fails each write to the disk in turn, once or from then on.
// The store must not hang, panic or claim damage, and must keep what it confirmed.
func TestFailingDisk(t *testing.T) {
	t.Parallel()
	for _, lasting := range []bool{false, true} {
		for failAt := int64(1); runOnFailingDisk(t, failAt, lasting); {
			failAt += int64(thinning)
		}
	}
}

// runOnFailingDisk reports whether the run got as far as the failure.
func runOnFailingDisk(t *testing.T, failAt int64, lasting bool) bool {
	var ops atomic.Int64
	disk := newMemDisk()
	config := testConfig(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() != errorfs.OpIsWrite {
			return nil
		}
		if n := ops.Add(1); n == failAt || (lasting && n > failAt) {
			return syscall.ENOSPC
		}
		return nil
	})))
	failed := make(chan error, 1)
	config.OnFailure = func(err error) { failed <- err }
	what := fmt.Sprintf("operation %d, lasting %t", failAt, lasting)

	w, model := newWriter(5), state.NewMemory()
	w.formats = formatsOf(t)
	confirmed, _ := model.Crash()
	s, _, err := Open(config)
	steps := []func() error{
		func() error { return w.fill(s, model, 1) },
		func() error {
			summary := state.Summary{Shard: 1, Data: []byte("copied")}
			return errors.Join(copyShard(model, 0, summary), copyShard(s, 0, summary))
		},
		func() error { return w.fill(s, model, 1) },
	}
	for i := 0; err == nil && i < len(steps); i++ {
		if err = steps[i](); err == nil {
			confirmed, _ = model.Crash()
		}
	}
	require.NotErrorIs(t, err, state.ErrDamaged, what)
	if s != nil {
		if s.failure.check() != nil {
			require.NotErrorIs(t, await(t, failed), state.ErrDamaged, what)
		}
		_ = s.Close() // It may fail too.
	}

	after, checkpoint := mustOpen(t, testConfig(disk.CrashClone(vfs.CrashCloneCfg{})))
	defer after.Close()
	if _, attempted := model.Crash(); reflect.DeepEqual(attempted, checkpoint) {
		confirmed = model
	}
	require.NoError(t, w.compareAll(after, checkpoint, confirmed), what)
	return ops.Load() >= failAt
}

// A crash may come between a commit and its mark. The next start shows that commit to its caller, and so must confirm it.
func TestACommitThatAStartHasShownIsNeverSilentlyLost(t *testing.T) {
	t.Parallel()
	w, disk, model := newWriter(14), newMemDisk(), state.NewMemory()
	s, _ := mustOpen(t, stepwise(testConfig(disk)))
	require.NoError(t, errors.Join(w.fill(s, model, 1), s.mark.advance(0), s.Close()))
	s, _ = mustOpen(t, stepwise(testConfig(disk)))
	require.NoError(t, s.Close())
	flipBit(t, disk, manifestName, 100)
	require.True(t, requireRightOrDamaged(t, w, disk, model, manifestName))
}
