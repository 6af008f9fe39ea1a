package drill

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/parcelwise/waybill/internal/base/sleep"
)

// These faults rob one node of what it had synced. The schedule waits for
// /readyz before the next fault, so only a minority is ever in that state,
// unless the node claims to be ready before it is.

func (s *strike) emptyDisk() error {
	n := s.victim()
	s.begin(n)
	n.Kill()
	return wipe(n)
}

func wipe(n *node) error { return errors.Join(n.Wipe(), os.Mkdir(n.Dir, 0o755)) }

func (s *strike) oldDisk() error {
	n := s.victim()
	s.begin(n)
	if err := errors.Join(s.backUp(n), sleep.For(s.ctx, s.between(2*time.Second, 5*time.Second))); err != nil {
		return err
	}
	n.Kill()
	s.note("rolled back %.1fs", time.Since(s.fault.Start).Seconds())
	return s.restore(n)
}

func (s *strike) backupOf(n *node) string { return filepath.Join(s.Dir, n.Name+".backup") }

// backUp pauses n and its child processes, so that the copy is that of one
// moment, as a snapshot would be.
func (s *strike) backUp(n *node) error {
	group := -n.PID()
	return errors.Join(syscall.Kill(group, syscall.SIGSTOP), sleep.For(s.ctx, 50*time.Millisecond),
		copyDir(n.Dir, s.backupOf(n)), syscall.Kill(group, syscall.SIGCONT))
}

func (s *strike) restore(n *node) error {
	return errors.Join(n.Wipe(), copyDir(s.backupOf(n), n.Dir), os.RemoveAll(s.backupOf(n)))
}

func (s *strike) amnesiaEmpty() error { return s.amnesia(func(*node) error { return nil }, wipe) }

func (s *strike) amnesiaOld() error { return s.amnesia(s.backUp, s.restore) }

// amnesiaImage rolls back the device, which leaves no sign on the node itself.
// Only its peers can tell, so the laggard gets to see it run after the copy.
func (s *strike) amnesiaImage() error {
	save := func(n *node) error {
		n.Kill()
		return errors.Join(s.machine(n).volume.Save(), n.Restart(), n.WaitReady(s.ctx), sleep.For(s.ctx, time.Second))
	}
	return s.amnesia(save, func(n *node) error { return s.machine(n).volume.RollBack() })
}

// amnesia sets up the one case in which a single bad disk can lose a write:
//
//  1. The laggard is down, so only the victim and the witness hold new writes.
//  2. Both die, and the victim forgets.
//  3. The victim and the laggard start. They are a majority that knows nothing
//     of those writes, and must not serve until the witness is back.
func (s *strike) amnesia(prepare, forget func(*node) error) error {
	members, order := s.members(), s.random.Perm(len(s.members()))
	victim, witness, laggard := members[order[0]], members[order[1]], members[order[2]]
	s.fault.Outage = true
	s.begin(victim)
	s.note("%s lagged, %s was the witness", laggard.Name, witness.Name)
	err := prepare(victim)
	laggard.Kill()
	if err = errors.Join(err, sleep.For(s.ctx, 2*time.Second)); err != nil {
		return err
	}
	witness.Kill()
	victim.Kill()
	return errors.Join(forget(victim), victim.Restart(), laggard.Restart(), sleep.For(s.ctx, 7*time.Second))
}

func copyDir(from, to string) error {
	if output, err := exec.Command("cp", "-a", from, to).CombinedOutput(); err != nil {
		return fmt.Errorf("copying %s: %w: %s", from, err, output)
	}
	return nil
}

func removeAll(paths ...string) {
	for _, path := range paths {
		_ = os.RemoveAll(path) // Litter in the drill's own directory does no harm.
	}
}

func (s *strike) truncatedDisk() error {
	return s.damage("cut", func(file *os.File, offset int64, _ byte) error { return file.Truncate(offset) })
}

func (s *strike) flippedDisk() error {
	return s.damage("flipped", func(file *os.File, offset int64, old byte) error {
		_, err := file.WriteAt([]byte{old ^ 1<<s.random.IntN(8)}, offset)
		return err
	})
}

// damage harms up to four files. It draws a folder first, so that one with many
// files does not take all the harm, and then mostly a large file, where data is.
func (s *strike) damage(verb string, harm func(file *os.File, offset int64, old byte) error) error {
	n := s.victim()
	s.begin(n)
	n.Kill()
	folders, err := filesByFolder(n.Disk())
	if err != nil {
		return err
	}
	for range 1 + s.random.IntN(4) {
		files := folders[s.random.IntN(len(folders))]
		path := files[s.random.IntN(len(files))]
		if s.random.IntN(3) > 0 {
			path = s.drawBySize(n.Dir, files)
		}
		file, err := os.OpenFile(filepath.Join(n.Dir, path), os.O_RDWR, 0)
		if err != nil {
			return err
		}
		if offset, old, found := s.liveByte(file); found {
			s.note("%s %s at %d", verb, path, offset)
			err = harm(file, offset, old)
		} else {
			s.note("found only zeros in %s", path)
		}
		if err = errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return nil
}

func (s *strike) drawBySize(dir string, files []string) string {
	drawn, total := files[0], int64(0)
	for _, path := range files {
		if info, err := os.Stat(filepath.Join(dir, path)); err == nil && info.Size() > 0 {
			total += info.Size()
			if s.random.Int64N(total) < info.Size() {
				drawn = path
			}
		}
	}
	return drawn
}

// liveByte looks for a byte that is not zero, since logs are padded with those.
// Each miss narrows the search toward the start, where a log's content is.
func (s *strike) liveByte(file *os.File) (offset int64, value byte, found bool) {
	info, err := file.Stat()
	if err != nil {
		return 0, 0, false
	}
	var b [1]byte
	for limit := info.Size(); limit > 0; limit = limit * 9 / 10 {
		offset = s.random.Int64N(limit)
		if _, err := file.ReadAt(b[:], offset); err == nil && b[0] != 0 {
			return offset, b[0], true
		}
	}
	return 0, 0, false
}

func filesByFolder(root string) (folders [][]string, err error) {
	err = fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		if info, err := entry.Info(); err != nil || info.Size() == 0 {
			return err
		}
		i := slices.IndexFunc(folders, func(files []string) bool { return filepath.Dir(files[0]) == filepath.Dir(path) })
		if i < 0 {
			i, folders = len(folders), append(folders, nil)
		}
		folders[i] = append(folders[i], path)
		return nil
	})
	if err == nil && len(folders) == 0 {
		err = fmt.Errorf("%s holds no data", root)
	}
	return folders, err
}
