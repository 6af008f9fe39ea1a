package rig

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// The request that the file-system test suites use to imitate a power cut.
const (
	ext4Shutdown = 0x8004587d
	noLogFlush   = 2
	loopMajor    = 7
)

// Volume is a real ext4 file system in a sparse file, on a loop device.
type Volume struct {
	dir, image string
}

// NewVolume mounts a new file system at dir. Its image is dir + ".img".
func NewVolume(dir string, size int64) (*Volume, error) {
	if !Isolated() {
		return nil, errNotIsolated
	}
	control, err := os.OpenFile("/dev/loop-control", os.O_RDWR, 0)
	if err != nil {
		return nil, fmt.Errorf("this needs root and loop devices: %w", err)
	}
	control.Close()
	v := &Volume{dir: dir, image: dir + ".img"}
	if err := errors.Join(os.MkdirAll(dir, 0o755), os.WriteFile(v.image, nil, 0o644), os.Truncate(v.image, size)); err != nil {
		return nil, err
	}
	// The image reads as zeros already, so nothing needs clearing, now or later.
	if err := run("mkfs.ext4", "-q", "-F", "-m", "0", "-N", "65536", "-E", "lazy_itable_init=1,lazy_journal_init=1", v.image); err != nil {
		return nil, err
	}
	return v, v.mount()
}

func (v *Volume) mount() error { return run("mount", "-o", "loop,noinit_itable", v.image, v.dir) }

// PowerOff stops the file system dead: data and metadata that were not synced
// are gone. Pause its user first, or it will live to see errors.
func (v *Volume) PowerOff() error {
	root, err := os.Open(v.dir)
	if err != nil {
		return err
	}
	defer root.Close()
	// Were nothing mounted here, the request would stop the machine's own disk.
	var own, parent unix.Stat_t
	if err := errors.Join(unix.Fstat(int(root.Fd()), &own), unix.Stat(filepath.Dir(v.dir), &parent)); err != nil {
		return err
	}
	if own.Dev == parent.Dev || unix.Major(uint64(own.Dev)) != loopMajor {
		return fmt.Errorf("%s is not a mounted volume", v.dir)
	}
	return unix.IoctlSetPointerInt(int(root.Fd()), ext4Shutdown, noLogFlush)
}

// PowerOn mounts what is left, once every user has ended.
func (v *Volume) PowerOn() error {
	if err := v.Close(); err != nil {
		return err
	}
	return v.mount()
}

// Fill takes all free space. Call it again to take what has been freed since.
func (v *Volume) Fill() error {
	ballast, err := os.OpenFile(v.ballast(), os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer ballast.Close()
	for size := int64(1 << 30); size >= 4096; {
		info, err := ballast.Stat()
		if err != nil {
			return err
		}
		switch err := unix.Fallocate(int(ballast.Fd()), 0, info.Size(), size); err {
		case unix.ENOSPC:
			size /= 8
		case nil, unix.EINTR:
		default:
			return err
		}
	}
	return nil
}

// Free undoes Fill.
func (v *Volume) Free() error { return os.Remove(v.ballast()) }

func (v *Volume) ballast() string { return filepath.Join(v.dir, "ballast") }

// Close unmounts the volume, and leaves its image.
func (v *Volume) Close() error {
	// The kernel may take a moment to close the files of a process that was killed.
	err := unix.Unmount(v.dir, 0)
	for tries := 0; err == unix.EBUSY && tries < 100; tries++ {
		time.Sleep(50 * time.Millisecond)
		err = unix.Unmount(v.dir, 0)
	}
	return err
}

func run(name string, args ...string) error {
	if output, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, bytes.TrimSpace(output))
	}
	return nil
}
