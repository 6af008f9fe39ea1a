package bucket

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/parcelwise/waybill/internal/base/durable"
)

type directory string

func (d directory) path(name string) string {
	return filepath.Join(string(d), filepath.FromSlash(name))
}

// Put begins again if its folder goes, as any worker's Delete removes one that is empty for a moment.
func (d directory) Put(_ context.Context, name string, data []byte) (err error) {
	// A link that leads nowhere fails so for ever.
	const tries = 100
	for range tries {
		if err = putFile(d.path(name), data); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return err
}

// putFile may run twice at once for a path, so each has a temporary file of its own.
func putFile(path string, data []byte) error {
	folder := filepath.Dir(path)
	if err := makeFolder(folder); err != nil {
		return err
	}
	file, err := os.CreateTemp(folder, filepath.Base(path)+".*.part")
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return durable.Sync(folder)
}

// makeFolder makes a folder and its parents, so that they survive a loss of power.
func makeFolder(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return durable.Sync(filepath.Dir(path))
}

func (d directory) Get(_ context.Context, name string) ([]byte, error) {
	return os.ReadFile(d.path(name))
}

func (d directory) GetRange(_ context.Context, name string, offset, size int64) ([]byte, error) {
	file, err := os.Open(d.path(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, size)
	n, err := file.ReadAt(data, offset)
	if err == io.EOF {
		err = nil
	}
	return data[:n], err
}

func (d directory) Stat(_ context.Context, name string) (int64, error) {
	info, err := os.Stat(d.path(name))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (d directory) List(_ context.Context, folder string) (items []Item, err error) {
	entries, err := os.ReadDir(d.path(folder))
	// A volume's lost+found is not ours to read.
	if errors.Is(err, fs.ErrNotExist) || folder == "lost+found" {
		return nil, nil
	}
	for _, e := range entries {
		// Put follows links, so this does too.
		link := e.Type() == fs.ModeSymlink
		switch info, err := os.Stat(filepath.Join(d.path(folder), e.Name())); {
		case err == nil:
			items = append(items, Item{Name: e.Name(), Folder: info.IsDir(), Link: link, Size: info.Size(), Modified: info.ModTime(), file: info})
		case link:
			items = append(items, Item{Name: e.Name(), Link: true})
		case e.Type().IsRegular() && MayBeDamage(err):
			items = append(items, Item{Name: e.Name(), Fault: err})
		case !errors.Is(err, fs.ErrNotExist):
			return nil, err
		}
	}
	return items, err
}

// Delete also removes the folders that it leaves empty, as S3 has none.
func (d directory) Delete(_ context.Context, name string) error {
	if err := os.Remove(d.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for folder := filepath.Dir(name); folder != "." && syscall.Rmdir(d.path(folder)) == nil; {
		folder = filepath.Dir(folder)
	}
	return nil
}
