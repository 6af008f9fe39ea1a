package trace

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/parcelwise/waybill/api"
)

// A binary file is an S2 stream of records, each led by its length. A record
// is an exchange, or one line of the JSON form, which starts with '{'.
const (
	flagKind     = 0x03
	flagBadLink  = 0x04
	flagResponse = 0x08

	maxRecordSize = 4 * api.MaxFrameSize
)

var errMalformed = errors.New("malformed record")

// AppendExchange appends the binary form of x to buf. Times keep microseconds.
func AppendExchange(buf []byte, x *Exchange) []byte {
	flags := byte(x.Kind)
	if x.BadLink {
		flags |= flagBadLink
	}
	if x.Response != nil {
		flags |= flagResponse
	}
	sent := x.Sent.UnixMicro()
	buf = append(buf, flags)
	buf = binary.AppendVarint(buf, sent)
	buf = binary.AppendVarint(buf, sent-x.Due.UnixMicro())
	buf = binary.AppendVarint(buf, x.Received.UnixMicro()-sent)
	buf = binary.AppendVarint(buf, int64(x.Attempts))
	buf = binary.AppendVarint(buf, int64(x.Status))
	buf = binary.AppendVarint(buf, int64(len(x.Node)))
	buf = append(buf, x.Node...)
	buf = binary.AppendVarint(buf, int64(x.Request.SizeVT()))
	buf = api.AppendMessage(buf, x.Request)
	if x.Response != nil {
		buf = api.AppendMessage(buf, x.Response)
	}
	return buf
}

// ParseExchange undoes AppendExchange. The result shares no memory with record.
func ParseExchange(record []byte) (*Exchange, error) {
	if len(record) == 0 {
		return nil, errMalformed
	}
	flags, c := record[0], cursor{rest: record[1:]}
	x := &Exchange{Kind: Kind(flags & flagKind), BadLink: flags&flagBadLink != 0, Request: new(api.Request)}
	sent := c.number()
	x.Sent = time.UnixMicro(sent)
	x.Due = time.UnixMicro(sent - c.number())
	x.Received = time.UnixMicro(sent + c.number())
	x.Attempts = int(c.number())
	x.Status = int(c.number())
	x.Node = string(c.bytes())
	request := c.bytes()
	if c.failed {
		return nil, errMalformed
	}
	if err := x.Request.UnmarshalVT(request); err != nil {
		return nil, err
	}
	if flags&flagResponse == 0 {
		return x, nil
	}
	x.Response = new(api.Response)
	return x, x.Response.UnmarshalVT(c.rest)
}

type cursor struct {
	rest   []byte
	failed bool
}

func (c *cursor) number() int64 {
	value, size := binary.Varint(c.rest)
	if size <= 0 {
		c.failed = true
		return 0
	}
	c.rest = c.rest[size:]
	return value
}

func (c *cursor) bytes() []byte {
	size := c.number()
	if size < 0 || size > int64(len(c.rest)) {
		c.failed = true
		return nil
	}
	value := c.rest[:size]
	c.rest = c.rest[size:]
	return value
}
