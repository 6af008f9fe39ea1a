package mirror

import (
	"errors"
	"os"
)

// Room is a file of zeros that keeps a part of the disk from others, until the log needs it.
// It is never synced, and holds no data: what is lost of it is taken again.
type Room struct {
	path string
	size int
}

// Size returns how many bytes are known to be held.
func (r *Room) Size() int { return r.size }

// Hold makes sure of at least so many bytes. If it fails, it takes none.
func (r *Room) Hold(size int) error {
	if size <= r.size {
		return nil
	}
	file, err := os.OpenFile(r.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return errors.Join(err, file.Close())
	}
	r.size = int(info.Size())
	end, zeros := r.size, make([]byte, growth)
	for ; end < size && err == nil; end += growth {
		_, err = file.WriteAt(zeros, int64(end))
	}
	if err = errors.Join(err, file.Close()); err != nil {
		r.Shrink(r.size)
		return err
	}
	r.size = end
	return nil
}

// Shrink gives back all but so many bytes.
func (r *Room) Shrink(size int) {
	r.size = min(r.size, size)
	_ = os.Truncate(r.path, int64(r.size)) // If that fails, more is held than need be.
}
