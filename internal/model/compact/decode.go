package compact

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parcelwise/waybill/internal/base/codec"
)

// Decode takes one coded entry from r, and appends the entry to buf. It makes r fail if the input is malformed.
func (d *Dictionary) Decode(buf []byte, r *codec.Reader) []byte { return d.DecodePart(buf, r, 0) }

// DecodePart is Decode for a head or an answer. It needs the time that the encoder was given.
func (d *Dictionary) DecodePart(buf []byte, r *codec.Reader, time uint64) []byte {
	var (
		deadline   uint64
		repeatable [maxRepeatable][]byte
		values     int
	)
	for shape := d.shapes.read(r); len(shape) > 0 && len(shape) >= int(shape[0])+3 && r.Err() == nil; {
		end := 1 + int(shape[0])
		op, argument := shape[end], int(shape[end+1])
		buf, shape = appendShort(buf, shape[1:], end-1), shape[end+2:]
		switch {
		case op == opEnd && argument == 0:
			return buf
		case op == opEnd:
			shape, values = d.shapes.read(r), 0
		case op == opValue:
			value := r.Take(argument)
			if buf = append(buf, value...); values < maxRepeatable {
				repeatable[values], values = value, values+1
			}
		case op == opAgain && argument < values:
			buf = append(buf, repeatable[argument]...)
		case op == opBytes:
			buf = append(buf, r.Bytes()...)
		case op == opText:
			buf = codec.AppendBytes(buf, r.Bytes())
		case op == opClient:
			buf = codec.AppendBytes(buf, d.clients.read(r))
		case op == opKey:
			prefix, rest := d.shapes.read(r), r.Bytes()
			buf = append(append(codec.AppendUint(buf, len(prefix)+len(rest)), prefix...), rest...)
		case op == opTime && len(buf) >= fixedSize:
			time = binary.LittleEndian.Uint64(buf[len(buf)-fixedSize:])
		case op == opSeq:
			buf = codec.AppendFixed(buf, time+ReadDistance(r))[:len(buf)+seqSize]
		case op == opDeadline:
			deadline = time + uint64(argument)*day + ReadDistance(r)
		case op == opDeadlineFixed:
			buf = codec.AppendFixed(buf, deadline)
		case op == opDeadlineVarint:
			buf = codec.AppendUint(buf, deadline)
		default:
			r.Fail()
		}
	}
	r.Fail()
	return buf
}

// ReadDistance takes what AppendDistance has appended, and returns what must be added to the other number.
func ReadDistance(r *codec.Reader) uint64 { return uint64(protowire.DecodeZigZag(r.Uint())) }
