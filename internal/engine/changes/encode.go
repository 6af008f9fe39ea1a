package changes

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/operation"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// An entry's changes have the positions from its index times this. The largest entry has under 10,000.
const positionsPerEntry = 100_000

// These are the schema's numbers for the fields of a ChangePage and a Change.
const (
	pageChange = 1

	changeShard, changePosition, changeTime, changeKey, changeClient = 1, 2, 3, 4, 5
	changeSeq, changeOp, changeResult, changeKind, changeRecord      = 6, 7, 8, 9, 10
)

// An encoder goes from entries straight to protobuf, as a change would be a dozen objects.
type encoder struct {
	buf    []byte
	prefix []byte
	since  uint64
	write  entry.Write
	change record.Change
}

func (e *encoder) wants(key []byte) bool {
	return bytes.HasPrefix(key, e.prefix) && !api.IsClaim(key) && !entry.IsPrivate(key)
}

// addEntry adds the changes of the entry at a place, and returns their number and time.
func (e *encoder) addEntry(shard uint32, at *place, data []byte) (count int, time uint64, _ error) {
	var reader entry.Reader
	reader.Start(data)
	w, c := &e.write, &e.change
	for position := at.next * positionsPerEntry; reader.Next(w); position++ {
		if reader.Times.Time < e.since || !c.Start(w) || !e.wants(c.Key) || at.mode == copying && state.CompareKeys(c.Key, codec.View(at.after)) > 0 {
			continue
		}
		if count++; c.Imported {
			e.addWhole(shard, position, &reader.Times, c.Key, w.Head)
			continue
		}
		change := e.beginChange(shard, position, reader.Times.Time, c.Key)
		e.bytes(changeClient, w.Client)
		e.number(changeSeq, w.Seq)
		var op operation.Op
		for result, ok := c.Next(&op); ok; result, ok = c.Next(&op) {
			e.addOp(&op)
			e.bytes(changeResult, result)
		}
		if c.FollowUp {
			e.number(changeKind, uint64(api.Change_FOLLOW_UP))
		} else if c.Expiry {
			e.number(changeKind, uint64(api.Change_EXPIRY))
		}
		if c.Err() != nil {
			return 0, 0, c.Err()
		}
		e.end(change)
	}
	return count, reader.Times.Time, reader.Err()
}

// addRecord adds a record as it was after the entry at an index.
func (e *encoder) addRecord(shard uint32, index uint64, times *entry.Times, key, head []byte) {
	e.addWhole(shard, (index+1)*positionsPerEntry-1, times, key, head)
}

func (e *encoder) addWhole(shard uint32, position uint64, times *entry.Times, key, head []byte) {
	change := e.beginChange(shard, position, times.Time, key)
	e.number(changeKind, uint64(api.Change_RECORD))
	fields := e.begin(changeRecord)
	e.buf = record.AppendMessage(e.buf, head, times.Skipped)
	e.end(fields)
	e.end(change)
}

func (e *encoder) beginChange(shard uint32, position, time uint64, key []byte) (start int) {
	start = e.begin(pageChange)
	e.number(changeShard, uint64(shard))
	e.number(changePosition, position)
	e.number(changeTime, time)
	e.bytes(changeKey, key)
	return start
}

// opFields has the schema's number for each kind of api.Op.
var opFields = [256]protowire.Number{
	operation.Add: 1, operation.Append: 2, operation.Move: 3, operation.Expire: 4, operation.Trim: 5, operation.Set: 6, operation.Delete: 7,
}

func (e *encoder) addOp(op *operation.Op) {
	outer := e.begin(changeOp)
	inner := e.begin(opFields[op.Kind])
	if op.Kind != operation.Expire {
		e.bytes(1, op.Field)
	}
	switch op.Kind {
	case operation.Add:
		e.number(2, uint64(op.Amount))
		if op.HasMin {
			e.number(3, uint64(op.Min))
		}
		if op.HasMax {
			e.number(4, uint64(op.Max))
		}
	case operation.Append:
		e.bytes(2, op.Event)
	case operation.Move:
		e.bytes(2, op.From)
		e.bytes(3, op.To)
	case operation.Set:
		e.bytes(2, op.To)
	case operation.Trim:
		e.number(2, op.Before)
	case operation.Expire:
		e.number(1, op.TTLSeconds)
	}
	e.end(inner)
	e.end(outer)
}

func (e *encoder) number(field protowire.Number, n uint64) {
	e.buf = protowire.AppendVarint(append(e.buf, byte(protowire.EncodeTag(field, protowire.VarintType))), n)
}

func (e *encoder) bytes(field protowire.Number, value []byte) {
	e.buf = protowire.AppendBytes(append(e.buf, byte(protowire.EncodeTag(field, protowire.BytesType))), value)
}

// begin starts a message, with one byte for its length.
func (e *encoder) begin(field protowire.Number) (start int) {
	e.bytes(field, nil)
	return len(e.buf)
}

func (e *encoder) end(start int) {
	if size := len(e.buf) - start; size < 0x80 {
		e.buf[start-1] = byte(size)
	} else {
		var room [8]byte
		e.buf = slices.Replace(e.buf, start-1, start, protowire.AppendVarint(room[:0], uint64(size))...)
	}
}
