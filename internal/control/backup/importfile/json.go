package importfile

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/record"
)

// A line is a record, or else has exactly one of its last four fields.
type line struct {
	Key       string                    `json:"key"`
	Counters  map[string]number[int64]  `json:"counters"`
	States    map[string]string         `json:"states"`
	Histories map[string]number[uint64] `json:"histories"`
	ExpiresAt number[uint64]            `json:"expiresAt,case:ignore"`
	Events    map[string]page           `json:"events"`
	// Unfinished has the digest of each history that an import into the old cluster had not finished.
	Unfinished map[string]digest `json:"unfinished"`

	Cut *struct {
		Time number[uint64] `json:"time"`
	} `json:"cut"`
	End *struct {
		Lines number[int64] `json:"lines"`
	} `json:"end"`
	Queued  jsontext.Value `json:"queued"`
	Refused jsontext.Value `json:"refused"`
}

type page struct {
	Events []struct {
		Position number[uint64] `json:"position"`
		Event    string         `json:"event"`
		Client   string         `json:"client"`
		Seq      number[uint64] `json:"seq"`
	} `json:"events"`
	// Lost has in order the gaps that a forced recovery has left.
	Lost []struct {
		First number[uint64] `json:"first"`
		Last  number[uint64] `json:"last"`
	} `json:"lost"`
}

type digest struct {
	Digest uint64 `json:"digest,string"`
}

// A number may be in quotes, as in protobuf's JSON.
type number[N int64 | uint64] struct{ value N }

func (n *number[N]) UnmarshalJSON(text []byte) error {
	value, err := strconv.ParseInt(codec.ViewString(bytes.Trim(text, `"`)), 10, 64)
	if n.value = N(value); err != nil || value < 0 && n.value > 0 {
		return fmt.Errorf("%.40s is not a whole number in the range", text)
	}
	return nil
}

// A chunk is some whole lines. One goroutine parses each, and the results are taken in order.
type chunk struct {
	first  int
	text   []byte
	parsed chan struct{}
	// These end at the first bad line. The pieces of records and the other lines are each in order.
	pieces  []Piece
	others  []otherLine
	records int
	notes   []string
	err     error
}

// An otherLine is no record. So many records of its chunk come before it.
type otherLine struct {
	*line
	number, records int
}

const chunkSize = 256 << 10

func readJSON(ctx context.Context, in *bufio.Reader, now uint64, visit func(Piece) error) (*Contents, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	chunks := make(chan *chunk, 2*runtime.GOMAXPROCS(0))
	go cutChunks(ctx, in, now, chunks)
	file := jsonFile{Contents: Contents{Queued: map[string][]Queued{}}}
	for c := range chunks {
		<-c.parsed
		if err := file.take(c, visit); err != nil {
			return nil, err
		}
	}
	return &file.Contents, cmp.Or(ctx.Err(), file.end())
}

func cutChunks(ctx context.Context, in *bufio.Reader, now uint64, chunks chan<- *chunk) {
	defer close(chunks)
	for first, err := 1, error(nil); err == nil; {
		text, rest := make([]byte, chunkSize, chunkSize+4<<10), []byte(nil)
		var size int
		if size, err = io.ReadFull(in, text); err == nil {
			rest, err = in.ReadBytes('\n')
		}
		c := &chunk{first: first, text: append(text[:size], rest...), parsed: make(chan struct{})}
		if first += bytes.Count(c.text, []byte("\n")); err != io.EOF && err != io.ErrUnexpectedEOF && err != nil {
			c.text, c.err = nil, err
		}
		go c.parse(now)
		select {
		case chunks <- c:
		case <-ctx.Done():
			return
		}
	}
}

