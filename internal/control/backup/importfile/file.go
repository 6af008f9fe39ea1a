// Package importfile reads the files that `waybill import` takes: the lines of JSON that an export prints, and CSV.
// It checks each record, and every error names its line.
package importfile

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/record"
)

// Options say how to read a file. All but Now and Encoding are only for CSV.
type Options struct {
	// Now is the cluster's time. No event may be from later.
	Now uint64
	// Encoding is that of a file without a byte order mark, or "" for UTF-8.
	Encoding string
	// Key names the column of the keys, and Prefix goes before each of them.
	Key, Prefix string
	// These name columns. Any other is a counter if it has whole numbers, and a state if it has no numbers.
	Counters, States, Histories, Ignored []string
	// NoTotals says that no row sums up the others, and NoFinalNewline that the last line is whole although it has no line break.
	NoTotals, NoFinalNewline bool
	// TrimEvents drops the spaces before an event that has no quotes, as version 1.4.0 did.
	TrimEvents bool
	// decoded is set if the file is not in UTF-8. A decoder puts U+FFFD in the place of bad bytes, and reports no error.
	decoded bool
}

// A Piece is an encoded record.Piece, from the record that begins on some line.
type Piece struct {
	Line, Weight int
	Data         []byte
}

// Queued is a follow-up, or the commit of a part, that a cut has yet to apply.
type Queued struct {
	Line int
	*api.QueuedFollowUp
}

// Contents is what a file has besides its records.
type Contents struct {
	// Cut is the time of the backup's cut that the file is an export of, or 0.
	Cut uint64
	// Queued has each key's, in the order in which they apply.
	Queued map[string][]Queued
	// Refused counts the follow-ups that the old cluster had listed as refused.
	Refused int
	// Notes say how the file was understood, and what it has that can't be imported.
	Notes []string
}

// LineError is a fault in one line.
type LineError struct {
	Line int
	Err  error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }

func (e *LineError) Unwrap() error { return e.Err }

// peekSize is how much of a file's start tells its format.
const peekSize = 64 << 10

// Read gives visit the pieces of a file's records, in the file's order.
func Read(ctx context.Context, file io.Reader, options Options, visit func(Piece) error) (*Contents, error) {
	var decoder transform.Transformer = transform.Nop
	if options.Encoding != "" {
		encoding, err := htmlindex.Get(options.Encoding)
		if err != nil {
			return nil, fmt.Errorf("--encoding: %q is unknown: give a name such as windows-1252", options.Encoding)
		}
		if encoding != unicode.UTF8 { // That one's decoder would replace bad bytes in silence.
			decoder = encoding.NewDecoder()
		}
	}
	raw := bufio.NewReaderSize(file, 1<<20)
	mark, err := raw.Peek(2)
	if err != nil && err != io.EOF {
		return nil, err
	}
	options.decoded = decoder != transform.Nop || string(mark) == "\xff\xfe" || string(mark) == "\xfe\xff"
	in := bufio.NewReaderSize(transform.NewReader(raw, unicode.BOMOverride(decoder)), peekSize)
	start, err := in.Peek(peekSize)
	if err != nil && err != io.EOF {
		return nil, err
	}
	switch text := bytes.TrimSpace(start); {
	case len(text) == 0 && err == io.EOF:
		return nil, errors.New("the file is empty. If it comes from an export, that has failed or has found no record")
	case bytes.HasPrefix(start, []byte("PK\x03\x04")), bytes.IndexByte(start[:min(len(start), 16)], 0) >= 0, bytes.HasPrefix(start, []byte("\x1f\x8b")):
		return nil, &LineError{1, errors.New("this is no text: unpack it, save the sheet as CSV, or name its --encoding")}
	case bytes.HasPrefix(text, []byte("[")) && bytes.HasPrefix(bytes.TrimSpace(text[1:]), []byte("{")):
		return nil, &LineError{1, errors.New("this is a list in JSON, and an import needs one record on each line: convert it with jq -c '.[]'")}
	case !bytes.HasPrefix(text, []byte("{")):
		return readCSV(ctx, in, start, &options, visit)
	case cmp.Or(options.Key, options.Prefix) != "" || len(options.Counters)+len(options.States)+len(options.Histories)+len(options.Ignored) > 0:
		return nil, errors.New("the file has lines of JSON, and the flags for keys and columns are only for CSV")
	}
	return readJSON(ctx, in, options.Now, visit)
}

// Split appends the encoded pieces of a whole record.
func Split(pieces []Piece, line int, whole *record.Piece) []Piece {
	whole.Split(record.MaxPieceWeight, func(p *record.Piece) {
		weight := p.Weight()
		pieces = append(pieces, Piece{Line: line, Weight: weight, Data: p.Append(make([]byte, 0, weight/4))})
	})
	return pieces
}
