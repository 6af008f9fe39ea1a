package directory

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

func at(root string) Config {
	return Config{FS: vfs.Default, Root: root, Logger: slog.New(slog.DiscardHandler)}
}

// open returns a directory that is not locked, so that it can be opened again.
func open(t *testing.T, config Config) *Directory {
	d, err := Open(config)
	require.NoError(t, err)
	require.NoError(t, d.Close())
	return d
}

func plant(t *testing.T, root string, files map[string]string) {
	for name, text := range files {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(root, name), []byte(text), 0o644))
	}
}

func filesIn(t *testing.T, root string) map[string]string {
	files := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		text, err := os.ReadFile(filepath.Join(root, path))
		files[path] = string(text)
		return err
	}))
	return files
}

func TestOthersFilesAreRefusedUntouched(t *testing.T) {
	earlier, err := json.Marshal(envelope{Format: 1, Checksum: checksum(1, []byte("{}")), Content: []byte("{}")})
	require.NoError(t, err)
	for name, c := range map[string]struct {
		files map[string]string
		want  error
	}{
		"a stranger's data":             {map[string]string{"data/customers.csv": "precious"}, ErrForeign},
		"that looks like ours":          {map[string]string{"data/log": "precious", "data/identity": "{}"}, ErrForeign},
		"in a directory that was ours":  {map[string]string{formatName: "", "data/customers.csv": "precious"}, ErrForeign},
		"a stranger's revocations":      {map[string]string{"revocations": "precious"}, ErrForeign},
		"a stranger's set-aside":        {map[string]string{"set-aside-1/x": "precious"}, ErrForeign},
		"an earlier format":             {map[string]string{"data/identity": string(earlier)}, ErrFormat},
		"data of it in a new directory": {map[string]string{formatName: "", "data/identity": string(earlier)}, ErrFormat},
		"a draft of format 5":           {map[string]string{formatName: "", formatPrefix + "5-revision-35": ""}, ErrFormat},
		"a later format, and damaged":   {map[string]string{fmt.Sprint(formatPrefix, cluster.NewestFormat+1): "", "data/identity": "?"}, ErrFormat},
	} {
		t.Run(name, func(t *testing.T) {
			root := t.TempDir()
			plant(t, root, c.files)
			_, err := Open(at(root))
			require.ErrorIs(t, err, c.want)
			require.Equal(t, c.files, filesIn(t, root))
		})
	}
}

func TestFilesBesideOursAndALostClaimDoNoHarm(t *testing.T) {
	root := t.TempDir()
	plant(t, root, map[string]string{"lock": "precious"})
	first := open(t, at(root))
	require.NoError(t, os.Remove(filepath.Join(root, formatName)))
	require.Equal(t, first.Identity, open(t, at(root)).Identity)
	require.Equal(t, "precious", filesIn(t, root)["lock"])
}

func TestDataIsOfOneCluster(t *testing.T) {
	config := at(t.TempDir())
	require.NoError(t, open(t, config).Bind("A"))
	require.NoError(t, open(t, config).Bind("A"))
	require.ErrorContains(t, open(t, config).Bind("B"), "holds data of cluster A")
}

func TestOnlyItsOwnClusterDropsWhatWasSetAside(t *testing.T) {
	config := at(t.TempDir())
	require.NoError(t, open(t, config).Disown())
	for _, id := range []string{"A", "B"} {
		d := open(t, config)
		require.NoError(t, d.Bind(id))
		require.NoError(t, d.Disown())
	}
	d := open(t, config)
	require.NoError(t, d.DropSetAside())
	require.NoError(t, d.Bind("B"))
	require.NoError(t, d.DropSetAside())
	left, err := d.SetAside()
	require.NoError(t, err)
	require.Equal(t, []string{"set-aside-1", "set-aside-2-of-A"}, left)
}

func TestRepeatedDamageStopsTheNodeAndDeletesNothing(t *testing.T) {
	config := at(t.TempDir())
	for range maxSetAside + 1 {
		require.NoError(t, open(t, config).Disown())
	}
	before := filesIn(t, config.Root)
	require.Len(t, before, 1+maxSetAside+1)
	_, err := Open(config)
	require.ErrorContains(t, err, "replace the disk")
	require.Equal(t, before, filesIn(t, config.Root))
}

