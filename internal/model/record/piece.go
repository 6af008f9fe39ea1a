package record

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
)

// MaxPieceWeight bounds what one piece adds to a log entry. Any record's fields fit, and so does any one event.
const MaxPieceWeight = 256 << 10

// maxPosition leaves a history room to grow, and maxDeadline is in the year 3111.
const maxPosition, maxDeadline = 1 << 62, 1 << 55

// A Piece is a record that is being imported, or a part of one. The piece that begins a record
// has all its fields and its deadline. Any later pieces have only the events that did not fit.
type Piece struct {
	Key    []byte
	Begins bool
	// ExpiresAt is a cluster time, or 0 for never.
	ExpiresAt uint64
	Counters  []PieceCounter
	States    []PieceState
	Histories []PieceHistory
}

// PieceCounter is a counter of a Piece.
type PieceCounter struct {
	Field []byte
	Total int64
}

// PieceState is a state of a Piece.
type PieceState struct{ Field, State []byte }

// PieceHistory has consecutive events and gaps of a history, from the position First on.
type PieceHistory struct {
	Field []byte
	// Length is that of the whole history. Digest is a hash of all its events, or 0 if the record's first piece has them all.
	First, Length, Digest uint64
	Events                []PieceEvent
}

// PieceEvent is an event with the id of the write that first appended it. A Seq of 0 stands for the time of the import.
type PieceEvent struct {
	Client, Text []byte
	Seq          uint64
}

// Gap stands among the events for some that a forced recovery has given up. It has no client, so an older owner refuses it.
func Gap(positions uint64) PieceEvent { return PieceEvent{Seq: positions} }

// IsGap reports whether e is from Gap.
func (e *PieceEvent) IsGap() bool {
	return len(e.Client) == 0 && len(e.Text) == 0 && 0 < e.Seq && e.Seq < api.MinSeq
}

func (e *PieceEvent) positions() uint64 {
	if e.IsGap() {
		return e.Seq
	}
	return 1
}

// Append appends the piece's encoding.
func (p *Piece) Append(buf []byte) []byte {
	buf = codec.AppendUint(codec.AppendBool(codec.AppendBytes(buf, p.Key), p.Begins), p.ExpiresAt)
	buf = codec.AppendUint(buf, len(p.Counters))
	for _, c := range p.Counters {
		buf = codec.AppendUint(codec.AppendBytes(buf, c.Field), c.Total)
	}
	buf = codec.AppendUint(buf, len(p.States))
	for _, s := range p.States {
		buf = codec.AppendBytes(codec.AppendBytes(buf, s.Field), s.State)
	}
	buf = codec.AppendUint(buf, len(p.Histories))
	for _, h := range p.Histories {
		buf = codec.AppendUints(codec.AppendBytes(buf, h.Field), h.First, h.Length, h.Digest, uint64(len(h.Events)))
		for i := range h.Events {
			buf = h.Events[i].append(buf)
		}
	}
	return buf
}

func (e *PieceEvent) append(buf []byte) []byte {
	return codec.AppendBytes(codec.AppendUint(codec.AppendBytes(buf, e.Client), e.Seq), e.Text)
}

// KeyOfPiece reads the start of an encoded piece.
func KeyOfPiece(encoded []byte) (key []byte, begins bool) {
	r := codec.NewReader(encoded)
	return r.Bytes(), r.Bool()
}

// Decode reuses the piece's lists. Its bytes then share those of encoded.
func (p *Piece) Decode(encoded []byte) error {
	r := codec.NewReader(encoded)
	p.Key, p.Begins, p.ExpiresAt = r.Bytes(), r.Bool(), r.Uint()
	p.Counters, p.States, p.Histories = p.Counters[:0], p.States[:0], p.Histories[:0]
	for range r.Count() {
		p.Counters = append(p.Counters, PieceCounter{r.Bytes(), int64(r.Uint())})
	}
	for range r.Count() {
		p.States = append(p.States, PieceState{r.Bytes(), r.Bytes()})
	}
	for i := range r.Count() {
		p.Histories = slices.Grow(p.Histories, 1)[:i+1]
		h := &p.Histories[i]
		h.Field, h.First, h.Length, h.Digest, h.Events = r.Bytes(), r.Uint(), r.Uint(), r.Uint(), h.Events[:0]
		for range r.Count() {
			h.Events = append(h.Events, PieceEvent{Client: r.Bytes(), Seq: r.Uint(), Text: r.Bytes()})
		}
	}
	if r.More() {
		r.Fail()
	}
	return r.Err()
}

