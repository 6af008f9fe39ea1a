//go:build linux

package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// maxOpen is how many requests the kernel may have with the image at once.
const maxOpen = 4096

// image is a file whose reads are late.
type image struct {
	fs.Inode
	fd      int
	size    int64
	delay   time.Duration
	waiting chan read
}

type read struct {
	due  time.Time
	done chan struct{}
}

// release lets the reads go as they fall due. Go's own timers may be a whole millisecond late.
func (f *image) release() {
	for r := range f.waiting {
		for wait := time.Until(r.due); wait > 0; wait = time.Until(r.due) {
			span := syscall.NsecToTimespec(wait.Nanoseconds())
			_ = syscall.Nanosleep(&span, nil) // If a signal cuts it short, the loop goes on.
		}
		close(r.done)
	}
}

// serveImage returns the path of an empty image, which lives beside dir until stop is called.
func serveImage(dir string, size int64, delay time.Duration) (path string, stop func() error, err error) {
	home, err := os.MkdirTemp(filepath.Dir(dir), "slow-disk-")
	if err != nil {
		return "", nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, os.RemoveAll(home))
		}
	}()
	backing, err := os.Create(filepath.Join(home, "data"))
	if err != nil {
		return "", nil, err
	}
	// With no name, the data is gone however this process ends.
	if err := errors.Join(backing.Truncate(size), os.Remove(backing.Name())); err != nil {
		return "", nil, err
	}
	root, file := &fs.Inode{}, &image{fd: int(backing.Fd()), size: size, delay: delay, waiting: make(chan read, maxOpen)}
	go file.release()
	forever := 24 * time.Hour
	server, err := fs.Mount(home, root, &fs.Options{
		AttrTimeout: &forever, EntryTimeout: &forever,
		MountOptions: fuse.MountOptions{
			DirectMountStrict: true, MaxBackground: maxOpen, MaxWrite: 1 << 20, DisableXAttrs: true, DisableSplice: true,
			ExtraCapabilities: fuse.CAP_ASYNC_DIO,
		},
		OnAdd: func(ctx context.Context) {
			root.AddChild("image", root.NewPersistentInode(ctx, file, fs.StableAttr{}), false)
		},
	})
	if err != nil {
		return "", nil, err
	}
	return filepath.Join(home, "image"), func() error {
		// The loop device lets go of the image a while after it is detached.
		for deadline := time.Now().Add(time.Minute); ; {
			if err := server.Unmount(); err == nil {
				break
			} else if time.Now().After(deadline) {
				return err
			}
			time.Sleep(100 * time.Millisecond)
		}
		return errors.Join(backing.Close(), os.RemoveAll(home))
	}, nil
}

func (f *image) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o600, uint64(f.size)
	return 0
}

func (f *image) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, 0, 0
}

func (f *image) Read(_ context.Context, _ fs.FileHandle, into []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	done := make(chan struct{})
	f.waiting <- read{time.Now().Add(f.delay), done}
	n, err := syscall.Pread(f.fd, into, offset)
	if err != nil {
		return nil, fs.ToErrno(err)
	}
	<-done
	return fuse.ReadResultData(into[:n]), 0
}

func (f *image) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	n, err := syscall.Pwrite(f.fd, data, offset)
	return uint32(max(0, n)), fs.ToErrno(err)
}

func (f *image) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	return fs.ToErrno(syscall.Fdatasync(f.fd))
}

// Allocate gives the room of deleted files back.
func (f *image) Allocate(_ context.Context, _ fs.FileHandle, offset, size uint64, mode uint32) syscall.Errno {
	return fs.ToErrno(syscall.Fallocate(f.fd, mode, int64(offset), int64(size)))
}
