package server

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/model/call"
)

// pipeListener accepts one connection, which has no buffers and works in virtual time.
type pipeListener struct {
	net.Listener
	conns chan net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, open := <-l.conns; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error { close(l.conns); return nil }

// slowReader gives so many bytes a second.
type slowReader struct {
	from io.Reader
	rate int
}

func (r slowReader) Read(p []byte) (int, error) {
	time.Sleep(time.Second / 10)
	return r.from.Read(p[:min(len(p), r.rate/10)])
}

// overSlowLink sends the largest write, and has it echoed.
func overSlowLink(t *testing.T, rate int) (status int, err error) {
	op := `{"append":{"field":"f","event":"` + strings.Repeat("x", api.MaxEventSize) + `"}}`
	body := fmt.Sprintf(`{"client":"c","seq":%d,"key":"k","ops":[%s]}`, uint64(testNow), strings.Repeat(op+",", 3)+op)
	write := fmt.Sprintf("POST /v1/write HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body)

	synctest.Test(t, func(t *testing.T) {
		s := &Server{}
		s.buffered.setLimit(maxBodySize)
		port := &http.Server{ReadTimeout: timeout.Request, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			v, _ := s.visitBy(w, r, http.MethodPost, kindWrite, maxBodySize)
			if data, refusal := v.from.read(); refusal != nil {
				writeResponse(w, refusal.Response())
			} else {
				request, _ := decodeWrite(data)
				writeJSON(w, http.StatusOK, request)
			}
		})}
		near, far := net.Pipe()
		listener := pipeListener{conns: make(chan net.Conn, 1)}
		listener.conns <- far
		go port.Serve(listener)
		go io.Copy(near, slowReader{strings.NewReader(write), rate})

		var response *http.Response
		if response, err = http.ReadResponse(bufio.NewReader(slowReader{near, rate}), nil); err == nil {
			status = response.StatusCode
			_, err = io.Copy(io.Discard, response.Body)
		}
		near.Close()
		port.Close()
		time.Sleep(time.Minute) // for the goroutines to end
	})
	return status, err
}

func TestLargestWriteAndAnswerGetThroughASlowLink(t *testing.T) {
	status, err := overSlowLink(t, 5000)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, status)

	status, _ = overSlowLink(t, 500)
	require.NotEqual(t, http.StatusOK, status, "a trickle must not hold memory for as long as it likes")
}

func TestAnswerNamesTheShard(t *testing.T) {
	r := startRig(t, transport{}, func(c *call.Call) { reply(c, api.Refusal(api.Cause_NO_OWNER, "").Response()) })
	require.Equal(t, fmt.Sprint(api.ShardOf("k", testShards)), r.fetch("/v1/record?key=k", "").header.Get(api.ShardHeader))
	require.Equal(t, fmt.Sprint(api.ShardOf("k", testShards)), r.fetch("/v1/time?key=k", "").header.Get(api.ShardHeader))
}
