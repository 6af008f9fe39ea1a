// Package entry is the format of a shard's log entries.
//
// An entry holds the shard's times and any number of decided writes. Each
// write is its completion record together with its effect, so no log, store or
// snapshot can hold one without the other. What an owner writes of its own
// accord, such as a follow-up, is an effect alone.
package entry

import (
	"math"

	"github.com/parcelwise/waybill/internal/base/codec"
)

// Completion is a completion record, less its id.
type Completion struct {
	// Fingerprint tells a retry from another write under the same id.
	Fingerprint uint64
	// Answer is what every retry is told, encoded by package once.
	Answer []byte
}

// Write is one decided write.
type Write struct {
	Client []byte
	Seq    uint64
	Completion

	// The effect. Key is empty if the write has none.
	Key []byte
	// Head is the record's new head, or for a large one a patch to it. Both are encoded by package record.
	Head   []byte
	Events []Event

	// Change has what consumers of changes need besides, encoded by package record. It is empty if the write is no change.
	Change []byte
}

// Erases reports whether w has a key and nothing else. Such a write is the
// owner's own: it removes a record that has expired or lost its last field, with its histories, and has no completion record.
func (w *Write) Erases() bool { return len(w.Client) == 0 && len(w.Head) == 0 && len(w.Key) > 0 }

// Completes reports whether w has a completion record. A follow-up has none:
// it bears the id of its write only for the sake of its events.
func (w *Write) Completes() bool { return len(w.Answer) > 0 }

// IsNote reports whether w is the owner's own, and only has the form of a completion record: see once.Note.
func (w *Write) IsNote() bool { return IsPrivate(w.Client) }

// PrivateMark starts the key of a record that a shard keeps for itself, and the client of a note. No client can name one, as it is not UTF-8.
const PrivateMark = 0xff

// IsPrivate reports whether key starts with PrivateMark.
func IsPrivate[T string | []byte](key T) bool { return len(key) > 0 && key[0] == PrivateMark }

// Event is one addition to a history of the written record, or else a Drop.
type Event struct {
	Field    []byte
	Position uint64
	Text     []byte
}

// All is the position of a Drop that deletes a history. Events that follow it count from 1 again.
const All = math.MaxUint64

// Drop stands among a write's events for the removal of those of a history that are below a position.
func Drop(field []byte, before uint64) Event {
	return Event{Field: field, Text: codec.AppendUint(nil, before)}
}

// DropsBefore returns the position of a Drop, or 0 for a true event.
func (e Event) DropsBefore() uint64 {
	if e.Position != 0 {
		return 0
	}
	r := codec.NewReader(e.Text)
	return r.Uint()
}

// A seq is a time, and leaves its top byte free. That has the length of a change, unless the change is too long for it.
const seqBits, maxShortChange = 56, math.MaxUint8

// AppendWrite adds w to an entry.
func AppendWrite(buf []byte, w *Write) []byte {
	buf = codec.AppendBytes(buf, w.Client)
	short, long := w.Change, []byte(nil)
	if len(short) > maxShortChange {
		short, long = nil, short
	}
	buf = append(codec.AppendFixed(buf, w.Seq|uint64(len(short))<<seqBits), short...)
	buf = codec.AppendFixed(buf, w.Fingerprint)
	buf = codec.AppendBytes(buf, w.Answer)
	buf = codec.AppendBytes(buf, w.Key)
	buf = codec.AppendBytes(buf, w.Head)
	if len(long) == 0 {
		buf = codec.AppendUint(buf, len(w.Events))
	} else { // It goes as an event of no field, so other writes pay nothing for it.
		buf = codec.AppendBytes(append(codec.AppendUint(buf, len(w.Events)+1), 0, 0), long)
	}
	for _, event := range w.Events {
		buf = codec.AppendBytes(buf, event.Field)
		buf = codec.AppendUint(buf, event.Position)
		buf = codec.AppendBytes(buf, event.Text)
	}
	return buf
}

// Reader walks the writes of one entry.
type Reader struct {
	Times Times
	codec codec.Reader
}

// Read starts reading the entry in data.
func Read(data []byte) (r Reader) {
	r.Start(data)
	return r
}

// Start is Read for a Reader that is still zero, and spares a copy of it.
func (r *Reader) Start(data []byte) {
	r.codec.Reset(data)
	r.Times.Read(&r.codec)
}

// ReadWrites starts reading writes that were taken out of their entries.
func ReadWrites(writes []byte) Reader {
	return Reader{codec: codec.NewReader(writes)}
}

// StartWrites is ReadWrites for a Reader that is used again, and spares a copy of it.
func (r *Reader) StartWrites(writes []byte) { r.codec.Reset(writes) }

// Len returns the number of bytes not yet read.
func (r *Reader) Len() int { return r.codec.Len() }

// Next reads the next write into w, whose Events it reuses and whose bytes
// then share the entry's. It returns false at the end and on a fault.
func (r *Reader) Next(w *Write) bool {
	if !r.codec.More() {
		return false
	}
	w.Client = r.codec.Bytes()
	seq := r.codec.Fixed()
	w.Seq, w.Change = seq&(1<<seqBits-1), r.codec.Take(int(seq>>seqBits))
	w.Fingerprint = r.codec.Fixed()
	w.Answer = r.codec.Bytes()
	w.Key = r.codec.Bytes()
	w.Head = r.codec.Bytes()
	w.Events = w.Events[:0]
	for range r.codec.Count() {
		field, position, text := r.codec.Bytes(), r.codec.Uint(), r.codec.Bytes()
		if len(field) == 0 {
			w.Change = text
			continue
		}
		w.Events = append(w.Events, Event{Field: field, Position: position, Text: text})
	}
	return r.codec.Err() == nil
}

// Err reports whether the entry was malformed.
func (r *Reader) Err() error { return r.codec.Err() }
