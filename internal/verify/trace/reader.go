package trace

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/klauspost/compress/s2"
)

const (
	binarySuffix = ".trace"
	jsonSuffix   = ".jsonl"
)

// Find returns the trace files in and under paths.
func Find(paths ...string) ([]string, error) {
	var files []string
	for _, root := range paths {
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if ext := filepath.Ext(path); err == nil && !entry.IsDir() && (ext == binarySuffix || ext == jsonSuffix) {
				files = append(files, path)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	if len(files) == 0 {
		return nil, fmt.Errorf("no %s or %s file is in %v", binarySuffix, jsonSuffix, paths)
	}
	slices.Sort(files)
	return slices.Compact(files), nil
}

// Reader reads one file in either form.
type Reader struct {
	Header Header

	file  *os.File
	count int
	next  func() ([]byte, error)
}

// Open reads the header of the file at path.
func Open(path string) (*Reader, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	r := &Reader{file: file, count: 1, next: binaryRecords(file)}
	if filepath.Ext(path) == jsonSuffix {
		r.next = jsonRecords(file)
	}
	first, err := r.next()
	if err == nil {
		r.Header, err = parseHeader(first)
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}

// Next returns the next item, or io.EOF after the last.
func (r *Reader) Next() (Item, error) {
	record, err := r.NextRecord()
	if err != nil {
		return Item{}, err
	}
	item, err := Parse(record)
	return item, r.locate(err)
}

// NextRecord is Next without Parse, so that other goroutines can share that
// work. The bytes are valid until the next call.
func (r *Reader) NextRecord() ([]byte, error) {
	r.count++
	record, err := r.next()
	return record, r.locate(err)
}

// Close releases the file.
func (r *Reader) Close() error { return r.file.Close() }

// Parse decodes a record from NextRecord.
func Parse(record []byte) (Item, error) {
	if len(record) > 0 && record[0] >= ' ' {
		return parseLine(record)
	}
	x, err := ParseExchange(record)
	return Item{Exchange: x}, err
}

func (r *Reader) locate(err error) error {
	if err == nil || err == io.EOF {
		return err
	}
	return fmt.Errorf("%s, record %d: %w", r.file.Name(), r.count, err)
}

func binaryRecords(file io.Reader) func() ([]byte, error) {
	in := bufio.NewReader(s2.NewReader(file))
	var record []byte
	return func() ([]byte, error) {
		size, err := binary.ReadUvarint(in)
		switch {
		case err == nil && size == 0:
			return nil, io.EOF
		case err == nil && size > maxRecordSize:
			return nil, errMalformed
		case err == nil:
			record = slices.Grow(record[:0], int(size))[:size]
			_, err = io.ReadFull(in, record)
		}
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, errors.New("the file is cut short: its writer was never closed")
		}
		return record, err
	}
}

func jsonRecords(file io.Reader) func() ([]byte, error) {
	lines := bufio.NewScanner(file)
	lines.Buffer(nil, maxRecordSize)
	return func() ([]byte, error) {
		for lines.Scan() {
			if text := bytes.TrimSpace(lines.Bytes()); len(text) > 0 {
				return text, nil
			}
		}
		if err := lines.Err(); err != nil {
			return nil, err
		}
		return nil, io.EOF
	}
}
