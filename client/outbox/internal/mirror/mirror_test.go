package mirror

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/effort"
)

// disk is the two files. A nil one does not exist.
type disk [2][]byte

func pathsIn(dir string) [2]string {
	return [2]string{filepath.Join(dir, "log"), filepath.Join(dir, "log.copy")}
}

func read(dir string) (d disk) {
	for i, path := range pathsIn(dir) {
		d[i], _ = os.ReadFile(path)
	}
	return d
}

// written returns the files after the given appends, with only a few of their zeros.
func written(t *testing.T, records ...string) disk {
	dir := t.TempDir()
	l, _, err := Open(pathsIn(dir)[0])
	require.NoError(t, err)
	defer l.Close()
	for _, record := range records {
		require.NoError(t, l.Append([]byte(record)))
	}
	d := read(dir)
	return disk{d[0][:l.Size()+4], d[1][:l.Size()+4]}
}

// reopen opens d. Unless that fails, it checks that both files are left whole and alike.
func reopen(t *testing.T, d disk) (string, error) {
	dir := t.TempDir()
	for i, path := range pathsIn(dir) {
		if d[i] != nil {
			require.NoError(t, os.WriteFile(path, d[i], 0o600))
		}
	}
	l, records, err := Open(pathsIn(dir)[0])
	if err != nil {
		require.Equal(t, d, read(dir), "what is refused is left alone")
		return "", err
	}
	require.NoError(t, l.Close())
	for _, data := range read(dir) {
		require.True(t, parse(data).whole)
		require.Equal(t, l.number, parse(data).number)
	}
	return string(bytes.Join(records, []byte(" "))), nil
}

func flipped(data []byte, at int) []byte {
	data = slices.Clone(data)
	data[at] ^= 1 << (at % 8)
	return data
}

func TestAnyDamageToOneFileIsMended(t *testing.T) {
	good := written(t, "put", "id")
	for side, data := range good {
		t.Run(pathsIn("")[side], func(t *testing.T) {
			t.Parallel()
			damages := [][]byte{nil, written(t, "put")[side], []byte("a stranger's file")}
			for at := range data {
				damages = append(damages, flipped(data, at), data[:at])
			}
			for _, damaged := range damages {
				d := good
				d[side] = damaged
				records, err := reopen(t, d)
				require.NoError(t, err)
				require.Equal(t, "put id", records)
			}
		})
	}
}

func TestDamageToBothFilesIsRefused(t *testing.T) {
	good := written(t, "put", "id")
	for at := range good[0] {
		_, err := reopen(t, disk{flipped(good[0], at), flipped(good[1], at)})
		require.ErrorIs(t, err, ErrDamaged)
	}
	last := len(good[0]) - 1
	for name, d := range map[string]disk{
		"both cut in a record":           {good[0][:last-5], good[1][:last-6]},
		"the whole one is the older":     {written(t, "put")[0], flipped(good[1], last)},
		"the whole one is two behind":    {flipped(good[0], last), written(t)[1]},
		"a stranger's file, and no copy": {[]byte("a stranger's file"), nil},
	} {
		_, err := reopen(t, d)
		require.ErrorIs(t, err, ErrDamaged, name)
	}
}

func TestALossOfPowerTakesAtMostTheRecordBeingWritten(t *testing.T) {
	before, after := written(t, "put"), written(t, "put", "id")
	start := len(before[0]) - 4
	for at := start; at <= len(after[0]); at++ {
		// The disk may have got either end of the frame.
		tail := slices.Clone(after[0])
		clear(tail[start:at])
		for _, torn := range [][]byte{after[0][:at], tail} {
			records, err := reopen(t, disk{torn, before[1]})
			require.NoError(t, err)
			require.Contains(t, []string{"put", "put id"}, records)
			records, err = reopen(t, disk{after[0], torn})
			require.NoError(t, err)
			require.Equal(t, "put id", records)
		}
	}
}

