package rundir

import (
	"encoding/binary"
	"fmt"
	"hash/crc64"
	"os"
	"path/filepath"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/parcelwise/waybill/internal/storage/identity"
)

func inMemory(t *testing.T) string {
	folder, err := os.MkdirTemp("/dev/shm", "waybill-test-")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(folder) })
	return folder
}

func open(t *testing.T, folder, dir string) *Mark {
	mark, err := Open(folder, dir, 7)
	require.NoError(t, err)
	return mark
}

func TestMarkIsOfOneDiskAtOnePath(t *testing.T) {
	folder, dir := inMemory(t), t.TempDir()
	kept := identity.Kept{Mark: identity.Mark{Disk: 7, Boot: identity.Boot{Count: 2, Nonce: 3}, Position: 4}, Next: 5}
	open(t, folder, dir).Keep(kept)
	require.Equal(t, kept, open(t, folder, dir+"/.").Kept())
	require.Zero(t, open(t, folder, t.TempDir()).Kept(), "a copy has a mark of its own")
	other, err := Open(folder, dir, 8)
	require.NoError(t, err)
	require.Zero(t, other.Kept())
}

func TestLeadsOutlastTheProcess(t *testing.T) {
	folder, dir := inMemory(t), t.TempDir()
	leads, err := open(t, folder, dir).Leads(2000)
	require.NoError(t, err)
	leads[0].Note(1<<63-1, 1)
	leads[1999].Note(3, 40)
	tidy(folder)

	leads, err = open(t, folder, dir).Leads(2000)
	require.NoError(t, err)
	term, index := leads[1999].Last()
	require.Equal(t, []uint64{3, 40}, []uint64{term, index})
	leads[1999].Forget()
	term, index = leads[1999].Last()
	require.Zero(t, term+index)
	names, err := filepath.Glob(filepath.Join(folder, markPrefix+"*"))
	require.NoError(t, err)
	require.False(t, isOrphan(names[0]), "the leads are no part of the path")
}

func TestOnlyTheLastDiskRanAsANode(t *testing.T) {
	folder := inMemory(t)
	old := open(t, folder, t.TempDir())
	require.False(t, old.RanLast("cluster", "n1"))
	require.NoError(t, old.RunAs("cluster", "n1"))
	other, err := Open(folder, t.TempDir(), 0x70)
	require.NoError(t, err)
	require.NoError(t, other.RunAs("cluster", "n2"))
	require.NoError(t, other.RunAs("another", "n1"))
	require.True(t, old.RanLast("cluster", "n1"))
	require.NoError(t, other.RunAs("cluster", "n1"))
	require.False(t, old.RanLast("cluster", "n1"))
}

func TestDirectoryDidNotRunLastIfItsCopyHas(t *testing.T) {
	folder, dir := inMemory(t), t.TempDir()
	require.NoError(t, open(t, folder, dir).RunAs("cluster", "n1"))
	require.True(t, open(t, folder, dir).RanLast("cluster", "n1"))
	require.NoError(t, open(t, folder, t.TempDir()).RunAs("cluster", "n1"))
	require.False(t, open(t, folder, dir).RanLast("cluster", "n1"))
}

func TestMachineTellsOfARunOnlyOnceItsDirectoryHasStopped(t *testing.T) {
	folder, dir := inMemory(t), t.TempDir()
	asker := open(t, folder, t.TempDir())
	var ended []uint64
	for nonce := uint64(1); nonce <= 3; nonce++ {
		mark := open(t, folder, dir)
		mark.Keep(identity.Kept{Mark: identity.Mark{Disk: 7, Boot: identity.Boot{Count: nonce, Nonce: nonce}}})
		require.Empty(t, asker.EndedRuns())
		require.NoError(t, unix.Munmap(unsafe.Slice((*byte)(unsafe.Pointer(mark.words)), markSize)), "the process ends")
		ended = append(ended, nonce)
		require.ElementsMatch(t, ended, asker.EndedRuns())
	}
}

func TestFolderMustBeInMemory(t *testing.T) {
	_, err := Open("/proc", t.TempDir(), 7)
	require.ErrorContains(t, err, "not in memory")
}

func TestMarksOfDirectoriesLongGoneAreDeleted(t *testing.T) {
	folder, stays, gone := inMemory(t), t.TempDir(), t.TempDir()
	marks := func() []string {
		names, err := filepath.Glob(filepath.Join(folder, markPrefix+"*"))
		require.NoError(t, err)
		return names
	}
	open(t, folder, stays)
	open(t, folder, gone)
	require.NoError(t, os.Remove(gone))
	tidy(folder)
	require.Len(t, marks(), 2)
	for _, name := range marks() {
		require.NoError(t, os.Chtimes(name, time.Time{}, time.Now().Add(-2*keptWithoutDirectory)))
	}
	tidy(folder)
	require.Len(t, marks(), 1)
}

func BenchmarkKeep(b *testing.B) {
	mark, kept := Unkept(), identity.Kept{Mark: identity.Mark{Disk: 7}}
	for b.Loop() {
		kept.Mark.Position++
		mark.Keep(kept)
	}
}

// That program may have ended a doubt without the word of a voter that was long away.
func TestMarkOfFormat5ProvesNothing(t *testing.T) {
	folder := inMemory(t)
	dir, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	name := fmt.Sprintf("mark-7-%x-48", crc64.Checksum([]byte(dir), crc64.MakeTable(crc64.ISO)))
	words, err := binary.Append(nil, binary.NativeEndian, []uint64{7, 2, 3, 4, 5, 6})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(folder, name), append(words, dir...), 0o600))
	require.Zero(t, open(t, folder, dir).Kept())
}
