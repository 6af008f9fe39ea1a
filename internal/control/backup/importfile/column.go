package importfile

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/escape"
	"github.com/parcelwise/waybill/internal/model/record"
)

// A role says what a column of CSV becomes.
type role string

const (
	// undecided is the role of a column that no flag names, until its first value.
	undecided role = "empty"
	asKey     role = "the key"
	asCounter role = "a counter"
	asState   role = "a state"
	asHistory role = "a history"
	asExpiry  role = "the deadline"
	ignored   role = "left out"
)

// expiryColumn has a record's deadline, unless a flag says otherwise.
const expiryColumn = "expires_at"

type column struct {
	name string
	role role
	// guessedOn is the line whose value decided the role, or 0.
	guessedOn int
	// sum is that of a counter in the rows so far, of which summands had a value other than 0.
	sum      int64
	summands int
	// givenFor is the key of the last record that had a deadline, which may be "never".
	givenFor string
}

func (s *sheet) takeHeader(cells []string, key string) error {
	for len(cells) > 0 && !isFilled(cells[len(cells)-1]) {
		cells = cells[:len(cells)-1]
	}
	for i, cell := range cells {
		if isFilled(cell) && slices.ContainsFunc(cells[:i], named(cell)) {
			return fmt.Errorf("two columns have the name %q", cell)
		}
		s.columns = append(s.columns, column{name: strings.TrimSpace(cell), role: undecided})
	}
	s.key = slices.IndexFunc(cells, named(key))
	s.columns[s.key].role = asKey
	for i, names := range [][]string{s.Counters, s.States, s.Histories, s.Ignored} {
		for _, name := range names {
			at := slices.IndexFunc(cells, named(name))
			if at < 0 {
				return fmt.Errorf("a flag names the column %q, and the header has %.64q", name, cells)
			} else if s.columns[at].role != undecided {
				return fmt.Errorf("a flag names the column %q, which is %s already", name, s.columns[at].role)
			}
			s.columns[at].role = []role{asCounter, asState, asHistory, ignored}[i]
		}
	}
	if at := slices.IndexFunc(cells, named(expiryColumn)); at >= 0 && s.columns[at].role == undecided {
		s.columns[at].role = asExpiry
	}
	return nil
}

func (s *sheet) describe() string {
	var roles []string
	for _, c := range s.columns {
		if c.name != "" {
			roles = append(roles, fmt.Sprintf("%s is %s", escape.JSON([]byte(c.name)), c.role))
		}
	}
	return strings.Join(roles, ", ")
}

// take adds a cell to its record. An empty cell is no field, as PostgreSQL saves NULL so.
func (c *column) take(p *record.Piece, line int, cell string) error {
	value, field := strings.TrimSpace(cell), codec.View(c.name)
	switch {
	case value == "" || c.role == asKey || c.role == ignored:
		return nil
	case c.name == "":
		return fmt.Errorf("%.40q is in a column that has no name", value)
	case value == `\N`:
		return errors.New(`\N is the NULL of PostgreSQL's text format: save the table WITH (FORMAT csv, HEADER)`)
	}
	if err := c.guess(line, value); err != nil {
		return err
	}
	switch c.role {
	case asCounter:
		total, err := strconv.ParseInt(value, 10, 64)
		if err != nil {
			return fmt.Errorf("%q is a counter, and %.40q is not a whole number of 64 bits: save it without separators, in a unit such as cents", c.name, value)
		}
		return setOnce(c, &p.Counters, record.PieceCounter{Field: field, Total: total}, func(other record.PieceCounter) (bool, bool) {
			return string(other.Field) == c.name, other.Total == total
		})
	case asState:
		if len(value) > api.MaxStateSize {
			return fmt.Errorf("%q is a state, which can have %d bytes, and this has %d: name the column in --histories or --ignore", c.name, api.MaxStateSize, len(value))
		}
		return setOnce(c, &p.States, record.PieceState{Field: field, State: codec.View(value)}, func(other record.PieceState) (bool, bool) {
			return string(other.Field) == c.name, string(other.State) == value
		})
	case asHistory:
		h := p.History(field)
		h.Events, h.Length = append(h.Events, record.PieceEvent{Client: codec.View(Client), Text: codec.View(cell)}), h.Length+1
		return nil
	}
	at, err := parseDeadline(value)
	if err == nil && c.givenFor == string(p.Key) && p.ExpiresAt != at {
		return c.differs()
	}
	p.ExpiresAt, c.givenFor = at, string(p.Key)
	return err
}

// setOnce adds a field to a list, unless an earlier row of the record has done so.
func setOnce[F any](c *column, list *[]F, field F, compare func(F) (sameName, sameValue bool)) error {
	for _, other := range *list {
		if sameName, sameValue := compare(other); sameName && !sameValue {
			return c.differs()
		} else if sameName {
			return nil
		}
	}
	*list = append(*list, field)
	return nil
}

func (c *column) differs() error {
	return fmt.Errorf("the row above has the same key, and another value of %q: only a column of --histories can have several values", c.name)
}

// numeric matches the ways in which people and spreadsheets write a number.
var numeric = regexp.MustCompile(`^[-−+(\p{Sc}\p{Zs}]*[.,]?\d[\d.,'’\p{Zs}]*([Ee][-+]?\d+)?[-)%\p{Sc}\p{Zs}]*$`)

// guess gives a column its role if no flag has. An import can't be undone, so any value that leaves a doubt is an error.
func (c *column) guess(line int, value string) error {
	if c.role != undecided && c.guessedOn == 0 {
		return nil
	}
	seen := asState
	if total, err := strconv.ParseInt(value, 10, 64); err == nil && strconv.FormatInt(total, 10) == value {
		seen = asCounter
	} else if strings.ContainsAny(value, "0123456789") && numeric.MatchString(value) {
		return fmt.Errorf("%q has %.40q, which may be a number or a text: name the column in --states, or save it as plain whole numbers", c.name, value)
	}
	if c.role == undecided {
		c.role, c.guessedOn = seen, line
	} else if c.role != seen {
		return fmt.Errorf("%q has %.40q, which makes it %s, and line %d made it %s: name the column in --states or --counters", c.name, value, seen, c.guessedOn, c.role)
	}
	return nil
}

// parseDeadline takes RFC 3339, and the forms in which PostgreSQL prints a timestamptz. A time without a zone could be a day off.
func parseDeadline(value string) (uint64, error) {
	// East of UTC, PostgreSQL prints the last second of the year 9999 as one of the year 10000.
	if value == "infinity" || strings.HasPrefix(value, "10000-01-01") {
		return 0, nil
	}
	for _, zone := range []string{"Z07:00", "Z07"} {
		if at, err := time.Parse("2006-01-02T15:04:05"+zone, strings.Replace(value, " ", "T", 1)); err == nil && at.Year() == 9999 {
			return 0, nil // Databases that have no infinity say "never" so.
		} else if err == nil {
			return uint64(max(at.UnixMicro(), api.MinSeq)), nil
		}
	}
	return 0, fmt.Errorf("%s has %.40q, and needs a time with its zone, such as 2027-03-01 17:30:00+01", expiryColumn, value)
}