// ErrSeqAhead is the fault of an event whose seq is later than the cluster's time. A shard's notes would follow such a seq into the future.
var ErrSeqAhead = errors.New("is later than the cluster's time")

// Check returns an error if writes up to a cluster time could not have made what the piece has.
func (p *Piece) Check(now uint64) error {
	switch count := len(p.Counters) + len(p.States) + len(p.Histories); {
	case api.IsClaim(p.Key):
		return errors.New("the key is that of an outbox's claims")
	case count == 0:
		return errors.New("the record has no field")
	case count > api.MaxFields:
		return fmt.Errorf("the record has %d fields, and the limit is %d", count, api.MaxFields)
	case p.ExpiresAt != 0 && p.ExpiresAt < api.MinSeq || p.ExpiresAt > maxDeadline:
		return fmt.Errorf("the deadline %d is not a time since 2020, in microseconds since 1970", p.ExpiresAt)
	}
	err := checkName("the key", p.Key, api.MaxKeySize)
	var room [8][]byte
	names := room[:0]
	checkField := func(name []byte) error {
		if slices.ContainsFunc(names, func(other []byte) bool { return sameName(name, other) }) {
			return fmt.Errorf("the record has two fields with the name %q", name)
		}
		names = append(names, name)
		return checkName("a field's name", name, api.MaxFieldSize)
	}
	for _, c := range p.Counters {
		err = cmp.Or(err, checkField(c.Field))
	}
	for _, s := range p.States {
		err = cmp.Or(err, checkField(s.Field), checkText("a state", s.State, api.MaxStateSize))
	}
	for i := range p.Histories {
		err = cmp.Or(err, checkField(p.Histories[i].Field), p.Histories[i].check(now))
	}
	return err
}

func (h *PieceHistory) check(now uint64) error {
	end := h.First
	for i := 0; i < len(h.Events) && end <= maxPosition+1; i++ { // The sum must not overflow.
		end += h.Events[i].positions()
	}
	if h.First == 0 || h.Length == 0 || max(h.First, h.Length) > maxPosition || end > h.Length+1 || end <= h.Length && h.Digest == 0 {
		return fmt.Errorf("the history %q has the length %d, and %d events from position %d on", h.Field, h.Length, len(h.Events), h.First)
	}
	for i, position := 0, h.First; i < len(h.Events); i, position = i+1, position+h.Events[i].positions() {
		e := &h.Events[i]
		if e.IsGap() {
			continue
		}
		err := cmp.Or(checkName("the client", e.Client, api.MaxClientSize), checkText("the text", e.Text, api.MaxEventSize))
		if e.Seq > now {
			err = fmt.Errorf("the seq %d %w", e.Seq, ErrSeqAhead)
		} else if e.Seq != 0 && e.Seq < api.MinSeq {
			err = fmt.Errorf("the seq %d is not a time since 2020, in microseconds since 1970", e.Seq)
		}
		if err != nil {
			return fmt.Errorf("event %d of %q: %w", position, h.Field, err)
		}
	}
	return nil
}

func checkName(what string, name []byte, limit int) error {
	if len(name) == 0 {
		return fmt.Errorf("%s is missing", what)
	}
	return checkText(what, name, limit)
}

func checkText(what string, text []byte, limit int) error {
	if len(text) > limit {
		return fmt.Errorf("%s has %d bytes, and the limit is %d: %.40q", what, len(text), limit, string(text))
	}
	if !utf8.Valid(text) {
		return fmt.Errorf("%s is not UTF-8: %.40q", what, string(text))
	}
	return nil
}

