package ledger

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelwise/waybill/api"
)

// usualEvent is how large an event can be made on the stack.
const usualEvent = 128

// event puts w's event in an empty buffer: seven random bits a byte, which is valid UTF-8 and
// within a few percent of the most disorder that valid UTF-8 can hold.
func (l *Ledger) event(event []byte, w Write) []byte {
	for word := w.eventSeed; len(event) < l.config.EventSize; word++ {
		event = binary.LittleEndian.AppendUint64(event, scramble(word)&0x7f7f7f7f7f7f7f7f)
	}
	return event[:l.config.EventSize]
}

func hashEvent(event, client string, seq uint64) uint64 {
	return scramble(xxhash.Sum64String(event)+seq) ^ xxhash.Sum64String(client)
}

// extend returns the digest of a history with one more event.
func extend(digest uint32, event uint64) uint32 {
	return uint32(scramble(uint64(digest) + event))
}

// Digest sums up the results of a write, so that two answers can be compared.
func Digest(results []*api.Result) uint64 {
	var digest uint64
	for _, r := range results {
		digest = scramble(digest + uint64(r.GetTotal()))
		digest = scramble(digest + r.GetPosition())
		digest = scramble(digest + xxhash.Sum64String(r.GetState()))
	}
	return digest
}

// scramble is the output function of SplitMix64. It is one to one.
func scramble(x uint64) uint64 {
	x *= 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
