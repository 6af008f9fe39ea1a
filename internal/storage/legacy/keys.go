package legacy

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
)

const (
	kindCut      = 'd'
	kindList     = 'h'
	kindProgress = 'm'
	kindSlot     = 'n'
	kindSummary  = 'o'
	kindHeads    = 'p'
	kindRecords  = 'r'
	kindEvents   = 't'

	noSlot     = math.MaxUint32
	filterSlot = noSlot - 1

	// afterNames is above the first byte of any name's length.
	afterNames = 0xff
)

func appendName(buf, name []byte) []byte {
	return append(binary.BigEndian.AppendUint16(buf, uint16(len(name))), name...)
}

func compareNames(a, b []byte) int { return cmp.Or(len(a)-len(b), bytes.Compare(a, b)) }

func slotPrefix(kind byte, slot uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{kind}, slot)
}

func packPrefix(kind byte, epoch uint64, slot uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte{kind}, epoch), slot)
}

func eventsKey(epoch uint64, slot uint32, number uint64) []byte {
	return binary.BigEndian.AppendUint64(packPrefix(kindEvents, epoch, slot), number)
}

// extended returns a new key.
func extended(key []byte, more ...byte) []byte { return append(key[:len(key):len(key)], more...) }

// Damage says that something of a slot can't be read.
type Damage struct {
	Slot  uint32
	Cause error
}

func (d *Damage) Error() string {
	return fmt.Sprintf("slot %d of the older layout: %v", d.Slot, d.Cause)
}

func (d *Damage) Unwrap() error { return d.Cause }