// Each event is a write of its own in the log, with the key, a small head or a patch, and some framing.
const writeWeight, fieldWeight = 320, 48

// Weight is about the most bytes that the piece can add to a log entry.
func (p *Piece) Weight() int {
	weight := p.fieldsWeight()
	for i := range p.Histories {
		for j := range p.Histories[i].Events {
			weight += p.eventWeight(&p.Histories[i], j)
		}
	}
	return weight
}

func (p *Piece) fieldsWeight() int {
	weight := writeWeight + len(p.Key)
	for _, c := range p.Counters {
		weight += fieldWeight + len(c.Field)
	}
	for _, s := range p.States {
		weight += fieldWeight + len(s.Field) + len(s.State)
	}
	for _, h := range p.Histories {
		weight += fieldWeight + 2*len(h.Field)
	}
	return weight
}

func (p *Piece) eventWeight(h *PieceHistory, i int) int {
	return writeWeight + len(p.Key) + 2*len(h.Field) + len(h.Events[i].Client) + len(h.Events[i].Text)
}

// Split visits the pieces of a whole record. None weighs more than most, unless the fields or a single event do.
func (p *Piece) Split(most int, visit func(*Piece)) {
	if p.Weight() <= most {
		visit(p)
		return
	}
	first := *p
	first.Histories = slices.Clone(p.Histories)
	room := most - p.fieldsWeight()
	for i := range first.Histories {
		h := &first.Histories[i]
		if count := p.eventsWithin(h, &room); count < len(h.Events) {
			h.Digest, h.Events = cmp.Or(h.Digest, h.digest()), h.Events[:count]
		}
	}
	visit(&first)
	for i, h := range first.Histories {
		for rest := p.Histories[i].Events[len(h.Events):]; len(rest) > 0; rest = rest[len(h.Events):] {
			h.First, h.Events = h.end()+1, rest
			room = most - p.fieldsWeight()
			h.Events = rest[:max(p.eventsWithin(&h, &room), 1)]
			visit(&Piece{Key: p.Key, Histories: []PieceHistory{h}})
		}
	}
}

// eventsWithin counts the first events that fit into some room, and takes their weight from it.
func (p *Piece) eventsWithin(h *PieceHistory, room *int) (count int) {
	for ; count < len(h.Events) && p.eventWeight(h, count) <= *room; count++ {
		*room -= p.eventWeight(h, count)
	}
	return count
}

func (h *PieceHistory) digest() uint64 {
	sum := xxhash.NewWithSeed(h.First)
	var buf []byte
	for i := range h.Events {
		buf = h.Events[i].append(buf[:0])
		_, _ = sum.Write(buf) // It can't fail.
	}
	return max(sum.Sum64(), 1)
}

// Join undoes Split. It adds the events of a record's next piece to the piece that begins the record.
func (p *Piece) Join(next *Piece) {
	for _, more := range next.Histories {
		h := p.History(more.Field)
		h.Events = append(h.Events, more.Events...)
	}
	for i := range p.Histories {
		if h := &p.Histories[i]; h.end() == h.Length {
			h.Digest = 0
		}
	}
}

// end is the last position that the piece has.
func (h *PieceHistory) end() uint64 {
	next := h.First
	for i := range h.Events {
		next += h.Events[i].positions()
	}
	return next - 1
}

// from returns the events from a position on. That may be within a gap.
func (h *PieceHistory) from(position uint64) []PieceEvent {
	rest, next := h.Events, h.First
	for ; len(rest) > 0 && next < position; rest = rest[1:] {
		if next += rest[0].positions(); next > position {
			return append([]PieceEvent{Gap(next - position)}, rest[1:]...)
		}
	}
	return rest
}

// History returns the named history, and adds an empty one if need be.
func (p *Piece) History(field []byte) *PieceHistory {
	i := slices.IndexFunc(p.Histories, func(h PieceHistory) bool { return sameName(h.Field, field) })
	if i < 0 {
		i, p.Histories = len(p.Histories), append(p.Histories, PieceHistory{Field: field, First: 1})
	}
	return &p.Histories[i]
}
