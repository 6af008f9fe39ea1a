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

// image is a file whose reads and writes are late.
//
// The loop device has one worker, which passes nothing on while it waits for a flush or a discard.
// No real disk stops reading for those, so both return at once, and a sync pays for its writes instead.
type image struct {
	fs.Inode
	fd      int
	size    int64
	delay   time.Duration
	waiting chan request
	holes   *holes
}

type request struct {
	due  time.Time
	done chan struct{}
}

// begin returns a channel that is closed once the delay has passed.
func (f *image) begin() <-chan struct{} {
	done := make(chan struct{})
	f.waiting <- request{time.Now().Add(f.delay), done}
	return done
}

// release lets the requests go as they fall due. Go's own timers may be a whole millisecond late.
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
	root, file := &fs.Inode{}, &image{fd: int(backing.Fd()), size: size, delay: delay, waiting: make(chan request, maxOpen)}
	file.holes = newHoles(file.fd)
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
		file.holes.await(0, size)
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
	done := f.begin()
	f.holes.await(offset, int64(len(into)))
	n, err := syscall.Pread(f.fd, into, offset)
	if err != nil {
		return nil, fs.ToErrno(err)
	}
	<-done
	return fuse.ReadResultData(into[:n]), 0
}

func (f *image) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	done := f.begin()
	f.holes.await(offset, int64(len(data)))
	n, err := syscall.Pwrite(f.fd, data, offset)
	<-done
	return uint32(max(0, n)), fs.ToErrno(err)
}

// Fsync tells the kernel not to ask again. The image does not outlive this process.
func (f *image) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno { return syscall.ENOSYS }

// Allocate gives the room of deleted files back.
func (f *image) Allocate(_ context.Context, _ fs.FileHandle, offset, size uint64, mode uint32) syscall.Errno {
	f.holes.punch(mode, int64(offset), int64(size))
	return 0
}
