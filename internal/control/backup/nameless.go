package backup

import (
	"errors"
	"io"
	"math"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// newNamelessFile returns a file in dir of which nothing stays behind, however the process ends.
func newNamelessFile(dir string) (*os.File, error) {
	file, err := os.CreateTemp(dir, "waybill-")
	if err != nil {
		return nil, noScratch(err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// namelessFS is the file system of a scratch store. The names are in memory, and
// the contents in nameless files. It has only what a new store needs: a file is written once, and then read.
type namelessFS struct {
	vfs.FS
	dir string
	// contents has an *os.File for each name.
	contents sync.Map
}

func newNamelessFS(dir string) *namelessFS { return &namelessFS{FS: vfs.NewMem(), dir: dir} }

func (fs *namelessFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	content, err := newNamelessFile(fs.dir)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	release(fs.contents.Swap(name, content))
	return withContent(file, content), nil
}

func (fs *namelessFS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name)
	if content, has := fs.contents.Load(name); has && err == nil {
		return withContent(file, content.(*os.File)), nil
	}
	return file, err
}

func (fs *namelessFS) Rename(from, to string) error {
	if content, has := fs.contents.LoadAndDelete(from); has {
		release(fs.contents.Swap(to, content))
	}
	return fs.FS.Rename(from, to)
}

func (fs *namelessFS) Remove(name string) error {
	release(fs.contents.LoadAndDelete(name))
	return fs.FS.Remove(name)
}

// count returns how many descriptors it holds.
func (fs *namelessFS) count() (files int) {
	for range fs.contents.Range {
		files++
	}
	return files
}

// close gives back all the room.
func (fs *namelessFS) close() {
	for name := range fs.contents.Range {
		release(fs.contents.LoadAndDelete(name))
	}
}

func release(content any, has bool) {
	if has {
		_ = content.(*os.File).Close() // Nothing more is read from it.
	}
}

// namelessFile leaves all but its bytes to the file in memory, so it is never synced.
type namelessFile struct {
	vfs.File
	content *os.File
	reader  io.Reader
}

func withContent(file vfs.File, content *os.File) vfs.File {
	return &namelessFile{file, content, io.NewSectionReader(content, 0, math.MaxInt64)}
}

func (f *namelessFile) Read(p []byte) (int, error)              { return f.reader.Read(p) }
func (f *namelessFile) ReadAt(p []byte, at int64) (int, error)  { return f.content.ReadAt(p, at) }
func (f *namelessFile) Write(p []byte) (int, error)             { return f.content.Write(p) }
func (f *namelessFile) WriteAt(p []byte, at int64) (int, error) { return f.content.WriteAt(p, at) }
