package legacy

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/storage/wal"
)

// The first disks of format 2 have a shared log without checksums in its sectors. Numbers are little-endian, checksums are XXH64.
//
//	segment header   magic 4, version 4, number 8, salt 8, checksum 8
//	batch header     salt 8, position 8, body length 8, body checksum 8, checksum 8
//	batch body       for each record: length 4, payload
const (
	firstLogMagic = "WBWL\x01\x00\x00\x00"

	segmentHeaderSize, batchHeaderSize, recordHeaderSize = 32, 40, 4
)

func word(header []byte, n int) uint64 { return binary.LittleEndian.Uint64(header[8*n:]) }

func sealed(data []byte, size int) bool {
	return len(data) >= size && word(data, size/8-1) == xxhash.Sum64(data[:size-8])
}

func logSegments(files vfs.FS, dir string) (paths []string, _ error) {
	names, err := files.List(dir)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, ".log") {
			paths = append(paths, files.PathJoin(dir, name))
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return paths, err
}

func readStart(files vfs.FS, path string, size int64) ([]byte, error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, size))
}

// HasFirstLog reports whether a folder has such a log. It leaves any error for package wal to meet.
func HasFirstLog(files vfs.FS, dir string) bool {
	paths, err := logSegments(files, dir)
	if err != nil || len(paths) == 0 {
		return false
	}
	header, err := readStart(files, paths[0], segmentHeaderSize)
	return err == nil && sealed(header, segmentHeaderSize) && bytes.HasPrefix(header, []byte(firstLogMagic))
}

// ReplayFirstLog passes on the records of such a log from a position on, and returns its end. Only its last batch may be torn.
func ReplayFirstLog(files vfs.FS, dir string, from uint64, replay func(record []byte) error) (end uint64, _ error) {
	paths, err := logSegments(files, dir)
	r := logReader{from: from, replay: replay}
	for i := 0; err == nil && i < len(paths); i++ {
		var data []byte
		if data, err = readStart(files, paths[i], math.MaxInt64); err == nil {
			err = r.readSegment(data)
		}
	}
	if err == nil && !r.reached && from > 0 {
		return 0, r.damage()
	}
	return r.end, err
}

type logReader struct {
	from   uint64
	replay func(record []byte) error

	// number is the last segment's, and end the position after the last record.
	number, end    uint64
	begun, reached bool
}

func (r *logReader) damage() error {
	return fmt.Errorf("%w: it can't be read past position %d", wal.ErrDamaged, r.end)
}

func (r *logReader) readSegment(data []byte) error {
	if !sealed(data, segmentHeaderSize) || r.number > 0 && word(data, 1) != r.number+1 {
		return r.damage()
	}
	r.number = word(data, 1)
	salt, rest := data[16:24], data[segmentHeaderSize:]
	startsBatch := func(data []byte) bool { return bytes.HasPrefix(data, salt) && sealed(data, batchHeaderSize) }
	for startsBatch(rest) && word(rest, 2) <= uint64(len(rest)-batchHeaderSize) {
		body := rest[batchHeaderSize:][:word(rest, 2)]
		if word(rest, 3) != xxhash.Sum64(body) {
			break
		}
		if err := r.readBatch(word(rest, 1), body); err != nil {
			return err
		}
		rest = rest[batchHeaderSize+len(body):]
	}
	// A later batch would prove that the one which is not whole was synced.
	for at := 1; at < len(rest); at++ {
		if rest[at] == salt[0] && startsBatch(rest[at:]) {
			return r.damage()
		}
	}
	return nil
}

func (r *logReader) readBatch(position uint64, body []byte) error {
	if !r.begun {
		r.begun, r.end, r.reached = true, position, r.from == 0 || r.from == position
	}
	if position != r.end {
		return r.damage()
	}
	for r.end += batchHeaderSize; len(body) > 0; r.reached = r.reached || r.end == r.from {
		size := recordHeaderSize + int(binary.LittleEndian.Uint32(body))
		if r.reached {
			if err := r.replay(body[recordHeaderSize:size]); err != nil {
				return err
			}
		}
		body, r.end = body[size:], r.end+uint64(size)
	}
	return nil
}
