package server

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// Changes answers a checked request with what render makes of its page, or else with the refusal. It bounds the memory of its answers until ctx ends.
type Changes func(ctx context.Context, request *api.ChangesRequest, render renderChanges) ([]byte, *api.Answer)

// renderChanges takes a page without its changes, and those as the encoded fields of one.
type renderChanges = func(page *api.ChangePage, changes [][]byte) []byte

// maxChangesRequest fits the cursor of the most shards that a cluster may have.
const maxChangesRequest = 1 << 20

// forbidsChanges is the one place that decides who may follow which keys.
func (p *pass) forbidsChanges(request *api.ChangesRequest) *api.Answer {
	if p.grant == nil {
		return nil
	}
	return cmp.Or(p.grant.ForbidsPrefix(request.Prefix), p.grant.ForbidsConsumer(request.Name))
}

// changePage returns the rendered page, or else the response that refuses the request.
func (v *visit) changePage(decode func([]byte, *api.ChangesRequest) error, render renderChanges) ([]byte, *api.Response) {
	request := new(api.ChangesRequest)
	refusal := v.take(func(data []byte) *api.Answer {
		if err := decode(data, request); err != nil {
			return malformed(err)
		}
		if refusal := request.Check(); refusal != nil {
			return refusal
		}
		return v.pass.forbidsChanges(request)
	})
	if refusal != nil {
		return nil, v.refuse(refusal)
	}
	v.leave()
	if v.calls.closed.Load() {
		return nil, v.refuse(api.Refusal(api.Cause_NOT_SERVING, "this node is stopping: ask another"))
	}
	body, refusal := v.changes(v.ctx, request, render)
	if refusal == nil && v.pass.grant != nil {
		refusal = v.tokens.Lapsed(v.pass.grant, time.Now()) // The request may have waited for long.
	}
	if refusal != nil {
		return nil, v.refuse(refusal)
	}
	return body, nil
}

func (s *Server) serveChanges(w http.ResponseWriter, r *http.Request) {
	contentType, decode, render := "application/json", decodeChangesRequest, changesAsJSON
	if r.Header.Get("Content-Type") == api.ProtobufType {
		contentType, decode, render = api.ProtobufType, decodeMessage[api.ChangesRequest], changesAsProtobuf
	}
	control := http.NewResponseController(w)
	v, refusal := s.visitBy(w, r, http.MethodPost, kindRead, maxChangesRequest)
	var body []byte
	if v != nil {
		body, refusal = v.changePage(func(data []byte, into *api.ChangesRequest) error {
			_ = control.SetReadDeadline(time.Time{}) // It would end the request's context in a long wait.
			return cmp.Or(misplaced(r.URL.Query(), into), decode(data, into))
		}, render)
	}
	if refusal != nil {
		writeResponse(w, refusal)
		return
	}
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.Header().Set("Cache-Control", "no-store")
	// A page gets no time for its size, as it keeps other consumers' pages small. If either call fails, the consumer asks again.
	_ = control.SetWriteDeadline(time.Now().Add(timeout.Request))
	_, _ = w.Write(body)
}

func (service *rpcService) getChanges(call *rpcCall) (*api.ChangePage, error) {
	v := service.visit(call, kindRead)
	if call.refusal != nil {
		return nil, statusError(ownAnswer(v.refuse(call.refusal)))
	}
	// If either deadline can't be set, the client is gone.
	_ = call.control.SetWriteDeadline(time.Now().Add(rpcLife + api.MaxChangesWait))
	body, refusal := v.changePage(decodeMessage[api.ChangesRequest], changesAsProtobuf)
	_ = call.control.SetWriteDeadline(time.Now().Add(timeout.Request))
	if refusal != nil {
		return nil, statusError(ownAnswer(refusal))
	}
	page := new(api.ChangePage)
	page.ProtoReflect().SetUnknown(body) // So it is sent as it is.
	return page, nil
}

func decodeChangesRequest(body []byte, into *api.ChangesRequest) error {
	return decodeJSON(body, into, `{"cursor":…,"waitMillis":…}`)
}

func changesAsProtobuf(page *api.ChangePage, changes [][]byte) []byte {
	return slices.Concat(slices.Insert(changes, 0, api.AppendMessage(nil, page))...)
}

func changesAsJSON(page *api.ChangePage, changes [][]byte) []byte {
	size := len(page.Cursor)
	for _, run := range changes {
		size += 2 * len(run)
	}
	buf := append(make([]byte, 0, size), `{"changes":[`...)
	first := len(buf)
	for _, run := range changes {
		for len(run) > 0 {
			encoded, length := protowire.ConsumeBytes(run[1:])
			var change api.Change
			if err := change.UnmarshalVT(encoded); length < 0 || err != nil {
				panic("server: a node has encoded a change that is malformed")
			}
			if len(buf) > first {
				buf = append(buf, ',')
			}
			buf, run = change.AppendJSON(buf), run[1+length:]
		}
	}
	rest, _ := appendJSON(nil, page) // It has only numbers and ASCII.
	return append(append(append(buf, "],"...), rest[1:]...), '\n')
}
