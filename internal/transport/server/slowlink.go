package server

import (
	"io"
	"net/http"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// movingBody puts off a request's deadline while its bytes keep coming, as
// the largest write takes a slow link longer than timeout.Request.
type movingBody struct {
	body  io.Reader
	w     http.ResponseWriter
	began time.Time
	size  int
}

func keptMoving(w http.ResponseWriter, body io.Reader) io.Reader {
	return &movingBody{body: body, w: w, began: time.Now()}
}

func (b *movingBody) Read(p []byte) (int, error) {
	if b.size > smallBodySize {
		earned := min(time.Duration(b.size)*timeout.PerByte, time.Since(b.began))
		_ = http.NewResponseController(b.w).SetReadDeadline(b.began.Add(earned + timeout.Request)) // If that fails, so does the read.
	}
	n, err := b.body.Read(p)
	b.size += n
	return n, err
}