func TestRenamedDirectoryIsTrustedAndCopiedOneIsInDoubt(t *testing.T) {
	root, copied := filepath.Join(t.TempDir(), "node"), t.TempDir()
	id := open(t, at(root)).Identity
	require.NoError(t, os.Rename(root, root+".renamed"))
	require.Equal(t, id, open(t, at(root+".renamed")).Identity)

	require.NoError(t, os.CopyFS(copied, os.DirFS(root+".renamed")))
	d := open(t, at(copied))
	require.True(t, d.Identity.InDoubt)
	require.True(t, d.Copied)

	// Every start saves the identity. Doubt must outlast that, or a restart would clear it.
	require.NoError(t, d.SaveIdentity(*d.Identity))
	moved := open(t, at(copied))
	require.True(t, moved.Identity.InDoubt)
	require.False(t, moved.Copied, "a node has run here, so this may be the real directory")
}

func TestDirectoryOnAnotherVolumeIsNoticed(t *testing.T) {
	for _, c := range []struct {
		before, after []string
		other         bool
	}{
		{[]string{"a"}, []string{"b"}, true}, {[]string{"a", "b"}, []string{"c", "d"}, true},
		{[]string{"a"}, []string{"a"}, false}, {[]string{"a", "b"}, []string{"b", "c"}, false}, {nil, []string{"a"}, false}, {[]string{"a"}, nil, false},
	} {
		config := at(t.TempDir())
		config.Volumes = func(string) []string { return c.before }
		open(t, config)
		config.Volumes = func(string) []string { return c.after }
		for range 2 { // That outlasts a restart.
			d := open(t, config)
			require.Equal(t, []bool{false, c.other}, []bool{d.Identity.InDoubt, d.Identity.OtherVolume}, c)
			require.NoError(t, d.SaveIdentity(*d.Identity))
		}
	}
}

func TestDamageIsNeverTakenForAnotherIdentityOrFormat(t *testing.T) {
	d := open(t, at(t.TempDir()))
	require.NoError(t, d.Identity.Begin(7, 100))
	require.NoError(t, d.SaveIdentity(*d.Identity))
	path := d.path(dataName, identityName)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	for bit := range 8 * len(data) {
		damaged := slices.Clone(data)
		damaged[bit/8] ^= 1 << (bit % 8)
		_, err = file.WriteAt(damaged, 0)
		require.NoError(t, err)

		// JSON ignores the case of a key, so some flips change nothing.
		if loaded, err := d.loadIdentity(); err == nil {
			require.Equal(t, d.Identity, loaded, "bit %d", bit)
		} else {
			require.ErrorIs(t, err, identity.ErrStale, "bit %d", bit)
		}
	}
}

// Power is lost at each step of a directory's first two lives. It must open
// afterwards, and still have whatever had been put in it.
func TestLossOfPowerAtEveryStep(t *testing.T) {
	for steps, finished := 0, false; !finished; steps++ {
		files, left := vfs.NewCrashableMem(), steps
		config := at("node")
		config.Origin = func(string) (string, error) { return "", nil }
		config.FS = errorfs.Wrap(files, errorfs.InjectorFunc(func(errorfs.Op) error {
			if left--; left < 0 {
				return errorfs.ErrInjected
			}
			return nil
		}))
		bound := false
		if d, err := Open(config); err == nil {
			if bound = d.Bind("A") == nil; bound && d.Disown() == nil && d.Close() == nil {
				_, err = Open(config)
				finished = err == nil
			}
		}

		config.FS = files.CrashClone(vfs.CrashCloneCfg{})
		d := open(t, config)
		aside, err := d.SetAside()
		require.NoError(t, err)
		require.True(t, !bound || d.Cluster == "A" || slices.Contains(aside, "set-aside-1-of-A"), "after %d steps", steps)
	}
}

func TestUnreadableIdentitySetsTheDataAside(t *testing.T) {
	config := at(t.TempDir())
	first := open(t, config)
	require.NoError(t, first.Bind("A"))
	config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileRead && filepath.Base(op.Path) == identityName {
			return durable.ErrBadSector
		}
		return nil
	}))
	second := open(t, config)
	require.NotEqual(t, first.Identity.Disk, second.Identity.Disk)
	aside, err := second.SetAside()
	require.NoError(t, err)
	require.Len(t, aside, 1)
}
