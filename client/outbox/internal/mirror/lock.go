package mirror

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

var errOpen = errors.New("it is already open, perhaps in another process")

// resolve returns where the two files really are. A rename over a symbolic link
// would leave the real file behind, with writes that are sent again when it is next opened.
func resolve(given string) (real, second string, err error) {
	// Nothing here may clean a path, which cancels ".." before the link in front of it is followed.
	if real = given; !filepath.IsAbs(given) {
		current, err := os.Getwd()
		if err != nil {
			return "", "", err
		}
		real = current + string(filepath.Separator) + given
	}
	beside := real + ".copy"
	// The file need not exist, so its last links are followed by hand.
	const maxLinks = 40
	for range maxLinks {
		dir, name := filepath.Split(real)
		if name == "" {
			return "", "", errors.New("the path names no file")
		}
		if dir, err = filepath.EvalSymlinks(dir); err != nil {
			return "", "", err
		}
		real = filepath.Join(dir, name)
		target, err := os.Readlink(real)
		if err != nil {
			break
		}
		if real = target; !filepath.IsAbs(target) {
			real = dir + string(filepath.Separator) + target
		}
	}
	// Version 1.0 kept the copy beside the link.
	if !exists(real+".copy") && exists(beside) {
		return real, beside, nil
	}
	return real, real + ".copy", nil
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func (l *Log) lockAll(lockPath string) (err error) {
	if l.lock, err = acquire(lockPath, os.O_CREATE); err != nil {
		return err
	}
	for i := range l.copies {
		file := &l.copies[i]
		// One that can't be opened is mended from the other, and locked then.
		if file.lock, err = acquire(file.path, 0); errors.Is(err, errOpen) {
			return err
		}
	}
	return nil
}

// acquire locks the file at path.
func acquire(path string, flags int) (*flock.Flock, error) {
	lock := flock.New(path, flock.SetFlag(os.O_RDONLY|flags))
	if locked, err := lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, errOpen
	}
	// Whoever had it may have put another file in its place, and only then let go.
	if !isAt(lock, path) {
		return nil, errors.Join(errOpen, lock.Close())
	}
	return lock, nil
}

func isAt(lock *flock.Flock, path string) bool {
	held, _ := lock.Stat()
	named, _ := os.Stat(path)
	return os.SameFile(held, named)
}

// checkPath comes before each change. Once the file has been moved, its path may be another log's.
func (f *logFile) checkPath() error {
	if f.lock != nil && !isAt(f.lock, f.path) {
		return errors.New(f.path + " was moved or replaced while it was open")
	}
	return nil
}

func release(lock *flock.Flock) error {
	if lock == nil {
		return nil
	}
	return lock.Close()
}

// The lock's file is empty until the log exists. So it tells a log whose files are both gone from a new one.
const usedMark = "To start this outbox afresh, move this file aside with the other two.\n"

func (l *Log) isUsed() bool {
	info, err := l.lock.Stat()
	return err == nil && info.Size() > 0
}

func (l *Log) markUsed() {
	if !l.isUsed() {
		// On a full disk the log must still open, so that it can be emptied.
		_ = os.WriteFile(l.lock.Path(), []byte(usedMark), 0o600)
	}
}
