package importfile

import (
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/record"
)

// mostTitleRows is how many rows may stand above the header.
const mostTitleRows = 20

// delimiters are in the order in which they are tried.
const delimiters = ",;\t|"

// newCSVReader drops the spaces before each cell if the file is spaced, which lets a quote follow them.
func newCSVReader(in io.Reader, delimiter rune, spaced bool) *csv.Reader {
	r := csv.NewReader(in)
	r.Comma, r.FieldsPerRecord, r.ReuseRecord = delimiter, -1, true
	r.TrimLeadingSpace = spaced && delimiter != '\t' // With tabs, this would swallow empty cells.
	return r
}

// A header is the first line that has the keys' column.
type header struct {
	line, offset int
	cells        []string
	delimiter    rune
	// spaced is set if spaces follow the delimiters. People type files so, and Excel and psql never save them so.
	spaced bool
}

// findHeader looks in the text's beginning. It returns nil if that has none.
func findHeader(start []byte, key string) *header {
	line, offset := 0, 0
	for text := range bytes.Lines(start) {
		if line++; line > mostTitleRows {
			break
		}
		for _, delimiter := range delimiters {
			cells, _ := newCSVReader(bytes.NewReader(start[offset:]), delimiter, true).Read() // A title need not be CSV.
			if len(bytes.TrimSpace(text)) > 0 && len(cells) > 1 && slices.ContainsFunc(cells, named(key)) {
				return &header{line, offset, cells, delimiter, bytes.Count(text, []byte(string(delimiter)+" ")) >= len(cells)-1}
			}
		}
		offset += len(text)
	}
	return nil
}

// named matches a header's cell with a name that the user has typed.
func named(name string) func(string) bool {
	return func(cell string) bool {
		// Each of several files that were joined may begin with a byte order mark.
		return strings.EqualFold(strings.TrimSpace(strings.TrimPrefix(cell, "\ufeff")), strings.TrimSpace(name))
	}
}

// A sheet turns rows into records. Rows that follow one another may have the same key, and then make one record.
type sheet struct {
	*Options
	columns []column
	key     int
	visit   func(Piece) error
	// whole is the record that began on line, or has no key.
	whole  record.Piece
	line   int
	pieces []Piece
	// rows counts the rows of records since the last header. The latest had the key above, and is on lastRow.
	rows, lastRow int
	above         string
}

// endsWithReturn matches a text whose first line ends with CR alone, as spreadsheets for the Macintosh save it. Its cells may still have LF.
var endsWithReturn = regexp.MustCompile(`^[^\r\n]*\r+([^\r\n]|$)`)

// returnsAsLineFeeds works on bytes, so that text which is not UTF-8 still gets its error.
type returnsAsLineFeeds struct{ io.Reader }

func (r returnsAsLineFeeds) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	for i := range n {
		if p[i] == '\r' {
			p[i] = '\n'
		}
	}
	return n, err
}

func readCSV(ctx context.Context, in io.Reader, start []byte, options *Options, visit func(Piece) error) (*Contents, error) {
	if endsWithReturn.Match(start) {
		start, in = bytes.ReplaceAll(start, []byte("\r"), []byte("\n")), returnsAsLineFeeds{in}
	}
	key := cmp.Or(options.Key, "key")
	h := findHeader(start, key)
	if h == nil {
		first, _, _ := bytes.Cut(bytes.TrimSpace(start), []byte("\n"))
		return nil, &LineError{1, fmt.Errorf("the file needs a header with the column %q and others, and begins with %.80q: name the keys' column with --key", key, bytes.TrimSpace(first))}
	}
	if err := checkTitle(start[:h.offset], h.delimiter, h.cells); err != nil {
		return nil, err
	}
	if _, err := io.CopyN(io.Discard, in, int64(h.offset)); err != nil {
		return nil, err
	}
	text, line := &lastByte{Reader: in}, 0
	s, r := &sheet{Options: options, visit: visit}, newCSVReader(text, h.delimiter, h.spaced || options.TrimEvents)
	for {
		cells, err := r.Read()
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, &LineError{h.line - 1 + bad.StartLine, bad.Err}
		} else if err == io.EOF {
			break
		} else if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		line, _ = r.FieldPos(0)
		line += h.line - 1
		if err := s.takeRow(line, cells, key); err != nil {
			return nil, err
		}
	}
	if text.last != '\n' && text.last != '\r' && (line == s.lastRow || line == h.line) && !options.NoFinalNewline {
		return nil, &LineError{line, errNoFinalNewline}
	}
	contents := &Contents{Notes: []string{s.describe()}}
	if h.line > 1 {
		contents.Notes = append(contents.Notes, fmt.Sprintf("the header is on line %d, and the lines above it are left out", h.line))
	}
	return contents, s.endRecord()
}

