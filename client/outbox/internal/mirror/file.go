package mirror

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/gofrs/flock"
)

// A file is the magic, then frames, then zeros. A frame is a CRC-32C of the
// rest of it, its record's number, its record's length, and the record.
const (
	magic      = "waybill outbox 2\n"
	headerSize = 4 + 8 + 8
	// A file grows by this many zeros at a time, so that most syncs have no new length to save.
	growth = 32 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func appendFrame(buf []byte, number uint64, record []byte) []byte {
	start := len(buf)
	buf = append(buf, 0, 0, 0, 0)
	buf = binary.LittleEndian.AppendUint64(buf, number)
	buf = binary.LittleEndian.AppendUint64(buf, uint64(len(record)))
	buf = append(buf, record...)
	binary.LittleEndian.PutUint32(buf[start:], crc32.Checksum(buf[start+4:], castagnoli))
	return buf
}

// contents is what was found in one file.
type contents struct {
	valid   []byte // the file, up to the end of the last good frame
	records [][]byte
	number  uint64 // of the last record
	whole   bool   // only zeros follow valid
}

// continues reports whether c has the last record of older, if there is any.
func (c contents) continues(older contents) bool {
	if len(older.records) == 0 {
		return true
	}
	ahead := c.number - older.number
	return ahead < uint64(len(c.records)) && bytes.Equal(c.records[len(c.records)-1-int(ahead)], older.records[len(older.records)-1])
}

func parse(data []byte) contents {
	c := contents{}
	rest, ok := bytes.CutPrefix(data, []byte(magic))
	if !ok {
		return c
	}
	for len(rest) >= headerSize {
		number, length := binary.LittleEndian.Uint64(rest[4:]), binary.LittleEndian.Uint64(rest[12:])
		if length > uint64(len(rest)-headerSize) || len(c.records) > 0 && number != c.number+1 {
			break
		}
		frame := rest[:headerSize+length]
		if crc32.Checksum(frame[4:], castagnoli) != binary.LittleEndian.Uint32(frame) {
			break
		}
		c.records, c.number, rest = append(c.records, frame[headerSize:]), number, rest[len(frame):]
	}
	c.valid = data[:len(data)-len(rest)]
	c.whole = len(bytes.TrimLeft(rest, "\x00")) == 0
	return c
}

// logFile is one of the two files. It is opened for each change, which costs little beside the sync.
type logFile struct {
	path string
	lock *flock.Flock // nil while there is no such file
	size int64        // of the magic and the frames that count
	end  int64        // of the zeros, which keep a part of the disk from other programs
	// owed is what the file must hold, while it is being overwritten and may be torn.
	owed []byte
}

// IsDiskFull reports whether err is for lack of room.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// write puts frame behind the others, and syncs it. It leaves size to the caller.
func (f *logFile) write(frame []byte) error {
	if f.size+int64(len(frame)) > f.end {
		frame = slices.Concat(frame, make([]byte, growth))
	}
	return f.writeAt(f.size, frame)
}

func (f *logFile) grow(length int64) error {
	if length <= f.end {
		return nil
	}
	return f.writeAt(f.end, make([]byte, length+growth-f.end))
}

func (f *logFile) writeAt(at int64, data []byte) error {
	if err := f.checkPath(); err != nil {
		return err
	}
	err := change(f.path, 0, func(file *os.File) error {
		_, err := file.WriteAt(data, at)
		return err
	})
	if err == nil {
		f.end = max(f.end, at+int64(len(data)))
	}
	return err
}

// refill makes data and zeros all that the file holds from an offset on.
func (f *logFile) refill(at int64, data []byte) error {
	if err := f.checkPath(); err != nil {
		return err
	}
	try := func() error {
		if err := os.Truncate(f.path, f.end); err != nil {
			return err
		}
		return f.writeAt(at, padded(data, f.end-at))
	}
	if err := try(); !IsDiskFull(err) {
		return err
	}
	f.end = at // Some file systems need room even to overwrite. There the zeros are given up.
	return try()
}

func padded(data []byte, length int64) []byte {
	return slices.Concat(data, make([]byte, max(length-int64(len(data)), 0)))
}

// cutBack drops all that follows the frames that count, and syncs the file and its name.
func (f *logFile) cutBack() error {
	if err := f.refill(f.size, nil); err != nil {
		return err
	}
	return syncDir(f.path)
}

// overwrite gives the file what it is owed, if anything, in the blocks that it has.
func (f *logFile) overwrite() error {
	if f.owed == nil {
		return nil
	}
	if err := f.refill(0, f.owed); err != nil {
		return err
	}
	f.size, f.owed = int64(len(f.owed)), nil
	return nil
}

// replace gives the file other contents and at least this length, in one step.
func (f *logFile) replace(data []byte, length int64) error {
	if err := f.checkPath(); err != nil {
		return err
	}
	temp := f.path + ".new"
	err := change(temp, os.O_CREATE|os.O_TRUNC, func(file *os.File) error {
		_, err := file.Write(padded(data, length))
		return err
	})
	var lock *flock.Flock
	if err == nil {
		lock, err = acquire(temp, 0)
	}
	if err == nil {
		err = os.Rename(temp, f.path)
	}
	if err != nil {
		_ = os.Remove(temp) // It only takes up room.
		return errors.Join(err, release(lock))
	}
	_ = release(f.lock) // That file is gone.
	f.lock = lock
	f.size, f.end = int64(len(data)), max(int64(len(data)), length)
	return syncDir(f.path)
}

func change(path string, flags int, do func(*os.File) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|flags, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(do(file), file.Sync(), file.Close())
}

func syncDir(path string) error {
	parent, _ := filepath.Split(path)
	dir, err := os.Open(parent)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
