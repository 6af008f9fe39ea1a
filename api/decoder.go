package api

import "google.golang.org/protobuf/encoding/protowire"

// A write within these sizes is decoded in place. They bound what a Decoder
// keeps, and what one retained string keeps alive.
const (
	maxPlainSize = 1 << 10
	maxPlainOps  = 8
)

// Decoder decodes one request after another into the same memory. An ordinary
// write then takes one allocation, which all its strings share, where the
// generated code makes a dozen. All else is left to the generated code.
type Decoder struct {
	request Request
	wrapper Request_Write
	write   WriteRequest
	ops     [maxPlainOps]*Op
	spaces  [maxPlainOps]*opSpace
}

// opSpace has room for an operation of any kind that is decoded in place.
type opSpace struct {
	op       Op
	isAdd    Op_Add
	isAppend Op_Append
	isMove   Op_Move
	add      Add
	min, max int64
	append   Append
	move     Move
}

// Decode returns the request in message, if that passes Screen. With an error the request has only its tag.
// The request is good until the next Decode. Its strings stay good.
func (d *Decoder) Decode(message []byte) (*Request, error) {
	if len(message) <= maxPlainSize && d.plainWrite(message) {
		return &d.request, nil
	}
	request := new(Request)
	err := Screen(message, request.ProtoReflect().Descriptor())
	if err == nil {
		err = request.UnmarshalVT(message)
	}
	if err != nil {
		return &Request{Tag: tagOf(message)}, err
	}
	return request, nil
}

// plainWrite reports whether message is a write as encoders lay it out: known
// fields only, in the order of their numbers.
func (d *Decoder) plainWrite(message []byte) bool {
	r := fields{data: message, end: len(message)}
	tag := r.number(1)
	if !r.enter(2) || r.end != len(message) {
		return false
	}
	r.text = string(message)
	w := &d.write
	w.Client, w.Seq, w.After, w.Key = r.string(1), r.number(2), r.number(3), r.string(4)
	count := 0
	for ; count < maxPlainOps && r.enter(5); count++ {
		if d.spaces[count] == nil {
			d.spaces[count] = new(opSpace)
			d.ops[count] = &d.spaces[count].op
		}
		if !d.spaces[count].decode(&r) {
			return false
		}
		r.end = len(message)
	}
	w.Ops = d.ops[:count:count]
	d.request.Tag, d.request.Request, d.wrapper.Write = tag, &d.wrapper, w
	return r.at == len(message)
}

func (s *opSpace) decode(r *fields) bool {
	end := r.end
	switch {
	case r.enter(1):
		s.add.Field, s.add.Amount = r.string(1), int64(r.number(2))
		s.add.Min, s.add.Max = r.optional(3, &s.min), r.optional(4, &s.max)
		s.op.Op, s.isAdd.Add = &s.isAdd, &s.add
	case r.enter(2):
		s.append.Field, s.append.Event = r.string(1), r.string(2)
		s.op.Op, s.isAppend.Append = &s.isAppend, &s.append
	case r.enter(3):
		s.move.Field, s.move.From, s.move.To = r.string(1), r.string(2), r.string(3)
		s.op.Op, s.isMove.Move = &s.isMove, &s.move
	default:
		return false
	}
	return r.at == end
}

// fields reads data[at:end]. A field that is missing or broken reads as zero
// and is not passed, so a fault shows as a failure to reach the end.
type fields struct {
	data    []byte
	text    string // a copy of data
	at, end int
}

// varint returns the number that follows the next field's key, and where it
// ends. That is 0 unless the field is the given one.
func (r *fields) varint(field protowire.Number, kind protowire.Type) (value uint64, next int) {
	if r.at == r.end || uint64(r.data[r.at]) != protowire.EncodeTag(field, kind) {
		return 0, 0
	}
	value, size := protowire.ConsumeVarint(r.data[r.at+1 : r.end])
	if size < 0 {
		return 0, 0
	}
	return value, r.at + 1 + size
}

func (r *fields) number(field protowire.Number) uint64 {
	value, next := r.varint(field, protowire.VarintType)
	r.at = max(r.at, next)
	return value
}

func (r *fields) optional(field protowire.Number, space *int64) *int64 {
	was := r.at
	if *space = int64(r.number(field)); r.at == was {
		return nil
	}
	return space
}

// enter narrows r to the content of the next field, if that is the given one.
func (r *fields) enter(field protowire.Number) bool {
	length, next := r.varint(field, protowire.BytesType)
	if next == 0 || length > uint64(r.end-next) {
		return false
	}
	r.at, r.end = next, next+int(length)
	return true
}

func (r *fields) string(field protowire.Number) (value string) {
	if end := r.end; r.enter(field) {
		value, r.at, r.end = r.text[r.at:r.end], r.end, end
	}
	return value
}