func (s *sheet) takeRow(line int, cells []string, key string) (err error) {
	switch {
	case slices.ContainsFunc(cells, func(cell string) bool { return !utf8.ValidString(cell) }):
		err = errors.New("the text is not UTF-8: save the file as CSV UTF-8, or name its encoding, such as --encoding windows-1252")
	case s.decoded && slices.ContainsFunc(cells, func(cell string) bool { return strings.Contains(cell, "\ufffd") }):
		err = errors.New("the text is not in the file's encoding: check --encoding, or save the file as CSV UTF-8")
	case slices.ContainsFunc(cells, func(cell string) bool { return strings.Contains(cell, "\x00") }):
		err = errors.New("the row has a NUL character, so the file may be damaged")
	case s.columns == nil:
		err = s.takeHeader(cells, key)
	case !slices.ContainsFunc(cells, isFilled), s.rows == 0 && isRule(cells):
	case isRule(cells):
		err = errors.New("the row has only dashes, and is not under the header: delete it")
	case len(cells) == 1 && footer.MatchString(cells[0]):
		err = s.checkFooter(cells[0])
	case len(cells) < len(s.columns) || slices.ContainsFunc(cells[len(s.columns):], isFilled):
		err = fmt.Errorf("the row has %d cells, and the header has %d", len(cells), len(s.columns))
	case named(key)(cells[s.key]) && slices.EqualFunc(s.columns, cells[:len(s.columns)], func(c column, cell string) bool { return named(c.name)(cell) }):
		s.rows = 0 // Files that were joined repeat their header.
	case s.mayBeHeader(cells):
		err = errors.New("this is a second header, which differs from the first: import each file by itself. If it is a record, rename the columns")
	default:
		rowKey := strings.TrimSpace(cells[s.key])
		if err := s.moveTo(line, rowKey); err != nil {
			return err
		}
		for i := 0; i < len(s.columns) && err == nil; i++ {
			err = s.columns[i].take(&s.whole, line, cells[i])
		}
		err = cmp.Or(err, s.checkTotal(rowKey, s.above, cells))
		s.rows, s.lastRow, s.above = s.rows+1, line, rowKey
	}
	if err != nil {
		return &LineError{line, err}
	}
	return nil
}

func isFilled(cell string) bool { return strings.TrimSpace(cell) != "" }

// rounded matches a long number that a spreadsheet has shortened.
var rounded = regexp.MustCompile(`^\d([.,]\d+)?[Ee]\+\d+$`)

// moveTo makes the record of a row's key the present one.
func (s *sheet) moveTo(line int, key string) error {
	switch {
	case key == "":
		return &LineError{line, fmt.Errorf("the column %q is empty, and each row needs a key", s.columns[s.key].name)}
	case strings.Contains(key, "+") && rounded.MatchString(key):
		return &LineError{line, fmt.Errorf("the key %q is a number that a spreadsheet has rounded: format the column as text, and fill it again", key)}
	}
	if key = s.Prefix + key; key == codec.ViewString(s.whole.Key) {
		return nil
	}
	err, p := s.endRecord(), &s.whole
	s.line, *p = line, record.Piece{Key: codec.View(key), Begins: true, Counters: p.Counters[:0], States: p.States[:0], Histories: p.Histories[:0]}
	return err
}

func (s *sheet) endRecord() error {
	if s.whole.Key == nil {
		return nil
	}
	if err := s.whole.Check(s.Now); err != nil {
		return &LineError{s.line, err}
	}
	s.pieces = Split(s.pieces[:0], s.line, &s.whole)
	for _, p := range s.pieces {
		if err := s.visit(p); err != nil {
			return err
		}
	}
	return nil
}
