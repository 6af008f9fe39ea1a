package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

const (
	serviceName     = "waybill.v1.Waybill"
	healthCheckPath = "/" + grpchealth.HealthV1ServiceName + "/Check"
	// rpcLife covers reading a request, waiting for its answer, and sending that.
	rpcLife = 2*timeout.SlowClient + timeout.Reply
)

func isRPC(r *http.Request) bool {
	contentType := r.Header.Get("Content-Type")
	return contentType == "application/grpc" || contentType == "application/grpc+proto"
}

// rpcService serves the schema's service, and gRPC's own for reflection and health.
type rpcService struct {
	server  *Server
	methods map[string]http.Handler
	others  *http.ServeMux
	errors  *connect.ErrorWriter
}

// rpcCall is what a method needs to know of its request.
type rpcCall struct {
	ctx     context.Context
	control *http.ResponseController
	pass    *pass
	room    room
	stream  *connect.ClientStream[encoded]
	// limit bounds its message, in bytes.
	limit int64
	// refusal is set if the guard has turned the request away.
	refusal *api.Answer
}

type rpcCallKey struct{}

func newRPCService(s *Server) *rpcService {
	service := &rpcService{server: s, methods: map[string]http.Handler{}, others: http.NewServeMux(), errors: connect.NewErrorWriter()}
	service.addMethods()
	reflector := grpcreflect.NewStaticReflector(serviceName, grpchealth.HealthV1ServiceName)
	small := connect.WithReadMaxBytes(smallBodySize)
	service.others.Handle(grpcreflect.NewHandlerV1(reflector, small))
	service.others.Handle(grpcreflect.NewHandlerV1Alpha(reflector, small))
	service.others.Handle(grpchealth.NewHandler(service, small))
	return service
}

func (service *rpcService) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if service.server.shut() != nil {
		w.Header().Set("Connection", "close")
	}
	service.serve(w, r, nil)
}

// turnAway refuses a request in the form that its method has for refusals.
func (service *rpcService) turnAway(w http.ResponseWriter, r *http.Request, refusal *api.Answer) {
	service.serve(w, r, refusal)
}

func (service *rpcService) serve(w http.ResponseWriter, r *http.Request, refusal *api.Answer) {
	// Where a call fails here the client is gone, and nobody is left to tell.
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(timeout.SlowClient))
	_ = control.SetWriteDeadline(time.Now().Add(rpcLife))
	switch method := service.methods[r.URL.Path]; {
	case method != nil:
		p := passOf(r)
		call := &rpcCall{ctx: r.Context(), control: control, pass: p, refusal: refusal}
		call.room = room{loan: service.server.lend(r.Context(), p), shared: p.shared, body: r.Body}
		defer call.room.release()
		r = r.WithContext(context.WithValue(r.Context(), rpcCallKey{}, call))
		r.Body = &call.room
		method.ServeHTTP(w, r)
	case refusal != nil:
		_ = service.errors.Write(w, r, statusError(refusal))
	default:
		// A stream of reflection could otherwise ask without end.
		http.MaxBytesHandler(service.others, smallBodySize).ServeHTTP(w, r)
	}
}

// Check answers gRPC's health check as /readyz?traffic would, since it is load balancers that ask.
func (service *rpcService) Check(_ context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if request.Service != "" && request.Service != serviceName {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("the only service is %s", serviceName))
	}
	if !cluster.ReadinessOf(service.server.ready()).Serves() {
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}

// statusError is the refusal of a request that changes nothing, and so is safe to retry.
func statusError(refusal *api.Answer) error {
	code := connect.CodeUnavailable
	switch {
	case refusal.Cause == api.Cause_UNAUTHENTICATED:
		code = connect.CodeUnauthenticated
	case refusal.Cause == api.Cause_FORBIDDEN:
		code = connect.CodePermissionDenied
	case refusal.Outcome == api.Outcome_INVALID:
		code = connect.CodeInvalidArgument
	}
	status := connect.NewError(code, errors.New(refusal.Reason))
	if detail, err := connect.NewErrorDetail(refusal); err == nil {
		status.AddDetail(detail)
	}
	return status
}