func TestDamageToOneFileIsMendedAfterACrashBetweenTheTwoWrites(t *testing.T) {
	crashed := disk{written(t, "put", "id")[0], written(t, "put")[1]}
	for side, data := range crashed {
		for at := range data {
			d := crashed
			d[side] = flipped(data, at)
			records, err := reopen(t, d)
			require.NoError(t, err)
			require.Contains(t, []string{"put", "put id"}, records)
		}
	}
}

func TestACrashInReplaceLeavesFilesThatStillCompare(t *testing.T) {
	old := written(t, "put", "id")
	snapshot := appendFrame([]byte(magic), 2, []byte("both"))
	records, err := reopen(t, disk{appendFrame(snapshot, 3, []byte("result")), old[1]})
	require.NoError(t, err)
	require.Equal(t, "both result", records)
	records, err = reopen(t, disk{flipped(snapshot, 30), old[1]})
	require.NoError(t, err)
	require.Equal(t, "put id", records)
}

func TestAFailedAppendDoesNotComeBack(t *testing.T) {
	dir := t.TempDir()
	paths := pathsIn(dir)
	l, _, err := Open(paths[0])
	require.NoError(t, err)
	defer l.Close()
	require.NoError(t, l.Append([]byte("kept")))

	require.NoError(t, os.Rename(paths[1], paths[1]+".away"))
	require.Error(t, l.Append([]byte("refused, though the first file has it")))
	require.Error(t, l.Sync())
	require.NoError(t, os.Rename(paths[1]+".away", paths[1]))
	require.NoError(t, l.Sync())

	records, err := reopen(t, read(dir))
	require.NoError(t, err)
	require.Equal(t, "kept", records)
}

// The disk may have got any of the sectors of a rewrite in place. They are tiny here, so that each edge is tried.
func TestALossOfPowerInARewriteInPlaceLosesNothing(t *testing.T) {
	effort.SkipUnlessThorough(t)
	old := written(t, "put", "id")
	snapshot := padded(appendFrame([]byte(magic), 2, []byte("both")), int64(len(old[0])))
	for at := range snapshot {
		for _, torn := range [][]byte{slices.Concat(snapshot[:at], old[0][at:]), slices.Concat(old[0][:at], snapshot[at:]), snapshot[:at]} {
			for _, d := range []disk{{torn, old[1]}, {snapshot, torn}} {
				records, err := reopen(t, d)
				require.NoError(t, err)
				require.Contains(t, []string{"put id", "both"}, records)
			}
		}
	}
}

func TestARewriteInPlaceThatFailedIsFinishedFirst(t *testing.T) {
	dir := t.TempDir()
	l, _, err := Open(pathsIn(dir)[0])
	require.NoError(t, err)
	defer l.Close()
	require.NoError(t, l.Append([]byte("put")))
	require.NoError(t, l.copies[0].writeAt(0, []byte("torn")))
	l.copies[0].owed, l.unsure = appendFrame([]byte(magic), 1, []byte("snapshot")), true
	require.NoError(t, l.Append([]byte("id")))
	records, err := reopen(t, disk{read(dir)[0], nil})
	require.NoError(t, err)
	require.Equal(t, "snapshot id", records)
}

func TestAFileThatWasMovedBesideAnotherLogsCopyIsNotOverwritten(t *testing.T) {
	stale := written(t, "put", "id")[1]
	_, err := reopen(t, disk{written(t, "moved")[0], stale})
	require.ErrorIs(t, err, errUnrelated)
	_, err = reopen(t, disk{written(t, "moved")[0], appendFrame([]byte(magic), 2, []byte("snapshot"))})
	require.ErrorIs(t, err, errUnrelated)

	for _, moved := range [][]string{{"one", "two"}, {"one", "two", "three"}} {
		records, err := reopen(t, disk{written(t, moved...)[0], stale})
		require.NoError(t, err)
		require.Equal(t, strings.Join(moved, " "), records)
	}
}
