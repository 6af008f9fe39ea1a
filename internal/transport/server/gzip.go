package server

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"

	"connectrpc.com/connect"

	"github.com/parcelwise/waybill/api"
)

// lateGzip has Connect accept gzip, and leave the message as it is. Connect would inflate
// a message to its end, however long, where no bound on memory sees it. Answers are not compressed.
var lateGzip = connect.WithHandlerOptions(
	connect.WithCompression("gzip", func() connect.Decompressor { return new(asItIs) }, func() connect.Compressor { return gzip.NewWriter(nil) }),
	connect.WithCompressMinBytes(math.MaxInt),
)

type asItIs struct{ io.Reader }

func (a *asItIs) Reset(r io.Reader) error { a.Reader = r; return nil }
func (*asItIs) Close() error              { return nil }

// gzipMagic begins no protobuf message.
var gzipMagic = []byte{0x1f, 0x8b}

// inflate returns a message's plain bytes. They are bounded and counted as they would have been on the wire.
func (call *rpcCall) inflate(data encoded) (encoded, *api.Answer) {
	if !bytes.HasPrefix(data, gzipMagic) {
		return data, nil
	}
	plain, err := gzip.NewReader(bytes.NewReader(data))
	if err == nil {
		call.room.body = http.MaxBytesReader(nil, plain, call.limit)
		data, err = io.ReadAll(&call.room)
	}
	_, tooLarge := errors.AsType[*http.MaxBytesError](err)
	switch {
	case tooLarge || errors.Is(err, errNoMemory):
		return nil, refuseBody(err)
	case err != nil:
		return nil, malformed(fmt.Errorf("the message is not gzip: %w", err))
	}
	return data, nil
}
