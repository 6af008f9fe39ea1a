package server

import (
	"context"
	"net/http"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/parcelwise/waybill/api"
)

// RefuseAll returns a server for a node that can't start. It gives each request
// the reason, in the form that its protocol has for a node that does not serve.
func RefuseAll(reason func() string) *http.Server {
	refusal := func() *api.Answer { return api.Refusal(api.Cause_NOT_SERVING, reason()) }
	answer := func(context.Context, *connect.ClientStream[emptypb.Empty]) (*connect.Response[api.Answer], error) {
		return connect.NewResponse(refusal()), nil
	}
	server, statuses := new(http.Server), connect.NewErrorWriter()
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch path := r.URL.Path; {
		case isRPC(r) && givesAnswer(path):
			connect.NewClientStreamHandler(path, answer).ServeHTTP(w, r)
		case isRPC(r):
			_ = statuses.Write(w, r, statusError(refusal())) // If that fails, the client is gone.
		case strings.HasPrefix(path, "/v1/"):
			writeResponse(w, refusal().Response())
		default:
			http.Error(w, reason(), http.StatusServiceUnavailable)
		}
	})
	allowHTTP2(server)
	return server
}

// givesAnswer reports whether a gRPC method refuses with an Answer, and never with a status.
func givesAnswer(path string) bool {
	method, _ := strings.CutPrefix(path, "/"+serviceName+"/")
	return method == "Write" || method == "Cancel" || method == "GetOutcome"
}
