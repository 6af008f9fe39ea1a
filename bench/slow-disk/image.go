//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// serveImage returns the path of an empty file whose reads and writes are late. It lives beside dir until stop is called.
func serveImage(dir string, size int64, delay time.Duration) (path string, stop func() error, err error) {
	backing, err := os.CreateTemp(filepath.Dir(dir), "slow-disk-")
	if err != nil {
		return "", nil, err
	}
	// With no name, the data is gone however this process ends. The name passes to the image.
	path = backing.Name()
	if err := errors.Join(backing.Truncate(size), os.Remove(path), os.WriteFile(path, nil, 0o600)); err != nil {
		return "", nil, err
	}
	device, err := syscall.Open("/dev/fuse", syscall.O_RDWR|syscall.O_CLOEXEC, 0)
	if err == nil {
		err = syscall.Mount("slow-disk", path, "fuse", 0, fmt.Sprintf("fd=%d,rootmode=%o,user_id=0,group_id=0", device, syscall.S_IFREG))
	}
	if err != nil {
		return "", nil, errors.Join(fmt.Errorf("FUSE: %w", err), os.Remove(path))
	}
	s := &server{device: device, data: int(backing.Fd()), size: size, delay: delay, late: make(chan *reply, maxOpen)}
	s.start()
	return path, func() error {
		// The loop device lets go of the image a while after it is detached.
		for deadline := time.Now().Add(time.Minute); ; {
			if err := syscall.Unmount(path, 0); err == nil {
				break
			} else if time.Now().After(deadline) {
				return err
			}
			time.Sleep(100 * time.Millisecond)
		}
		s.holes.await(0, size)
		return errors.Join(backing.Close(), os.Remove(path))
	}, nil
}
