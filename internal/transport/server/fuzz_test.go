package server

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
)

// strictServer fails the test if a request reaches its backend that should not have.
func strictServer(t testing.TB) *Server {
	s := New(Config{Backend: &fakeBackend{submit: func(c *call.Call) {
		// A forwarded request is encoded again, and must mean the same to the owner.
		forwarded := &api.Request{}
		if err := forwarded.UnmarshalVT(api.AppendMessage(nil, c.Request())); err != nil {
			panic(err)
		}
		if forwarded.Check() != nil || forwarded.Key() == "" || !proto.Equal(forwarded, c.Request()) {
			panic("a bad request was submitted: " + c.Request().String())
		}
		apply(c)
	}}})
	t.Cleanup(func() { s.Shutdown(context.Background()) })
	return s
}

func FuzzHTTP(f *testing.F) {
	f.Add(uint8(0), []byte(goodWrite))
	f.Add(uint8(0), []byte(`{"client":"c","seq":"1799070000123456","after":0,"key":"k","ops":[`+
		`{"move":{"field":"s","from":"","to":"x"}},{"append":{"field":"h","event":"e"}},{"add":{"field":"n","min":0,"max":1}}]}`))
	f.Add(uint8(1), []byte(`{"client":"c","seq":1799070000123456,"key":"k"}`))
	f.Add(uint8(2), []byte("client=c&seq=1799070000123456&key=k"))
	f.Add(uint8(3), []byte("key=parcel%2F1Z9"))
	f.Add(uint8(4), []byte("key=k&field=f&from=1&limit=2"))
	s := strictServer(f)
	f.Fuzz(func(t *testing.T, which uint8, input []byte) {
		e := endpoints[int(which)%len(endpoints)]
		request := httptest.NewRequest(e.method, "http://node"+e.path, bytes.NewReader(input))
		if e.method == http.MethodGet {
			request.URL = &url.URL{Path: e.path, RawQuery: string(input)}
		}
		recorder := httptest.NewRecorder()
		s.http.Handler.ServeHTTP(recorder, request)

		require.Contains(t, []int{200, 400, 413}, recorder.Code)
		answer := httpAnswer{body: recorder.Body.String()}.answer(t)
		require.Equal(t, recorder.Code == 200, answer.Reason == "")
	})
}

// FuzzStream sends message in a sound frame, which must get one response, and then any bytes.
func FuzzStream(f *testing.F) {
	history := &api.Request{Request: &api.Request_History{History: &api.HistoryRequest{Key: "k", Field: "f"}}}
	for _, request := range []*api.Request{write(1, "k"), bigWrite(2, 2000), ping(3), history} {
		f.Add(api.AppendMessage(nil, request), frames(request, request), uint16(7))
	}
	s := strictServer(f)
	f.Fuzz(func(t *testing.T, message, rest []byte, cut uint16) {
		st := newStream(s, new(pass), nil, nobody{})
		feed := func(input []byte) (responses int) {
			for len(input) > 0 && !st.failed.Load() {
				n := copy(st.room(cut%2 == 0), input[:min(len(input), int(cut)+1)])
				st.in.filled(n)
				for input = input[n:]; st.in.ready(); {
					st.takeTurn(time.Now())
				}
			}
			return len(drain(t, &st.out))
		}
		require.Equal(t, 1, feed(api.AppendFrame(nil, rawMessage(message))))
		feed(rest)

		st.end()
		require.Zero(t, s.buffered.Used())
		require.Zero(t, s.calls.work.Load())
	})
}

// drain empties out, and returns the responses, which a strict decoder must accept.
func drain(t *testing.T, out *outbox) (responses []*api.Response) {
	var output []byte
	for chunk := out.next(); len(chunk) > 0; chunk = out.next() {
		output = slices.Concat(output, chunk)
		out.advance(len(chunk))
	}
	for len(output) > 0 {
		message, size, err := api.CutFrame(output)
		require.NoError(t, err)
		response := new(api.Response)
		require.NoError(t, proto.Unmarshal(message, response))
		responses, output = append(responses, response), output[size:]
	}
	return responses
}
