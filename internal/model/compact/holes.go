package compact

import (
	"encoding/binary"
	"math"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// This file walks the layouts of packages entry, record and once, to find the bytes that differ from write to write.
// It trusts nothing: a hole is made only where its operation gives back the very same bytes.

// unknown stands for an offset in an entry that does not have the expected layout. It is beyond the end of any entry.
const unknown = math.MaxInt / 2

// These bytes are those of package record, and of the schema of an answer.
const (
	// Fields of the first two kinds have a number, and others a string. A head with a deadline begins with the third.
	counterKind, historyKind, deadlineKind = 1, 3, 4
	// A change's operations have these in their top three bits.
	shortAppend, shortAdd, shortMove, shortSet = 4, 5, 6, 7
	// The change of a follow-up begins with the first of these, and then has its answer. That of a part or of an imported event has both.
	followUpFlag, partFlag = 1, 8
	// An answer has its outcome, and then its results. It may end with one of two fields for the digest of its key.
	outcomeSize, resultTag, labelTag, guardTag = 2, 3<<3 | 2, 14<<3 | 1, 15<<3 | 1
	// A result that is a deadline begins with this.
	deadlineTag = 4 << 3
)

// varint returns the number at an offset, and where it ends. It refuses one that is longer than it need be.
func varint(in []byte, at int) (n uint64, end int) {
	for shift := 0; at < len(in) && shift < 64; shift += 7 {
		b := in[at]
		n, at = n|uint64(b&0x7f)<<shift, at+1
		if b < 0x80 {
			if shift > 0 && b == 0 || shift == 63 && b > 1 {
				break
			}
			return n, at
		}
	}
	return 0, unknown
}

// stringAt returns the bounds of the string whose length is at an offset.
func stringAt(in []byte, at int) (from, to int) {
	size, from := varint(in, at)
	if from == unknown || size > uint64(len(in)-from) {
		return unknown, unknown
	}
	return from, from + int(size)
}

// number makes a hole of the varint at an offset, and returns where that ends.
func (e *Encoder) number(in []byte, at int) int {
	n, end := varint(in, at)
	if end != unknown {
		e.value(at, end, n+1)
	}
	return end
}

// text makes a hole of a string. It takes the offsets of the string's length and of its end.
func (e *Encoder) text(at, end int) {
	e.step(at, end, opText, 0)
	e.out = append(e.out, e.entry[at:end]...)
}

// write returns where the next write ends.
func (e *Encoder) write() int {
	in := e.entry
	client, seq := stringAt(in, e.done)
	change := seq + fixedSize
	if change > len(in) {
		return unknown
	}
	fingerprint := change + int(in[change-1])
	answer, keyAt := stringAt(in, fingerprint+fixedSize)
	key, headAt := stringAt(in, keyAt)
	head, events := stringAt(in, headAt)
	count, at := varint(in, events)
	if at == unknown {
		return unknown
	}

	if client < seq {
		e.step(e.done, seq, opClient, 0)
		e.out = e.AppendClient(e.out, in[client:seq])
	}
	if client < seq || binary.LittleEndian.Uint64(in[seq:])<<8 != 0 { // The creation of an imported record has a seq and no client.
		e.step(seq, seq+seqSize, opSeq, 0)
		e.out = appendSeq(e.out, in[seq:], e.time)
	}
	deadline := deadlineOf(in[head:events])
	e.noteDeadline(deadline)
	e.change(in[:fingerprint], change)
	if binary.LittleEndian.Uint64(in[fingerprint:]) != 0 {
		e.value(fingerprint, fingerprint+fixedSize, 0)
	}
	if entry.IsPrivate(in[client:seq]) { // The answer of a note is no answer, and may have times.
		e.text(fingerprint+fixedSize, keyAt)
	} else {
		e.results(in[:keyAt], answer+outcomeSize, deadline)
	}
	if entry.IsPrivate(in[key:headAt]) { // Such a record has no fields, and its bytes seldom repeat.
		e.text(keyAt, headAt)
		e.text(headAt, events)
	} else {
		e.key(keyAt, key, headAt)
		e.head(in[:events], head, deadline)
	}
	for ; count > 0 && at != unknown; count-- {
		at = e.event(at)
	}
	return at
}

// appendSeq appends the value of an opSeq.
func appendSeq(buf, seq []byte, time uint64) []byte {
	return appendSigned(buf, int64((binary.LittleEndian.Uint64(seq)-time)<<8)>>8)
}

// change makes holes of the amounts that are added. Like the functions below, it takes the entry up to its part's end.
func (e *Encoder) change(in []byte, at int) {
	if at < len(in) && in[at]&^partFlag == followUpFlag {
		answer, end := stringAt(in, at+1)
		if at = end; end != unknown {
			e.results(in[:end], answer+outcomeSize, 0)
		}
	}
	for at < len(in) {
		switch in[at] >> 5 {
		case shortAppend, shortSet:
			at++
		case shortAdd:
			at = e.number(in, at+1)
		case shortMove:
			_, at = stringAt(in, at+1)
		default:
			return
		}
	}
}

// deadlineOf returns that of a head, or 0 if there is none.
func deadlineOf(head []byte) uint64 {
	if len(head) <= fixedSize || head[0] != deadlineKind {
		return 0
	}
	return binary.LittleEndian.Uint64(head[1:])
}

// noteDeadline does nothing for a deadline of 0.
func (e *Encoder) noteDeadline(deadline uint64) {
	if deadline != 0 {
		days := daysTo(deadline, e.time)
		e.step(e.done, e.done, opDeadline, byte(days))
		e.out = AppendDistance(e.out, e.time+days*day, deadline)
	}
}

// daysTo returns the argument of an opDeadline.
func daysTo(deadline, time uint64) uint64 {
	// A write that sets a deadline usually asks for whole days. One that keeps an old deadline would make a shape for each day.
	const near = 1 << 27
	days := (deadline - time + near) / day
	if days > maxByte || (deadline-time+near)%day > 2*near {
		return 0
	}
	return days
}

// results makes holes of an answer's numbers, and of its digest.
func (e *Encoder) results(in []byte, at int, deadline uint64) {
	for at < len(in) && in[at] == resultTag {
		var result int
		if result, at = stringAt(in, at+1); result == at || in[result]&7 != 0 {
			continue
		}
		if n, end := varint(in[:at], result+1); n != 0 && n == deadline {
			e.step(result+1, end, opDeadlineVarint, 0)
		} else if end != unknown {
			e.value(result+1, end, n+1)
		}
	}
	if tag := len(in) - fixedSize - 1; tag >= at && (in[tag] == labelTag || in[tag] == guardTag) {
		e.value(tag+1, len(in), 0)
	}
}

// key takes the offsets of a key's length, of its first byte and of its end.
func (e *Encoder) key(at, from, to int) {
	if from < to {
		e.step(at, to, opKey, 0)
		e.out = e.appendKey(e.out, e.entry[from:], to-from, &place{})
	}
}

// appendKey appends the values of an opKey for in[:size]. It tries a known prefix first, and notes the one that it has used.
func (e *Encoder) appendKey(buf, in []byte, size int, prefix *place) []byte {
	names := &e.dictionary.shapes
	cut := int(prefix.to - prefix.from)
	if 0 < cut && cut <= size && string(in[:cut]) == string(names.bytes[prefix.from:prefix.to]) {
		buf = appendNumber(buf, int(prefix.number))
	} else {
		for cut = size; cut > 0 && in[cut-1] != '/' && in[cut-1] != ':'; {
			cut--
		}
		number := e.shapes.number(names, in[:cut])
		buf, *prefix = appendName(buf, number, in[:cut]), names.place(number)
	}
	return appendShort(codec.AppendUint(buf, size-cut), in[cut:], size-cut)
}

// head makes holes of a head's deadline, its totals, and the lengths of its histories.
func (e *Encoder) head(in []byte, at int, deadline uint64) {
	if deadline != 0 {
		e.step(at+1, at+1+fixedSize, opDeadlineFixed, 0)
		at += 1 + fixedSize
	}
	for at < len(in) {
		kind := in[at]
		if _, at = stringAt(in, at+1); kind == counterKind || kind == historyKind {
			at = e.number(in, at)
		} else {
			_, at = stringAt(in, at)
		}
	}
}

// event returns where the event at an offset ends.
func (e *Encoder) event(at int) int {
	_, at = stringAt(e.entry, at)
	at = e.number(e.entry, at)
	_, end := stringAt(e.entry, at)
	if end != unknown {
		e.text(at, end)
	}
	return end
}
