package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strconv"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const hashSize = 16

func sum(data []byte) []byte {
	whole := sha256.Sum256(data)
	return whole[:hashSize]
}

func hash(data []byte) string { return hex.EncodeToString(sum(data)) }

// These fail only for bad options.
var (
	encoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<20), zstd.WithEncoderCRC(false))
		return e
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(4<<30))
		return d
	})
)

// ErrBroken is wrapped by the errors that mean that a backup is not as it was written.
var ErrBroken = errors.New("the backup is broken")

func broken(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrBroken, fmt.Sprintf(format, args...))
}

func brokenIfMissing(name string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return broken("%s is missing", name)
	}
	return err
}

func damaged(name string) error {
	return broken("%s is damaged or cut short: it fails its checksum", name)
}

// sizeMark comes before the stored size in the name of a part, or of an object of runs. Up to 1.1.0, names had none.
const sizeMark = "-size"

// checkSize finds an object that is cut short, without reading it.
func checkSize(name string, size int64) error {
	if _, rest, sized := strings.Cut(path.Base(name), sizeMark); sized && !strings.HasPrefix(rest, fmt.Sprint(size, "-")) {
		return broken("%s is damaged or cut short: it has %d bytes", name, size)
	}
	return nil
}

func (s Series) path(folder, name string) string { return path.Join(s.String(), folder, name) }

// pack compresses data in room, if that is large enough, and encrypts it if the series has a key.
func (s Series) pack(room, data []byte) ([]byte, error) {
	return s.Key.seal(encoder().EncodeAll(data, room))
}

// rooms spares each part of an image megabytes of fresh memory.
var rooms = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// unpack appends to buf what was packed.
func (s Series) unpack(buf, stored []byte) ([]byte, error) {
	compressed, err := s.Key.open(s.String(), stored)
	if err != nil {
		return nil, err
	}
	return decoder().DecodeAll(compressed, buf)
}

func (s Series) put(ctx context.Context, folder, prefix string, data []byte) (name string, err error) {
	room := rooms.Get().(*bytes.Buffer)
	room.Grow(encoder().MaxEncodedSize(len(data)))
	stored, err := s.pack(room.AvailableBuffer(), data)
	if err != nil {
		return "", err
	}
	if folder == dataFolder {
		prefix += sizeMark + strconv.Itoa(len(stored))
	}
	name = prefix + "-" + hash(stored)
	// A request that has failed may still be reading it.
	if err = s.Bucket.Put(ctx, s.path(folder, name), stored); err == nil {
		rooms.Put(room)
	}
	return name, err
}

func (s Series) get(ctx context.Context, folder, name string) ([]byte, error) {
	stored, err := s.fetch(ctx, folder, name)
	if err != nil {
		return nil, err
	}
	return s.unpack(nil, stored)
}

// CheckPart reads a part of an image, and returns its stored size. Its checksum vouches that it would decompress, which takes three times as long.
func (s Series) CheckPart(ctx context.Context, name string) (size int, _ error) {
	stored, err := s.fetch(ctx, dataFolder, name)
	if err == nil {
		_, err = s.Key.open(s.String(), stored)
	}
	return len(stored), err
}

func (s Series) fetch(ctx context.Context, folder, name string) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	full := s.path(folder, name)
	stored, err := s.read(ctx, full)
	switch {
	case err != nil:
		return nil, err
	case !strings.HasSuffix(name, "-"+hash(stored)):
		return nil, damaged(full)
	}
	return stored, nil
}

// Put stores a part of an image.
func (s Series) Put(ctx context.Context, stamp uint64, data []byte) (name string, err error) {
	return s.put(ctx, dataFolder, Timestamp(stamp), data)
}

// Get returns what Put or PutRuns stored.
func (s Series) Get(ctx context.Context, name string) ([]byte, error) {
	return s.getSections(ctx, name, 0, sections)
}
