package node

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/parcelwise/waybill/internal/storage/directory"
)

const (
	// The ballast is this share of the disk, up to maxBallast. It comes and goes in steps.
	ballastShare, maxBallast = 64, 16 << 20
	ballastStep              = 64 << 10
	// It leaves so much free as it grows, for the catalog, which can't draw on it.
	besideBallast = 1 << 20
)

// ballast is a file that holds room for the node, as any program may take what is only free.
// It gives up no more than a write needs, so that such a program gains little at a time: journal/ballast.md.
type ballast struct {
	root string
	// wasWhole is set once this run has had all the room that a starved start waits for.
	wasWhole atomic.Bool

	mu sync.Mutex
	// zerosAreFree is set if written zeros took no room either, as where they are compressed.
	zerosAreFree bool
}

func ballastFor(disk uint64) uint64 {
	return min(disk/ballastShare, maxBallast) / ballastStep * ballastStep
}

// held returns the room that the ballast could give up. A copy of the file may have no blocks.
func (b *ballast) held() uint64 {
	info, err := os.Stat(directory.Ballast(b.root))
	if err != nil {
		return 0
	}
	return uint64(min(info.Size(), 512*info.Sys().(*syscall.Stat_t).Blocks))
}

// fill takes what it can of the room that the ballast lacks. It fails unless that is all.
func (b *ballast) fill() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	disk, err := vfs.Default.GetDiskUsage(b.root)
	if err != nil {
		return err
	}
	held, whole := b.held(), ballastFor(disk.TotalBytes)
	size := min(whole, held+min(whole, max(disk.AvailBytes, besideBallast)-besideBallast)/ballastStep*ballastStep)
	if size != held {
		file, err := os.OpenFile(directory.Ballast(b.root), os.O_WRONLY|os.O_CREATE, 0o644)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Truncate(int64(min(size, held))), b.grow(file, held, size), file.Close()); err != nil {
			return err
		}
	}
	if size < whole {
		return syscall.ENOSPC
	}
	b.wasWhole.Store(true)
	return nil
}

// grow gives the file blocks up to size. Without fallocate, as on ext3, only a write does that.
func (b *ballast) grow(file *os.File, from, size uint64) error {
	if err := fileutil.Preallocate(file, int64(size), true); err != nil || b.held() == size || b.zerosAreFree {
		return err
	}
	for zeros := make([]byte, ballastStep); from < size; from += ballastStep {
		if _, err := file.WriteAt(zeros[:min(ballastStep, size-from)], int64(from)); err != nil {
			return err
		}
	}
	b.zerosAreFree = b.held() < size
	return nil
}

// spend repeats a change to the disk for as long as that lacks room, and the ballast has some.
func (b *ballast) spend(change func() error) error {
	for {
		if err := change(); err == nil || !isFull(err) || !b.shed() {
			return err
		}
	}
}

func (b *ballast) shed() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	held := int64(b.held())
	return held > 0 && os.Truncate(directory.Ballast(b.root), max(held-ballastStep, 0)) == nil
}

// ballasted is a file system whose writes draw on a ballast. A sync does not, as one that has failed can't be repeated.
type ballasted struct {
	vfs.FS
	ballast *ballast
}

// Unwrap implements vfs.FS.
func (d ballasted) Unwrap() vfs.FS { return d.FS }

// Create implements vfs.FS.
func (d ballasted) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.open(func() (vfs.File, error) { return d.FS.Create(name, category) })
}

// OpenReadWrite implements vfs.FS.
func (d ballasted) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.open(func() (vfs.File, error) { return d.FS.OpenReadWrite(name, category, options...) })
}

// Rename implements vfs.FS.
func (d ballasted) Rename(from, to string) error {
	return d.ballast.spend(func() error { return d.FS.Rename(from, to) })
}

// MkdirAll implements vfs.FS.
func (d ballasted) MkdirAll(dir string, perm os.FileMode) error {
	return d.ballast.spend(func() error { return d.FS.MkdirAll(dir, perm) })
}

func (d ballasted) open(open func() (vfs.File, error)) (vfs.File, error) {
	file := ballastedFile{ballast: d.ballast}
	if err := d.ballast.spend(func() (err error) { file.File, err = open(); return err }); err != nil {
		return nil, err
	}
	return file, nil
}

type ballastedFile struct {
	vfs.File
	ballast *ballast
}

func (f ballastedFile) Write(p []byte) (n int, err error) {
	err = f.ballast.spend(func() error {
		more, err := f.File.Write(p[n:])
		n += more
		return err
	})
	return n, err
}

func (f ballastedFile) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.ballast.spend(func() (err error) {
		n, err = f.File.WriteAt(p, offset)
		return err
	})
	return n, err
}
