package api

import "google.golang.org/protobuf/encoding/protowire"

// A write within these sizes is decoded in place. They bound what a Decoder
// keeps, and what one retained string keeps alive.
const (
	maxPlainSize = 1 << 10
	maxPlainOps  = 8
)

// Decoder decodes one request after another into the same memory. An ordinary
// write or read then takes one allocation, which all its strings share, where the
// generated code makes a dozen. All else is left to the generated code.
//
// A write with no two operations of one kind lies wholly inside the Decoder, and can be prefetched in one piece.
type Decoder struct {
	request Request
	isWrite Request_Write
	write   WriteRequest
	ops     [maxPlainOps]*Op
	appends spaces[appendSpace]
	moves   spaces[moveSpace]
	adds    spaces[addSpace]
	read    *readSpace
}

// spaces has room for the operations of one kind.
type spaces[T any] struct {
	used  int
	more  *[maxPlainOps - 1]T
	first T
}

func (s *spaces[T]) take() *T {
	if s.used++; s.used == 1 {
		return &s.first
	}
	if s.more == nil {
		s.more = new([maxPlainOps - 1]T)
	}
	return &s.more[s.used-2]
}

type addSpace struct {
	op       Op
	kind     Op_Add
	body     Add
	min, max int64
}

type appendSpace struct {
	op   Op
	kind Op_Append
	body Append
}

type moveSpace struct {
	op   Op
	kind Op_Move
	body Move
}

type readSpace struct {
	kind Request_Record
	body KeyRequest
}

// Decode returns the request in message, if that passes Screen. With an error the request has only its tag.
// The request is good until the next Decode. Its strings stay good.
func (d *Decoder) Decode(message []byte) (*Request, error) {
	if len(message) <= maxPlainSize && d.plain(message) {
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

// DecodeFromNode is Decode for what another node has screened, or made itself. It returns a request even with an error.
func (d *Decoder) DecodeFromNode(message []byte) (*Request, error) {
	if len(message) <= maxPlainSize && d.plain(message) {
		return &d.request, nil
	}
	request := new(Request)
	return request, request.UnmarshalVT(message)
}

// plain reports whether message is a write or a read of a record, as encoders lay
// it out: known fields only, in the order of their numbers.
func (d *Decoder) plain(message []byte) bool {
	r := fields{data: message, end: len(message)}
	d.request.Tag = r.number(1)
	switch {
	case r.enter(2):
		return r.end == len(message) && d.plainWrite(&r)
	case r.enter(5):
		return r.end == len(message) && d.plainRead(&r)
	}
	return false
}

func (d *Decoder) plainRead(r *fields) bool {
	if d.read == nil {
		d.read = new(readSpace)
	}
	r.text = string(r.data)
	d.read.body.Key = r.string(1)
	d.request.Request, d.read.kind.Record = &d.read.kind, &d.read.body
	return r.at == r.end
}

func (d *Decoder) plainWrite(r *fields) bool {
	r.text = string(r.data)
	w := &d.write
	w.Client, w.Seq, w.After, w.Key = r.string(1), r.number(2), r.number(3), r.string(4)
	d.adds.used, d.appends.used, d.moves.used = 0, 0, 0
	count := 0
	for ; count < maxPlainOps && r.enter(5); count++ {
		end := r.end
		if d.ops[count] = d.plainOp(r); d.ops[count] == nil || r.at != end {
			return false
		}
		r.end = len(r.data)
	}
	w.Ops = d.ops[:count:count]
	d.request.Request, d.isWrite.Write = &d.isWrite, w
	return r.at == len(r.data)
}

func (d *Decoder) plainOp(r *fields) *Op {
	switch {
	case r.enter(1):
		s := d.adds.take()
		s.body.Field, s.body.Amount = r.string(1), int64(r.number(2))
		s.body.Min, s.body.Max = r.optional(3, &s.min), r.optional(4, &s.max)
		s.op.Op, s.kind.Add = &s.kind, &s.body
		return &s.op
	case r.enter(2):
		s := d.appends.take()
		s.body.Field, s.body.Event = r.string(1), r.string(2)
		s.op.Op, s.kind.Append = &s.kind, &s.body
		return &s.op
	case r.enter(3):
		s := d.moves.take()
		s.body.Field, s.body.From, s.body.To = r.string(1), r.string(2), r.string(3)
		s.op.Op, s.kind.Move = &s.kind, &s.body
		return &s.op
	}
	return nil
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
