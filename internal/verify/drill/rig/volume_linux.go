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

// Volume is a real ext4 file system on a disk with a volatile write cache.
//
// The disk is a loop device, whose image lies in a second file system. That
// one's page cache is the disk's cache: a flush of the disk syncs the image.
// With one layer alone, a direct write that was never synced would survive.
type Volume struct {
	files, disk layer
}

// layer is an ext4 file system in a sparse file.
type layer struct {
	image, dir string
}

// NewVolume mounts a new file system at dir. It is kept in dir + ".img".
func NewVolume(dir string, size int64) (*Volume, error) {
	if !Isolated() {
		return nil, errNotIsolated
	}
	control, err := os.OpenFile("/dev/loop-control", os.O_RDWR, 0)
	if err != nil {
		return nil, fmt.Errorf("this needs root and loop devices: %w", err)
	}
	control.Close()
	v := &Volume{disk: layer{dir + ".img", dir + ".disk"}}
	v.files = layer{filepath.Join(v.disk.dir, "files.img"), dir}
	if err := v.disk.create(2 * size); err != nil {
		return nil, err
	}
	return v, v.files.create(size)
}

// PowerOff stops the volume dead: data and metadata that were not synced are
// gone. Pause its user first, or it will live to see errors.
// The disk goes first, so that nothing can flush it on the way down.
func (v *Volume) PowerOff() error { return errors.Join(v.disk.shutDown(), v.files.shutDown()) }

// PowerOn mounts what is left, once every user has ended.
func (v *Volume) PowerOn() error { return v.unmounted(func() error { return nil }) }

// Save copies the whole disk, which must have no users.
func (v *Volume) Save() error {
	return v.unmounted(func() error { return run("cp", "--sparse=always", v.disk.image, v.disk.image+".saved") })
}

// RollBack puts back the disk that Save copied. Its files can't be told from the originals.
func (v *Volume) RollBack() error {
	return v.unmounted(func() error { return os.Rename(v.disk.image+".saved", v.disk.image) })
}

func (v *Volume) unmounted(do func() error) error {
	if err := v.Close(); err != nil {
		return err
	}
	return errors.Join(do(), v.disk.mount(), v.files.mount())
}

// Close unmounts the volume, and leaves its image.
func (v *Volume) Close() error { return errors.Join(v.files.unmount(), v.disk.unmount()) }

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

func (v *Volume) ballast() string { return filepath.Join(v.files.dir, "ballast") }

func (l layer) create(size int64) error {
	if err := errors.Join(os.MkdirAll(l.dir, 0o755), os.WriteFile(l.image, nil, 0o644), os.Truncate(l.image, size)); err != nil {
		return err
	}
	// The image reads as zeros already, so nothing needs clearing, now or later.
	if err := run("mkfs.ext4", "-q", "-F", "-m", "0", "-N", "65536", "-E", "lazy_itable_init=1,lazy_journal_init=1", l.image); err != nil {
		return err
	}
	return l.mount()
}

func (l layer) mount() error {
	return run("mount", "-t", "ext4", "-o", "loop,noinit_itable", l.image, l.dir)
}

func (l layer) shutDown() error {
	root, err := os.Open(l.dir)
	if err != nil {
		return err
	}
	defer root.Close()
	// Were nothing mounted here, the request would stop the machine's own disk.
	var own, parent unix.Stat_t
	if err := errors.Join(unix.Fstat(int(root.Fd()), &own), unix.Stat(filepath.Dir(l.dir), &parent)); err != nil {
		return err
	}
	if own.Dev == parent.Dev || unix.Major(uint64(own.Dev)) != loopMajor {
		return fmt.Errorf("%s is not a mounted volume", l.dir)
	}
	return unix.IoctlSetPointerInt(int(root.Fd()), ext4Shutdown, noLogFlush)
}

func (l layer) unmount() error {
	// The kernel may take a moment to close a killed process's files, or to free a loop device.
	err := unix.Unmount(l.dir, 0)
	for tries := 0; err == unix.EBUSY && tries < 1000; tries++ {
		time.Sleep(10 * time.Millisecond)
		err = unix.Unmount(l.dir, 0)
	}
	return err
}

func run(name string, args ...string) error {
	if output, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, bytes.TrimSpace(output))
	}
	return nil
}