func (c *chunk) parse(now uint64) {
	defer close(c.parsed)
	var whole record.Piece
	number := c.first - 1
	for text := range bytes.Lines(c.text) {
		if number++; len(bytes.TrimSpace(text)) == 0 {
			continue
		}
		l := new(line)
		err := explain(json.Unmarshal(text, l, json.RejectUnknownMembers(true)))
		if err == nil && l.Key == "" && (l.Cut != nil || l.End != nil || l.Queued != nil || l.Refused != nil) {
			c.others = append(c.others, otherLine{l, number, c.records})
			continue
		}
		if err == nil {
			err = l.fill(&whole)
		}
		if err == nil {
			err = whole.Check(now)
		}
		if err != nil {
			c.err = &LineError{number, err}
			return
		}
		for _, field := range slices.Sorted(maps.Keys(l.Unfinished)) {
			c.notes = append(c.notes, fmt.Sprintf("line %d: an earlier import has not finished the history %q of %q: run that import again on this cluster", number, field, l.Key))
		}
		c.pieces, c.records = Split(c.pieces, number, &whole), c.records+1
	}
}

// explain puts an error of the JSON library in the user's terms.
func explain(err error) error {
	if wrong, ok := errors.AsType[*json.SemanticError](err); ok {
		if errors.Is(err, json.ErrUnknownName) {
			return fmt.Errorf("%q is unknown: a record has key, counters, states, histories, events and expiresAt", wrong.JSONPointer)
		}
		return fmt.Errorf("%q has the wrong value: %w", wrong.JSONPointer, cmp.Or(wrong.Err, errors.New("it is of another type")))
	}
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("the line ends too early: the file is cut short, its export has failed, or a record takes several lines")
	} else if err != nil {
		return fmt.Errorf("it is not JSON: %s", strings.TrimPrefix(err.Error(), "jsontext: "))
	}
	return nil
}

// fill gives the record its fields in the order of their names, so that a file always makes the same pieces.
func (l *line) fill(p *record.Piece) error {
	if l.Cut != nil || l.End != nil || l.Queued != nil || l.Refused != nil {
		return errors.New("a record can't have cut, end, queued or refused")
	}
	*p = record.Piece{Key: codec.View(l.Key), Begins: true, ExpiresAt: l.ExpiresAt.value, Counters: p.Counters[:0], States: p.States[:0], Histories: p.Histories[:0]}
	for field, total := range l.Counters {
		p.Counters = append(p.Counters, record.PieceCounter{Field: codec.View(field), Total: total.value})
	}
	for field, state := range l.States {
		p.States = append(p.States, record.PieceState{Field: codec.View(field), State: codec.View(state)})
	}
	slices.SortFunc(p.Counters, func(a, b record.PieceCounter) int { return bytes.Compare(a.Field, b.Field) })
	slices.SortFunc(p.States, func(a, b record.PieceState) int { return bytes.Compare(a.Field, b.Field) })
	for field := range l.Histories {
		if _, listed := l.Events[field]; !listed {
			return fmt.Errorf("the history %q has a length and no events: export with --events", field)
		}
	}
	for _, field := range slices.Sorted(maps.Keys(l.Events)) {
		h, err := l.history(field)
		if err != nil {
			return err
		}
		p.Histories = append(p.Histories, h)
	}
	return nil
}

// history fills in what a hand-made line may leave out: the length, the positions, and the ids.
func (l *line) history(field string) (record.PieceHistory, error) {
	events, length := l.Events[field].Events, l.Histories[field].value
	count := uint64(len(events))
	h := record.PieceHistory{Field: codec.View(field), First: max(length, count) + 1 - count, Events: make([]record.PieceEvent, 0, count)}
	if count > 0 && events[0].Position.value != 0 {
		h.First = events[0].Position.value
	}
	next, lost := h.First, l.Events[field].Lost
	for _, e := range events {
		if position := e.Position.value; position != 0 && position != next {
			return h, fmt.Errorf("the history %q has the position %d where %d is due", field, position, next)
		}
		h.Events = append(h.Events, record.PieceEvent{Client: codec.View(cmp.Or(e.Client, Client)), Seq: e.Seq.value, Text: codec.View(e.Event)})
		if next++; len(lost) > 0 && lost[0].First.value == next && lost[0].Last.value >= next {
			h.Events = append(h.Events, record.Gap(lost[0].Last.value+1-next))
			next, lost = lost[0].Last.value+1, lost[1:]
		}
	}
	if len(lost) > 0 {
		return h, fmt.Errorf("the history %q lists the positions %d to %d as lost, and that is no gap after one of its events", field, lost[0].First.value, lost[0].Last.value)
	}
	h.Length = cmp.Or(length, next-1)
	if h.Digest = l.Unfinished[field].Digest; h.Digest != 0 {
		h.Length++ // The whole length is unknown, and any greater one keeps the history open for the import that knows it.
	}
	return h, nil
}

