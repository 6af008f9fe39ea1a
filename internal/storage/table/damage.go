package table

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/parcelwise/waybill/internal/base/durable"
)

// Damage says that part of a table is lost for good.
type Damage struct {
	Number uint64
	// The lost keys are between From and To, or equal to one of them.
	From, To []byte
	Cause    error
}

func (d *Damage) Error() string { return fmt.Sprintf("%s is damaged: %v", Name(d.Number), d.Cause) }

// errSpoilt is the cause for bytes that are not as they were written.
var errSpoilt = errors.New("a checksum does not match")

// isDamage tells what is lost from what may work at the next try.
func isDamage(err error) bool {
	return errors.Is(err, errSpoilt) || errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || durable.BadSector(err)
}

// blameAll is for errors that cost the whole table, if they are damage.
func (t *Table) blameAll(part string, err error) error {
	if !isDamage(err) {
		return err
	}
	return &Damage{t.Number, t.First, t.Last, fmt.Errorf("%s: %w", part, err)}
}

// blamePack is for an error from the pack at an offset.
func (t *Table) blamePack(offset int64, err error) error {
	if !isDamage(err) || errors.Is(err, fs.ErrNotExist) {
		return t.blameAll("the file", err)
	}
	x, indexErr := t.loadIndex()
	if indexErr != nil {
		return indexErr
	}
	damage := &Damage{t.Number, t.First, t.Last, fmt.Errorf("the pack at %d: %w", offset, err)}
	w := x.walkFrom(offset)
	if w.next() && offset > 0 {
		damage.From = append([]byte{}, w.low...)
	}
	if w.next() {
		damage.To = w.low
	}
	return damage
}

const sumSize = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(number uint64, offset int64, data []byte) uint32 {
	return crc32.Update(uint32(number*0x9e3779b1+uint64(offset)), castagnoli, data)
}

// seal ends the part that starts at buf[start], and will lie at an offset.
func seal(buf []byte, start int, number uint64, offset int64) []byte {
	return binary.LittleEndian.AppendUint32(buf, checksum(number, offset, buf[start:]))
}

// unseal returns a part without its checksum.
func (t *Table) unseal(part []byte, offset int64) ([]byte, error) {
	end := len(part) - sumSize
	if end < 0 || binary.LittleEndian.Uint32(part[end:]) != checksum(t.Number, offset, part[:end]) {
		return nil, errSpoilt
	}
	return part[:end], nil
}
