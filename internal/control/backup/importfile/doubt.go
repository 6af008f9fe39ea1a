package importfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// An import can't be undone. So a line of CSV that is not clearly a header, a record or a known ornament is an error.

// checkTitle refuses a line above the header that is nearly as full as a row.
func checkTitle(above []byte, delimiter rune, header []string) error {
	number := 0
	for text := range bytes.Lines(above) {
		number++
		cells, _ := newCSVReader(bytes.NewReader(text), delimiter, true).Read() // A title need not be CSV.
		if filled := count(cells, isFilled); filled > 1 && filled >= count(header, isFilled)-1 && !isRule(cells) {
			return &LineError{number, errors.New("this line is above the header, and looks like a row: delete it, or move the header above it")}
		}
	}
	return nil
}

func count(cells []string, test func(string) bool) (n int) {
	for _, cell := range cells {
		if test(cell) {
			n++
		}
	}
	return n
}

// isRule reports whether a row has nothing but dashes, as SQL Server's sqlcmd prints under the header.
func isRule(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return isFilled(strings.Trim(strings.TrimSpace(cell), "-")) })
}

// footer matches what PostgreSQL may print after the last row.
var footer = regexp.MustCompile(`^(?:\\\.|\((\d+) rows?\))$`)

func (s *sheet) checkFooter(text string) error {
	if counted := footer.FindStringSubmatch(text)[1]; counted != "" && counted != strconv.Itoa(s.rows) {
		return fmt.Errorf("the footer counts %s rows, and the file has %d under its header, so some may be missing: save the table again", counted, s.rows)
	}
	return nil
}

// mayBeHeader reports whether a row begins another file, names the keys' column, or has mostly names of columns.
func (s *sheet) mayBeHeader(cells []string) bool {
	key := cells[s.key]
	if strings.HasPrefix(cells[0], "\ufeff") || named(s.columns[s.key].name)(key) {
		return true
	}
	names := count(cells, func(cell string) bool {
		return isFilled(cell) && slices.ContainsFunc(s.columns, func(c column) bool { return named(c.name)(cell) })
	})
	return names == len(s.columns) || names > 1 && 2*names > len(s.columns) && !hasDigit(key)
}

func hasDigit(text string) bool { return strings.ContainsFunc(text, unicode.IsDigit) }

// totalLabel matches the commonest labels of a row that sums up the others.
var totalLabel = regexp.MustCompile(`(?i)(totals?|sum|summe|gesamt):?$`)

// checkTotal refuses a row that has the sum of a counter's rows above, unless its key or its texts show that it is a record.
func (s *sheet) checkTotal(key, above string, cells []string) error {
	var summed *column
	hasText := false
	for i := range s.columns {
		c, value := &s.columns[i], strings.TrimSpace(cells[i])
		hasText = hasText || value != "" && (c.role == asState || c.role == asHistory)
		if total, err := strconv.ParseInt(value, 10, 64); c.role == asCounter && err == nil && total != 0 {
			if total == c.sum && (c.summands > 1 || totalLabel.MatchString(key)) {
				summed = c
			}
			c.sum, c.summands = c.sum+total, c.summands+1
		}
	}
	if summed == nil || s.NoTotals || !totalLabel.MatchString(key) && (hasText || alike(key, above)) {
		return nil
	}
	return fmt.Errorf("%q has the sum of the rows above, so %q may be a spreadsheet's total: delete the row, or give --no-totals if it is a record", summed.name, key)
}

// alike reports whether two keys seem to be of one series.
func alike(a, b string) bool {
	return hasDigit(a) == hasDigit(b) && strings.Count(a, " ") == strings.Count(b, " ") && (hasDigit(a) || len(a) == len(b))
}

// lastByte remembers how the text that was read ends.
type lastByte struct {
	io.Reader
	last byte
}

func (r *lastByte) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if n > 0 {
		r.last = p[n-1]
	}
	return n, err
}

var errNoFinalNewline = errors.New("the last line has no line break, so the file may be cut short within it: " +
	"copy the file again, or give --no-final-newline if that line is whole")
