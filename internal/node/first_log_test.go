package node

import (
	"errors"
	"log/slog"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/storage/legacy"
	"github.com/parcelwise/waybill/internal/storage/store"
	"github.com/parcelwise/waybill/internal/storage/wal"
)

func firstDisk(t *testing.T) *vfs.MemFS {
	dir, files := t.TempDir(), vfs.NewCrashableMem()
	for _, folder := range []string{"log", "store"} {
		path := filepath.Join("killed/n1/data", folder)
		output, err := exec.Command("tar", "-xf", "../../test/testdata/format-2-first.tar.xz", "-C", dir, path).CombinedOutput()
		require.NoError(t, err, "%s", output)
		_, err = vfs.Clone(vfs.Default, files, filepath.Join(dir, path), "data/"+folder, vfs.CloneSync)
		require.NoError(t, err)
	}
	require.NoError(t, errors.Join(durable.SyncOn(files, "data"), durable.SyncOn(files, "")))
	return files
}

// convertedLog returns what a start would replay, and where the log then ends.
func convertedLog(t *testing.T, files vfs.FS) (records []string, end uint64, _ error) {
	quiet := &store.Simulation{Pack: 1 << 10, FanIn: 8, Interleave: func() error { return nil }}
	data, checkpoint, err := store.Open(store.Config{FS: files, Dir: "data/store", Simulation: quiet, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer data.Close()
	if err := convertFirstLog(files, "data/log", data, &checkpoint); err != nil {
		return nil, 0, err
	}
	log, err := wal.Open(wal.Config{FS: files, Dir: "data/log"}, checkpoint.ReplayFrom, func(_ uint64, record []byte) error {
		records = append(records, string(record))
		return nil
	})
	require.NoError(t, err)
	return records, log.End(), log.Close()
}

func TestTheFirstLogSurvivesACrashAtEachStepOfItsConversion(t *testing.T) {
	t.Parallel()
	files := firstDisk(t)
	want, wantEnd, err := convertedLog(t, files.CrashClone(vfs.CrashCloneCfg{}))
	require.NoError(t, err)
	require.NotEmpty(t, want)
	oldEnd, err := legacy.ReplayFirstLog(files, "data/log", 0, func([]byte) error { return nil })
	require.NoError(t, err)
	require.Equal(t, oldEnd, wantEnd)

	_, _, err = convertedLog(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			got, end, err := convertedLog(t, files.CrashClone(vfs.CrashCloneCfg{}))
			require.NoError(t, err, op.Path)
			require.Equal(t, want, got, op.Path)
			require.Equal(t, wantEnd, end, op.Path)
		}
		return nil
	})))
	require.NoError(t, err)
}

func TestADamagedFirstLogIsNotConverted(t *testing.T) {
	t.Parallel()
	files := firstDisk(t)
	segment, err := files.OpenReadWrite("data/log/0000000000000001.log", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = segment.WriteAt([]byte("spoilt"), 1000)
	require.NoError(t, errors.Join(err, segment.Close()))
	_, _, err = convertedLog(t, files)
	require.ErrorIs(t, err, wal.ErrDamaged)
	require.True(t, legacy.HasFirstLog(files, "data/log"))
}
