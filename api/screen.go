package api

import (
	"errors"
	"fmt"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// MaxParts bounds the fields of a request, those of its nested messages
// included. The largest write has under half as many.
const MaxParts = 16 * MaxOps

// ErrTooManyParts is the error for a request with more than MaxParts.
var ErrTooManyParts = fmt.Errorf("the request has over %d parts, and a write may have %d operations", MaxParts, MaxOps)

var errNotProtobuf = errors.New("it is not protobuf")

// Screen checks an encoded request before it is decoded, at a cost that its size does not change.
//
// Two bytes can stand for a message that takes a hundred once decoded, so they are counted
// first. A field that the schema lacks is an error, as it may be a condition from a later
// version, which must not be dropped in silence. So is all else that decoding would drop and JSON refuses:
// a second value of a field, a second member of a oneof, and the high bits of a number that has 32.
func Screen(encoded []byte, schema protoreflect.MessageDescriptor) error {
	left := MaxParts
	return screen(encoded, schema, &left)
}

// ScreenWhole is Screen with no bound on the parts, for what another node has sent: a delivery may have more.
func ScreenWhole(encoded []byte, schema protoreflect.MessageDescriptor) error {
	left := len(encoded)
	return screen(encoded, schema, &left)
}

func screen(encoded []byte, schema protoreflect.MessageDescriptor, left *int) error {
	var seen uint64 // by the index of a field, or of the first in its oneof
	for len(encoded) > 0 {
		if *left--; *left < 0 {
			return ErrTooManyParts
		}
		number, kind, size := protowire.ConsumeTag(encoded)
		if size < 0 || kind == protowire.StartGroupType {
			return errNotProtobuf
		}
		field := schema.Fields().ByNumber(number)
		if field == nil {
			return fmt.Errorf("%s has a field that this version does not know, number %d", schema.Name(), number)
		}
		encoded = encoded[size:]
		if size = protowire.ConsumeFieldValue(number, kind, encoded); size < 0 {
			return errNotProtobuf
		}
		if err := screenOnce(field, &seen); err != nil {
			return err
		}
		if field.Kind() == protoreflect.Uint32Kind && kind == protowire.VarintType {
			if value, _ := protowire.ConsumeVarint(encoded); value > math.MaxUint32 {
				return fmt.Errorf("%s is %d, and the limit is %d", field.Name(), value, uint32(math.MaxUint32))
			}
		}
		if field.Message() != nil && kind == protowire.BytesType {
			content, _ := protowire.ConsumeBytes(encoded)
			if err := screen(content, field.Message(), left); err != nil {
				return err
			}
		}
		encoded = encoded[size:]
	}
	return nil
}

func screenOnce(field protoreflect.FieldDescriptor, seen *uint64) error {
	first := field
	if oneof := field.ContainingOneof(); oneof != nil {
		first = oneof.Fields().Get(0)
	}
	bit := uint64(1) << first.Index()
	if *seen&bit != 0 && field.Cardinality() != protoreflect.Repeated {
		return fmt.Errorf("%s has %s, and already had that or another in its place", field.ContainingMessage().Name(), field.Name())
	}
	*seen |= bit
	return nil
}

// tagOf returns the tag of a Request that is not fit to be decoded, or 0. Encoders put it first or last.
func tagOf(encoded []byte) (tag uint64) {
	for range MaxParts {
		number, kind, keySize := protowire.ConsumeTag(encoded)
		if keySize < 0 || kind == protowire.StartGroupType {
			break
		}
		size := protowire.ConsumeFieldValue(number, kind, encoded[keySize:])
		if size < 0 {
			break
		}
		if number == requestTag && kind == protowire.VarintType {
			tag, _ = protowire.ConsumeVarint(encoded[keySize:])
		}
		encoded = encoded[keySize+size:]
	}
	return tag
}

// DecodeRequest returns the request in message, if that passes Screen. With an error the request has only its tag.
func DecodeRequest(message []byte) (*Request, error) {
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
