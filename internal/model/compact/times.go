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
	e.time = binary.LittleEndian.Uint64(e.entry[at:])
	return end
}

// timesSignature takes in the last word of times of the usual size, since a lane's shards differ there.
func timesSignature(entry []byte) signature {
	const usualEnd = 20
	if len(entry) < usualEnd {
		return ofTimes
	}
	return signature(load(entry, usualEnd-fixedSize)).with(0).with(min(len(entry)-usualEnd, 1))
}
