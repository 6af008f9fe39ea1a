package rundir

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unsafe"
)

// A forced recovery asks whether the runs of the lost disks have ended. A machine knows that of its own runs.
// A mark has only the last run of its directory, so a file beside it has the nonces of those before.
// A run too few only makes the recovery ask the operator, so errors do not matter here.

const (
	runsPrefix = "runs-"
	nonceSize  = 8
	// keptRuns is enough for a node that a failing disk restarts many times before a peer has met it again.
	keptRuns = 1024
)

func runsPath(mark string) string {
	return filepath.Join(filepath.Dir(mark), runsPrefix+filepath.Base(mark))
}

// beginRun notes the run that the mark still has. It also locks the mark, and the mapping of the file keeps that lock until the process ends.
func (m *Mark) beginRun(file *os.File) {
	_ = lock(file)
	if last := m.nonce.Load(); last != 0 {
		runs, _ := os.ReadFile(runsPath(m.path))
		runs = binary.NativeEndian.AppendUint64(runs[:len(runs)-len(runs)%nonceSize], last)
		_ = os.WriteFile(runsPath(m.path), runs[max(len(runs)-keptRuns*nonceSize, 0):], 0o600)
	}
}

// EndedRuns returns the nonces of the runs that this machine has had since it was booted, of the directories that no process runs on now.
func (m *Mark) EndedRuns() (nonces []uint64) {
	if m.path == "" {
		return nil
	}
	entries, _ := os.ReadDir(filepath.Dir(m.path))
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), markPrefix) {
			nonces = append(nonces, endedRuns(filepath.Join(filepath.Dir(m.path), e.Name()))...)
		}
	}
	return nonces
}

func endedRuns(mark string) (nonces []uint64) {
	file, err := os.Open(mark)
	if err != nil {
		return nil
	}
	defer file.Close()
	if mayBeLocked(file) {
		return nil
	}
	last := make([]byte, nonceSize)
	if _, err := file.ReadAt(last, int64(unsafe.Offsetof(words{}.nonce))); err != nil {
		return nil
	}
	earlier, _ := os.ReadFile(runsPath(mark))
	for nonce := range slices.Chunk(append(last, earlier...), nonceSize) {
		if len(nonce) == nonceSize {
			nonces = append(nonces, binary.NativeEndian.Uint64(nonce))
		}
	}
	return nonces
}
