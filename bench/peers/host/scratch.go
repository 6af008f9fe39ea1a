package host

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Scratch makes a directory that is removed by remove, or else soon after this process dies.
func Scratch(parent string) (dir string, remove func() error, err error) {
	var disk unix.Statfs_t
	if err := unix.Statfs(parent, &disk); err != nil {
		return "", nil, fmt.Errorf("%s: %w", parent, err)
	}
	if disk.Type == unix.TMPFS_MAGIC {
		fmt.Fprintf(os.Stderr, "warning: %s is in memory, where fsync is free; give --dir a real disk\n", parent)
	}
	if parent, err = filepath.Abs(parent); err != nil {
		return "", nil, err
	}
	if dir, err = os.MkdirTemp(parent, "waybill-compare-"); err != nil {
		return "", nil, err
	}
	// The janitor's input ends however this process does. It then gives the servers time to die.
	janitor := exec.Command("sh", "-c", `read -r _; [ -d "$0" ] && sleep 2; rm -rf "$0"`, dir)
	janitor.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	input, err := janitor.StdinPipe()
	if err == nil {
		// PostgreSQL may run as another user.
		err = errors.Join(os.Chmod(dir, 0o755), janitor.Start())
	}
	if err != nil {
		return "", nil, errors.Join(err, os.Remove(dir))
	}
	return dir, func() error { return errors.Join(os.RemoveAll(dir), input.Close(), janitor.Wait()) }, nil
}

// LimitDisk returns a context that ends if dir grows past limit bytes.
func LimitDisk(ctx context.Context, dir string, limit int64) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for tick := time.Tick(2 * time.Second); ctx.Err() == nil; <-tick {
			if size(dir) > limit {
				cancel(fmt.Errorf("the data passed %d GB: use shorter trials, or raise --disk", limit/1e9))
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// size passes over files that vanish while it looks.
func size(dir string) (bytes int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil
		}
		if info, err := entry.Info(); err == nil {
			bytes += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return bytes
}
