package server

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
)

// protojson takes longer over a write than the node takes to serve it. So a write in ordinary JSON is turned into protobuf
// in one pass, and then goes the stream's way. All else is for protojson, and so is saying what is wrong with it.

// shape is what the transcoder needs to know of a message.
type shape []shapeField

type shapeField struct {
	// name is quoted, as in JSON.
	name     string
	number   protowire.Number
	kind     protoreflect.Kind
	repeated bool
	message  shape
}

func shapeOf(message protoreflect.MessageDescriptor) (s shape) {
	for i := range message.Fields().Len() {
		f := message.Fields().Get(i)
		s = append(s, shapeField{name: strconv.Quote(f.JSONName()), number: f.Number(), kind: f.Kind(), repeated: f.IsList()})
		if f.Message() != nil {
			s[i].message = shapeOf(f.Message())
		}
	}
	return s
}

// transcoder reads one body of JSON.
type transcoder struct {
	in  jsontext.Decoder
	out []byte
}

var spareTranscoders = sync.Pool{New: func() any { return new(transcoder) }}

// newTranscoder lets text that is not UTF-8, and a name that is given twice, pass as JSON. They are faults of one write, and not of its batch.
func newTranscoder(body []byte) *transcoder {
	t := spareTranscoders.Get().(*transcoder)
	t.in.Reset(bytes.NewBuffer(body), jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true))
	return t
}

func (t *transcoder) recycle() {
	if t.in.Reset(new(bytes.Buffer)); cap(t.out) <= largeResponseSize {
		spareTranscoders.Put(t)
	}
}

// read reads a message into out, and reports whether it was ordinary. If not, it may have stopped anywhere within it.
func (t *transcoder) read(s shape) bool {
	t.out = t.out[:0]
	return t.message(s)
}

// pass reads the next token if it is of a kind, and reports whether it was.
func (t *transcoder) pass(kind jsontext.Kind) bool {
	if t.in.PeekKind() != kind {
		return false
	}
	_, err := t.in.ReadToken()
	return err == nil
}

func (t *transcoder) atEnd() bool {
	_, err := t.in.ReadToken()
	return err == io.EOF
}

// span is where out has the values of a field.
type span struct{ field, from, to int }

func (t *transcoder) message(s shape) bool {
	if !t.pass('{') {
		return false
	}
	var room [8]span
	spans, start := room[:0], len(t.out)
	for !t.pass('}') {
		name, err := t.in.ReadValue()
		i := slices.IndexFunc(s, func(f shapeField) bool { return f.name == string(name) })
		from := len(t.out)
		if err != nil || i < 0 || slices.ContainsFunc(spans, func(earlier span) bool { return earlier.field == i }) || !t.field(&s[i]) {
			return false
		}
		spans = append(spans, span{i, from - start, len(t.out) - start})
	}
	// api.Plain wants the fields in the schema's order.
	if byField := func(a, b span) int { return cmp.Compare(a.field, b.field) }; !slices.IsSortedFunc(spans, byField) {
		slices.SortFunc(spans, byField)
		end := len(t.out)
		for _, sp := range spans {
			t.out = append(t.out, t.out[start+sp.from:start+sp.to]...)
		}
		t.out = append(t.out[:start], t.out[end:]...)
	}
	return true
}

func (t *transcoder) field(f *shapeField) bool {
	if !f.repeated {
		return t.value(f)
	}
	good := t.pass('[')
	for good && !t.pass(']') {
		good = t.value(f)
	}
	return good
}

func (t *transcoder) value(f *shapeField) (good bool) {
	if f.kind == protoreflect.BoolKind {
		t.out = append(protowire.AppendTag(t.out, f.number, protowire.VarintType), 1)
		return t.pass('t')
	}
	if f.kind != protoreflect.MessageKind && f.kind != protoreflect.StringKind {
		return t.number(f)
	}
	t.out = append(protowire.AppendTag(t.out, f.number, protowire.BytesType), 0)
	start := len(t.out)
	if f.kind == protoreflect.MessageKind {
		good = t.message(f.message)
	} else {
		good = t.text()
	}
	var room [10]byte
	t.out = slices.Replace(t.out, start-1, start, protowire.AppendVarint(room[:0], uint64(len(t.out)-start))...)
	return good
}

