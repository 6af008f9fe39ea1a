package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/durable"
)

const (
	segmentSuffix = ".log"
	scratchName   = "new.tmp" // a new segment until its header is durable

	writeCategory vfs.DiskWriteCategory = "waybill-log"
)

// directory knows the log's files by name.
type directory struct {
	fs     vfs.FS
	path   string
	handle vfs.File
	mark   // DropBefore's to change
	spares spares
	// firstFileSize is how long a new file is made.
	firstFileSize int64
}

func openDirectory(files vfs.FS, path string) (*directory, error) {
	if err := makeDurable(files, path); err != nil {
		return nil, err
	}
	handle, err := files.OpenDir(path)
	if err != nil {
		return nil, err
	}
	// An earlier process may have died between a rename and its sync.
	if err := handle.Sync(); err != nil {
		return nil, errors.Join(err, handle.Close())
	}
	return &directory{fs: files, path: path, handle: handle, mark: mark{first: 1, hasStart: true}}, nil
}

// makeDurable creates a directory and its missing parents so that they survive
// a loss of power.
func makeDurable(files vfs.FS, path string) error {
	parent := files.PathDir(files.PathJoin(path))
	if _, err := files.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != path {
		if err := makeDurable(files, parent); err != nil {
			return err
		}
	}
	if err := files.MkdirAll(path, 0o755); err != nil {
		return err
	}
	return durable.SyncOn(files, parent)
}

func (d *directory) name(number uint64, suffix string) string {
	return d.fs.PathJoin(d.path, fmt.Sprintf("%016x%s", number, suffix))
}

// parseNumber reads a number as it is written in file names.
func parseNumber(digits string) (number uint64, ok bool) {
	number, err := strconv.ParseUint(digits, 16, 64)
	return number, err == nil && len(digits) == 16
}

// segmentsIn returns the numbers of the segments among names, in order.
func segmentsIn(names []string) []uint64 {
	var numbers []uint64
	for _, name := range names {
		digits, isSegment := strings.CutSuffix(name, segmentSuffix)
		if number, ok := parseNumber(digits); isSegment && ok {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

// list returns the numbers of the log's segments, which have no gaps, and the
// files that an interrupted DropBefore left behind.
func (d *directory) list() (numbers []uint64, litter []string, err error) {
	names, err := d.fs.List(d.path)
	if err != nil {
		return nil, nil, err
	}
	if marks := marksIn(names); len(marks) > 0 {
		d.mark = marks[len(marks)-1]
		for _, older := range marks[:len(marks)-1] {
			litter = append(litter, d.fs.PathJoin(d.path, older.file))
		}
	}
	for _, number := range segmentsIn(names) {
		switch expected := d.first + uint64(len(numbers)); {
		case number < d.first:
			litter = append(litter, d.name(number, segmentSuffix))
		case number == expected:
			numbers = append(numbers, number)
		default:
			return nil, nil, damaged("segment %d is missing", expected)
		}
	}
	return numbers, litter, nil
}

func (d *directory) openSegments(numbers []uint64) ([]*segment, error) {
	var segments []*segment
	for _, number := range numbers {
		file, err := d.fs.OpenReadWrite(d.name(number, segmentSuffix), writeCategory)
		if err != nil {
			return nil, errors.Join(err, closeAll(segments))
		}
		s := &segment{file: file, number: number}
		segments = append(segments, s)
		if err := s.load(); err != nil {
			return nil, errors.Join(err, closeAll(segments))
		}
	}
	return segments, nil
}

func (d *directory) close() error {
	return errors.Join(closeAll(d.spares.ready), d.handle.Close())
}
