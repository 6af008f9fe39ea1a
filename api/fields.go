package api

import "google.golang.org/protobuf/encoding/protowire"

// fields reads data[at:end]. A field that is missing or broken reads as zero
// and is not passed, so a fault shows as a failure to reach the end.
type fields struct {
	data    []byte
	at, end int
}

// varint returns the number that follows the next field's key, and where it
// ends. That is 0 unless the field is the given one.
func (r *fields) varint(field protowire.Number, kind protowire.Type) (value uint64, next int) {
	rest := r.data[r.at:r.end]
	if len(rest) < 2 || rest[0] != byte(field)<<3|byte(kind) {
		return 0, 0
	}
	if rest[1] < 0x80 {
		return uint64(rest[1]), r.at + 2
	}
	value, size := protowire.ConsumeVarint(rest[1:])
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

// enter narrows r to the content of the next field, if that is the given one.
func (r *fields) enter(field protowire.Number) bool {
	length, next := r.varint(field, protowire.BytesType)
	if next == 0 || length > uint64(r.end-next) {
		return false
	}
	r.at, r.end = next, next+int(length)
	return true
}

func (r *fields) bytes(field protowire.Number) []byte {
	length, next := r.varint(field, protowire.BytesType)
	if next == 0 || length > uint64(r.end-next) {
		return nil
	}
	r.at = next + int(length)
	return r.data[next:r.at]
}
