package compact

import (
	"encoding/binary"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// An entry's time follows its type and a byte of flags, unless the shard has a fence. Only the low bytes of the time
// are a hole, since the others change only every 17 seconds.
const usualTimeAt, changingBytes = 2, 3

// times returns where the entry's times end.
func (e *Encoder) times() int {
	var times entry.Times
	r := codec.NewReader(e.entry)
	r.Take(1)
	times.Read(&r)
	at, end := usualTimeAt, len(e.entry)-r.Len()
	if times.Fence != 0 {
		_, at = varint(e.entry, at+fixedSize)
	}
	if r.Err() != nil || at+fixedSize > end {
		return unknown
	}
	e.value(at, at+changingBytes, 0)
	e.step(at+fixedSize, at+fixedSize, opTime, 0)
	e.time, e.lastTimes.timeAt = binary.LittleEndian.Uint64(e.entry[at:]), at
	return end
}

// lastTimes is the start of an earlier entry, up to its first write. Most entries differ from it only in the hole.
type lastTimes struct {
	bytes []byte
	// timeAt is the offset of the hole. number is that of the shape, or 0 if there is none to repeat.
	timeAt, number int
}

// rememberTimes takes the number of the entry's first shape, which has just ended.
func (e *Encoder) rememberTimes(number int) {
	if e.lastTimes.number = 0; e.done < len(e.entry) {
		e.lastTimes.bytes, e.lastTimes.number = append(e.lastTimes.bytes[:0], e.entry[:e.done]...), number
	}
}

// repeatTimes codes the entry's times if they have the shape of the last, and reports whether it has.
func (e *Encoder) repeatTimes() bool {
	last := &e.lastTimes
	from, to, end := last.timeAt, last.timeAt+changingBytes, len(last.bytes)
	if last.number == 0 || len(e.entry) <= end ||
		string(e.entry[:from]) != string(last.bytes[:from]) || string(e.entry[to:end]) != string(last.bytes[to:]) {
		return false
	}
	e.out = appendShort(codec.AppendUint(e.out, last.number), e.entry[from:], changingBytes)
	e.time, e.done = binary.LittleEndian.Uint64(e.entry[from:]), end
	return true
}
