package node

import (
	"io"
	"log/slog"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/storage/directory"
	"github.com/parcelwise/waybill/internal/storage/wal"
)

const (
	identityPath = "root/data/identity"
	logPath      = "root/data/log"
)

func openDirectory(t *testing.T, files vfs.FS) *directory.Directory {
	origin := func(string) (string, error) { return "", nil }
	dir, err := directory.Open(directory.Config{FS: files, Root: "root", Origin: origin, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	return dir
}

// failingDisk has an identity and a log. Reads of a path give EIO whenever fails says so.
func failingDisk(t *testing.T, fails func(path string) bool) disk {
	files := vfs.NewMem()
	dir := openDirectory(t, files)
	require.NoError(t, dir.Name("n1"))
	require.NoError(t, dir.Close())
	log, err := wal.Open(wal.Config{FS: files, Dir: dir.Log(), SegmentSize: 4 << 10}, 0, nil)
	require.NoError(t, err)
	require.NoError(t, log.Close())
	return newDisk(errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if slices.Contains([]errorfs.OpKind{errorfs.OpFileRead, errorfs.OpFileReadAt, errorfs.OpList}, op.Kind) && fails(op.Path) {
			return syscall.EIO
		}
		return nil
	})), "root")
}

func TestOnlyALastingErrorOnADiskThatAnswersIsABadSector(t *testing.T) {
	const forGood = time.Hour
	reads := map[string]func(vfs.File) error{
		"Read":   func(f vfs.File) error { _, err := io.ReadAll(f); return err },
		"ReadAt": func(f vfs.File) error { _, err := f.ReadAt(make([]byte, 1), 0); return err },
	}
	for name, c := range map[string]struct {
		// The one file fails for so long, and the whole disk from awayAfter on.
		lasts, awayAfter time.Duration
		want             error
	}{
		"it passes":           {lasts: 9 * time.Second, awayAfter: forGood},
		"it lasts":            {lasts: forGood, awayAfter: forGood, want: durable.ErrBadSector},
		"the disk is away":    {want: syscall.EIO},
		"the disk goes later": {lasts: forGood, awayAfter: 5 * time.Second, want: syscall.EIO},
	} {
		for how, read := range reads {
			t.Run(name+"/"+how, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					began := time.Now()
					file, err := failingDisk(t, func(path string) bool {
						return path == identityPath && time.Since(began) < c.lasts || time.Since(began) >= c.awayAfter
					}).Open(identityPath)
					require.NoError(t, err)
					err = read(file)
					require.ErrorIs(t, err, c.want)
					require.Equal(t, c.want == durable.ErrBadSector, durable.BadSector(err))

					judged := time.Now()
					require.ErrorIs(t, read(file), c.want)
					require.Zero(t, time.Since(judged), "the wait was repeated")
				})
			})
		}
	}
}

func TestReadThatFailsOnceIsNoBadSector(t *testing.T) {
	failures := 1
	_, file := fileOn(t, func(int64) error {
		if failures--; failures >= 0 {
			return syscall.EIO
		}
		return nil
	})
	_, err := file.ReadAt(make([]byte, 2), 0)
	require.NoError(t, err)
}

func TestLogIsDistrustedForItsFolderButNotForADiskThatIsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		open := func(fails func(path string) bool) error {
			_, err := wal.Open(wal.Config{FS: failingDisk(t, fails), Dir: logPath}, 0, nil)
			require.Error(t, err)
			return err
		}
		require.True(t, directory.Distrusts(open(func(path string) bool { return path == logPath })))
		require.False(t, directory.Distrusts(open(func(string) bool { return true })))
		require.False(t, directory.Distrusts(open(func(path string) bool { return path != logPath })), "the folder is in the cache")
	})
}

func TestBadSectorAmongTheInodesSetsTheDataAside(t *testing.T) {
	for _, path := range []string{identityPath, logPath, logPath + "/0000000000000001.log"} {
		synctest.Test(t, func(t *testing.T) {
			sound := failingDisk(t, func(string) bool { return false }).FS
			files := newDisk(errorfs.Wrap(sound, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Path == path || strings.HasPrefix(op.Path, path+"/") {
					return syscall.EIO
				}
				return nil
			})), "root")
			if path == identityPath {
				_, err := files.Open(path)
				require.True(t, durable.BadSector(err))
				return
			}
			_, err := wal.Open(wal.Config{FS: files, Dir: logPath}, 0, nil)
			require.True(t, directory.Distrusts(err), "%s: %v", path, err)
		})
	}
}

func TestFolderOnABadSectorCostsOnlyWhatWasInIt(t *testing.T) {
	for name, c := range map[string]struct {
		// The folder can't be listed until it has been moved. With inode, it can't be moved but with all the data.
		folder      string
		inode, kept bool
	}{
		"long log":   {folder: "root/data/long-log", kept: true},
		"its copies": {folder: "root/data/long-log/copies", kept: true},
		"its inode":  {folder: "root/data/long-log", inode: true},
		"data":       {folder: "root/data"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				sound, moved := failingDisk(t, func(string) bool { return false }).FS, false
				require.NoError(t, sound.MkdirAll(c.folder, 0o755))
				files := newDisk(errorfs.Wrap(sound, errorfs.InjectorFunc(func(op errorfs.Op) error {
					switch {
					case moved:
					case op.Kind == errorfs.OpRename && (op.Path == "root/data" || op.Path == c.folder && !c.inode):
						moved = true
					case op.Path == c.folder && (c.inode || op.Kind != errorfs.OpStat), strings.HasPrefix(op.Path, c.folder+"/"):
						return syscall.EIO
					}
					return nil
				})), "root")
				dir := openDirectory(t, files)
				require.True(t, moved)
				require.Equal(t, c.kept, dir.Reopened)
			})
		})
	}
}

func TestAnUnreadableFolderWithTheMapStaysInPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const folder = "root/data/catalog"
		sound := failingDisk(t, func(string) bool { return false }).FS
		require.NoError(t, sound.MkdirAll(folder, 0o755))
		files := newDisk(errorfs.Wrap(sound, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Path == folder && op.Kind == errorfs.OpList {
				return syscall.EIO
			}
			return nil
		})), "root")
		require.ErrorIs(t, mendCatalog(Config{}, files, openDirectory(t, files)), errUnusable)
		_, err := sound.List(folder)
		require.NoError(t, err)
	})
}