// Client is that of the events for which a file names none.
const Client = "import"

// jsonFile checks that the export of a cut is whole. Its queued follow-ups come last, so a file that lacks its end may have lost money.
type jsonFile struct {
	Contents
	// lines counts those that are not empty, less the first and the last of a cut. Last is the number of the latest record or other line.
	lines, last int
	ended       bool
}

func (f *jsonFile) take(c *chunk, visit func(Piece) error) error {
	counted := 0
	for _, other := range c.others {
		f.lines, counted = f.lines+other.records-counted, other.records
		if err := f.takeOther(other); err != nil {
			return &LineError{other.number, err}
		}
		f.last = other.number
	}
	f.lines, f.Notes = f.lines+c.records-counted, append(f.Notes, c.notes...)
	for _, p := range c.pieces {
		if f.ended && p.Line > f.last {
			return &LineError{p.Line, errAfterEnd}
		}
		if err := visit(p); err != nil {
			return err
		}
		f.last = max(f.last, p.Line)
	}
	return c.err
}

var errAfterEnd = errors.New("the export of a cut has ended before this line: import each file by itself")

func (f *jsonFile) takeOther(l otherLine) error {
	switch {
	case f.ended:
		return errAfterEnd
	case l.Cut != nil && (f.lines > 0 || f.Cut != 0):
		return errors.New("the export of a cut begins here, after other lines: import each file by itself")
	case l.Cut != nil && l.Cut.Time.value < api.MinSeq:
		return errors.New("the cut has no time")
	case l.Cut != nil:
		f.Cut = l.Cut.Time.value
		return nil
	case f.Cut == 0:
		return errors.New(`only the export of a cut can have this line, and the file does not begin with {"cut":…}: export with --from and --events`)
	case l.End != nil && l.End.Lines.value != int64(f.lines):
		return fmt.Errorf("the cut had %d lines before its end, and the file has %d: to import a part of a cut, export it with --prefix", l.End.Lines.value, f.lines)
	case l.End != nil:
		f.ended = true
		return nil
	case l.Refused != nil:
		f.lines, f.Refused = f.lines+1, f.Refused+1
		f.Notes = append(f.Notes, fmt.Sprintf("line %d: the old cluster listed this as refused, so it is not imported: settle it by hand", l.number))
		return nil
	}
	f.lines++
	return f.takeQueued(l)
}

func (f *jsonFile) takeQueued(l otherLine) error {
	q := Queued{l.number, new(api.QueuedFollowUp)}
	if err := protojson.Unmarshal(l.Queued, q); err != nil {
		return err
	} else if refusal := q.Check(); refusal != nil {
		return errors.New(refusal.Reason)
	}
	// A commit holds its record's lock, and any follow-up waits for that.
	if key := q.FollowUp.Key; q.Lock != nil {
		f.Queued[key] = slices.Insert(f.Queued[key], 0, q)
	} else {
		f.Queued[key] = append(f.Queued[key], q)
	}
	return nil
}

func (f *jsonFile) end() error {
	switch {
	case f.Cut == 0:
		f.Notes = append(f.Notes, "this is not the export of a backup's cut. If it is from a running cluster, its records are not of one moment: "+
			"follow-ups and parts that were under way may be missing. For a whole cut, use `waybill export --events --from BACKUP`")
	case !f.ended:
		return &LineError{f.last, errors.New(`the export of a cut stops here without its last line, {"end":…}, so it is incomplete: export again`)}
	}
	return nil
}
