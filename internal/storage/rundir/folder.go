package rundir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// keptWithoutDirectory is how long after its node's start a mark stays although the directory is not there, as while a volume is not mounted.
const keptWithoutDirectory = 24 * time.Hour

// prepare makes the folder if need be, and refuses one that another user could put marks in unasked.
func prepare(folder string) error {
	if err := os.Mkdir(folder, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if folder == Default() {
		// Anyone may have made this one first.
		var stat unix.Stat_t
		if err := unix.Lstat(folder, &stat); err != nil {
			return err
		}
		if stat.Mode&unix.S_IFMT != unix.S_IFDIR || int(stat.Uid) != os.Geteuid() || stat.Mode&0o022 != 0 {
			return fmt.Errorf("%s is not a folder of this user's alone", folder)
		}
	}
	return checkEndsWithBoot(folder)
}

// tidy deletes the marks of directories that are long gone. A mark too few costs a wait at worst, so errors do not matter.
func tidy(folder string) {
	entries, _ := os.ReadDir(folder)
	for _, e := range entries {
		ours := strings.HasPrefix(e.Name(), markPrefix) || strings.HasPrefix(e.Name(), placePrefix)
		if info, err := e.Info(); err != nil || !ours || time.Since(info.ModTime()) < keptWithoutDirectory {
			continue
		}
		if path := filepath.Join(folder, e.Name()); isOrphan(path) {
			_ = os.Remove(runsPath(path))
			_ = os.Remove(path)
		}
	}
}

// isOrphan takes a mark, or a link to one.
func isOrphan(path string) bool {
	content, err := os.ReadFile(path)
	if len(content) > markSize {
		dir, _, _ := strings.Cut(string(content[markSize:]), "\x00")
		_, err = os.Stat(dir)
	}
	return errors.Is(err, fs.ErrNotExist)
}
