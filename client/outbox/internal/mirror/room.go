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

func (r *Room) measure() {
	if info, err := os.Stat(r.path); err == nil {
		r.size = int(info.Size())
	}
}

// Size returns how many bytes are held.
func (r *Room) Size() int { return r.size }

// Hold makes sure of at least so many bytes. If it fails, it keeps what it got.
func (r *Room) Hold(size int) error {
	if size <= r.size {
		return nil
	}
	file, err := os.OpenFile(r.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	r.measure()
	for zeros, n := make([]byte, growth), 0; r.size < size && err == nil; r.size += n {
		n, err = file.Write(zeros)
	}
	return errors.Join(err, file.Close())
}

// Shrink gives back all but so many bytes.
func (r *Room) Shrink(size int) {
	if size < r.size {
		_ = os.Truncate(r.path, int64(max(size, 0))) // If that fails, more is held than need be.
		r.measure()
	}
}

// AppendSize returns the most that appending a record of this length takes of the disk.
func AppendSize(length int) int { return 2 * (headerSize + length + growth + 4<<10) }