func (t *transcoder) text() bool {
	quoted, err := t.in.ReadValue()
	switch {
	case err != nil || quoted[0] != '"':
		return false
	case bytes.IndexByte(quoted, '\\') < 0:
		t.out = append(t.out, quoted[1:len(quoted)-1]...)
	default:
		t.out, err = jsontext.AppendUnquote(t.out, quoted)
	}
	return err == nil
}

func (t *transcoder) number(f *shapeField) bool {
	raw, err := t.in.ReadValue()
	if err != nil {
		return false
	}
	if raw[0] == '"' {
		raw = raw[1 : len(raw)-1]
	}
	// strconv would also take +7 and 007.
	if digits := bytes.TrimPrefix(raw, []byte("-")); len(digits) == 0 || digits[0] < '1' && string(raw) != "0" {
		return false
	}
	var value uint64
	switch text := codec.ViewString(raw); f.kind {
	case protoreflect.Int64Kind:
		var signed int64
		signed, err = strconv.ParseInt(text, 10, 64)
		value = uint64(signed)
	case protoreflect.Uint64Kind, protoreflect.Uint32Kind: // api.Screen refuses one that has too many bits.
		value, err = strconv.ParseUint(text, 10, 64)
	default:
		return false
	}
	t.out = protowire.AppendVarint(protowire.AppendTag(t.out, f.number, protowire.VarintType), value)
	return err == nil
}

func (f *form) mismatch() error {
	return fmt.Errorf(`the body must be JSON of the form {%q:[…]}`, f.list)
}

// splitJSON is split for JSON.
func splitJSON(b *batch, body []byte) error {
	t := newTranscoder(body)
	defer t.recycle()
	if !t.pass('{') {
		return b.form.mismatch()
	}
	if t.in.PeekKind() != '}' {
		if name, err := t.in.ReadToken(); err != nil || name.String() != b.form.list {
			return b.form.mismatch()
		}
		if !t.pass('n') {
			if err := t.list(b, body); err != nil {
				return err
			}
		}
	}
	if !t.pass('}') || !t.atEnd() {
		return b.form.mismatch()
	}
	return nil
}

func (t *transcoder) list(b *batch, body []byte) error {
	if !t.pass('[') {
		return b.form.mismatch()
	}
	for depth := t.in.StackDepth(); !t.pass(']'); {
		if len(b.calls) == api.MaxBatch {
			return api.ErrBatchTooLong
		}
		start := t.in.InputOffset()
		if t.read(b.form.shape) && b.addEncoded(t.out) == nil {
			continue
		}
		for t.in.InputOffset() == start || t.in.StackDepth() > depth {
			if _, err := t.in.ReadToken(); err != nil {
				return fmt.Errorf("%w: %w", b.form.mismatch(), err)
			}
		}
		text := bytes.TrimLeft(body[start:t.in.InputOffset()], ", \t\r\n")
		if request, err := b.form.decode(text); err == nil {
			b.add(request, len(text))
		} else {
			b.addInvalid(salvageID(text), malformed(err), len(text))
		}
	}
	return nil
}

// salvageID is api.SalvageID for JSON.
func salvageID(text []byte) *api.WriteRequest {
	var loose struct {
		Client, Key string
		Seq, After  json.RawMessage
	}
	_ = json.Unmarshal(text, &loose) // It fills in what it can.
	number := func(raw []byte) uint64 {
		value, _ := strconv.ParseUint(string(bytes.Trim(raw, `"`)), 10, 64)
		return value
	}
	return &api.WriteRequest{Client: loose.Client, Key: loose.Key, Seq: number(loose.Seq), After: number(loose.After)}
}
