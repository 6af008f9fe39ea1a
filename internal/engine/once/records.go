package once

import (
	"encoding/binary"

	"github.com/parcelwise/waybill/internal/model/entry"
)

const (
	// A record in the ring is its client's previous place, its seq, its fingerprint, its answer's size, and that answer.
	recordHeader = 3*8 + 1
	// A longer answer is left to the store.
	maxAnswerSize = 255
	// maxSteps is how far back among a client's records it is cheaper to walk than to ask the store.
	maxSteps = 64
)

// Records has copies of the latest completion records of one goroutine's owners. Most retries come within
// a second, and are answered from here. It is a ring that is only written in order, so a write waits for no memory.
type Records struct {
	ring []byte
	// end is the place of the next record. Places only rise, and a record lasts until the end is a lap ahead of it.
	end Place
}

// Place is where a record was put. The zero Place has none.
type Place uint64

// NewRecords returns a ring of a size. If that is too small for any record, it keeps none.
func NewRecords(size int) Records {
	if size < recordHeader+maxAnswerSize {
		return Records{}
	}
	return Records{ring: make([]byte, size), end: Place(2 * size)}
}

// Add copies a record that follows the one at previous, for the same client and ownership.
func (r *Records) Add(previous Place, seq uint64, record entry.Completion) Place {
	lap := Place(len(r.ring))
	if lap == 0 {
		return 0
	}
	if len(record.Answer) > maxAnswerSize {
		record.Answer = nil
	}
	size := Place(recordHeader + len(record.Answer))
	if left := lap - r.end%lap; left < size {
		r.end += left
	}
	place, buf := r.end, r.ring[r.end%lap:]
	binary.LittleEndian.PutUint64(buf, uint64(previous))
	binary.LittleEndian.PutUint64(buf[8:], seq)
	binary.LittleEndian.PutUint64(buf[16:], record.Fingerprint)
	buf[24] = byte(copy(buf[recordHeader:], record.Answer))
	r.end += size
	return place
}

// Find looks for a seq's record, from a client's latest back. The answer is good until the next Add.
// Nil means only that the store must be asked.
func (r *Records) Find(place Place, seq uint64) *entry.Completion {
	lap := Place(len(r.ring))
	for step := 0; step < maxSteps && place != 0 && r.end-place <= lap; step++ {
		buf := r.ring[place%lap:]
		switch found, size := binary.LittleEndian.Uint64(buf[8:]), buf[24]; {
		case found > seq:
			place = Place(binary.LittleEndian.Uint64(buf))
		case found == seq && size > 0:
			return &entry.Completion{Fingerprint: binary.LittleEndian.Uint64(buf[16:]), Answer: buf[recordHeader:][:size]}
		default:
			return nil
		}
	}
	return nil
}
