package server

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/model/call"
)

// handle serves one request without a network, so that a test decides how its body arrives.
func (r *rig) handle(request *http.Request) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	r.http.Handler.ServeHTTP(recorder, request.WithContext(r.welcome(r.t.Context(), nil)))
	return recorder
}

// writeBy sends a write's body by JSON or by gRPC.
func (r *rig) writeBy(grpc bool, body io.Reader) *api.Answer {
	request := httptest.NewRequest(http.MethodPost, "http://node/v1/write", body)
	request.Header.Set("Authorization", strings.TrimSpace(strings.TrimPrefix(r.header, "Authorization:")))
	if !grpc {
		return httpAnswer{body: r.handle(request).Body.String()}.answer(r.t)
	}
	request.URL.Path, request.ProtoMajor = "/"+serviceName+"/Write", 2
	request.Header.Set("Content-Type", "application/grpc")
	request.Header.Set("Grpc-Encoding", "gzip")
	answer := &api.Answer{}
	require.NoError(r.t, answer.UnmarshalVT(r.handle(request).Body.Bytes()[5:]))
	return answer
}

func envelope(message api.Message) []byte {
	return api.AppendMessage(binary.BigEndian.AppendUint32([]byte{0}, uint32(message.SizeVT())), message)
}

func TestARequestThatTheNetworkCutsShortIsUnknown(t *testing.T) {
	r := startRig(t, transport{}, apply)
	for grpc, body := range map[bool][]byte{false: []byte(goodWrite), true: envelope(write(1, "k").GetWrite())} {
		require.Equal(t, api.Outcome_APPLIED, r.writeBy(grpc, bytes.NewReader(body)).Outcome)
		for _, failure := range []error{os.ErrDeadlineExceeded, io.ErrUnexpectedEOF, errors.New("reset")} {
			for cut := range len(body) + 1 {
				answer := r.writeBy(grpc, io.MultiReader(bytes.NewReader(body[:cut]), iotest.ErrReader(failure)))
				require.Equal(t, api.Outcome_UNKNOWN, answer.Outcome, "%v after %d bytes: %v", failure, cut, answer)
			}
		}
	}
}

func TestAnUnknownFieldIsRefusedWhereverItIs(t *testing.T) {
	r := startRig(t, transport{}, func(c *call.Call) { t.Errorf("submitted %v", c.Request()); apply(c) })
	p, request := r.dial(), write(1, "k")
	request.GetWrite().Ops = append(request.GetWrite().Ops, &api.Op{Op: &api.Op_Move{Move: &api.Move{Field: "state"}}})
	var messages []protoreflect.Message
	require.NoError(t, protorange.Range(request.ProtoReflect(), func(path protopath.Values) error {
		if message, ok := path.Index(-1).Value.Interface().(protoreflect.Message); ok {
			messages = append(messages, message)
		}
		return nil
	}))
	require.Len(t, messages, 6)
	for _, message := range messages {
		message.SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
		encoded, err := proto.Marshal(request)
		require.NoError(t, err)
		p.sendBytes(api.AppendFrame(nil, rawMessage(encoded)))
		response := p.receive()
		require.EqualValues(t, 1, response.Tag)
		require.Contains(t, response.GetAnswer().GetReason(), string(message.Descriptor().Name())+" has a field")
		message.SetUnknown(nil)
	}
}

func TestAFloodOfEmptyOpsIsNeverDecoded(t *testing.T) {
	const ops = 400_000
	r, request := startRig(t, transport{}, apply), write(1, "k")
	request.GetWrite().Ops = slices.Repeat([]*api.Op{{}}, ops)
	p, frame, message := r.dial(), frames(request), envelope(request.GetWrite())
	text := `{"ops":[` + strings.Repeat("{},", ops) + "{}]}"
	for name, send := range map[string]func() *api.Answer{
		"stream": func() *api.Answer { p.sendBytes(frame); return p.receive().GetAnswer() },
		"gRPC":   func() *api.Answer { return r.writeBy(true, bytes.NewReader(message)) },
		"JSON":   func() *api.Answer { return r.writeBy(false, strings.NewReader(text)) },
	} {
		allocations := testing.AllocsPerRun(1, func() { require.Equal(t, api.Cause_TOO_LARGE, send().Cause, name) })
		require.Less(t, allocations, ops/10.0, name)
	}
}

func TestAReadersWriteIsRefusedUnread(t *testing.T) {
	eachGuarded(t, func(t *testing.T, start func(func(*call.Call)) *rig, i *issuer) {
		r := start(apply).asRole(i, "a", token.Read)
		for _, grpc := range []bool{false, true} {
			body := strings.NewReader("unread")
			require.Equal(t, api.Cause_FORBIDDEN, r.writeBy(grpc, body).Cause)
			require.Equal(t, len("unread"), body.Len())
		}
	})
}

func TestNoDebtIsForEver(t *testing.T) {
	a := &account{chores: rate.NewLimiter(choresPerClient, choresPerClient)}
	for range 100 {
		require.LessOrEqual(t, a.pay(100*choresPerClient), maxRest)
	}
	require.Positive(t, a.chores.TokensAt(time.Now().Add(2*maxRest)))
}

func TestAStreamFullOfCopiesGivesBackItsPlace(t *testing.T) {
	eachGuarded(t, func(t *testing.T, start func(func(*call.Call)) *rig, i *issuer) {
		r := start(apply).as(i, "a")
		frame := frames(writeAs("a", 1, "k"))
		p := r.dial()
		for range 2 {
			p.sendBytes(frame)
			p.receiveAnswer()
		}
		go io.Copy(io.Discard, p.conn)
		p.sendBytes(bytes.Repeat(frame, 2*choresPerClient))
		require.NoError(t, p.conn.Close())
		r.await("the stream is let go", func() bool { return r.connections.Load() == 0 })
	})
}

func TestTheTurnOfANamesLastStreamMayComeAfterItsEnd(t *testing.T) {
	st := &stream{pass: pass{account: &account{}, grant: &token.Grant{Claims: token.Claims{Clients: 1}}}}
	require.Positive(t, st.turnSize())
}

func TestOtherSitesPagesAreRefusedWithoutTokens(t *testing.T) {
	r := startRig(t, transport{}, apply)
	for _, test := range []struct {
		host, header, value string
		allowed             bool
	}{
		{"127.0.0.1:7400", "", "", true},
		{"[::1]:7400", "", "", true},
		{"localhost:7400", "Origin", "http://localhost:7400", true},
		{"Store.Example:7400", "Sec-Fetch-Site", "same-origin", true},
		{"127.0.0.1:7400", "Origin", "https://evil.example", false},
		{"127.0.0.1:7400", "Origin", "null", false},
		{"localhost:7400", "Sec-Fetch-Site", "same-site", false},
		{"evil.example:7400", "Origin", "http://evil.example:7400", false},
		{"localhost.evil.example", "", "", false},
	} {
		for path, method := range map[string]string{"/v1/write": "POST", "/v1/admin/nodes/drain": "POST", "/v1/record?key=k": "GET"} {
			request := httptest.NewRequest(method, "http://"+test.host+path, strings.NewReader(goodWrite))
			request.Header.Set(test.header, test.value)
			require.Equal(t, test.allowed, r.handle(request).Code != http.StatusForbidden, "%s %+v", path, test)
		}
	}
}
