package server

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
)

func (service *rpcService) addMethods() {
	addMethod(service, "Write", kindWrite, asAnswer, func(in *api.WriteRequest) *api.Request {
		return &api.Request{Request: &api.Request_Write{Write: in}}
	})
	addMethod(service, "Cancel", kindCancel, asAnswer, func(in *api.WriteID) *api.Request {
		return &api.Request{Request: &api.Request_Cancel{Cancel: in}}
	})
	addMethod(service, "GetOutcome", kindOutcome, asAnswer, func(in *api.WriteID) *api.Request {
		return &api.Request{Request: &api.Request_Outcome{Outcome: in}}
	})
	addMethod(service, "GetRecord", kindRead, asRead((*api.Response).GetRecord), func(in *api.KeyRequest) *api.Request {
		return &api.Request{Request: &api.Request_Record{Record: in}}
	})
	addMethod(service, "GetHistory", kindRead, asRead((*api.Response).GetHistory), func(in *api.HistoryRequest) *api.Request {
		return &api.Request{Request: &api.Request_History{History: in}}
	})
	addMethod(service, "GetRoute", kindRead, asRead((*api.Response).GetRoute), func(in *api.KeyRequest) *api.Request {
		return &api.Request{Request: &api.Request_Route{Route: in}}
	})
	handle(service, "GetTime", kindRead, service.getTime)
}

// encoded is a request that is not yet decoded.
type encoded []byte

// lateCodec leaves requests encoded, to be screened first.
type lateCodec struct{}

func (lateCodec) Name() string { return "proto" }

func (lateCodec) Marshal(message any) ([]byte, error) { return proto.Marshal(message.(proto.Message)) }

func (lateCodec) Unmarshal(data []byte, into any) error {
	*into.(*encoded) = bytes.Clone(data)
	return nil
}

// handle serves a unary method as a stream of one request, which is the same on
// the wire. So the method reads its own request: it can refuse before decoding,
// and answer a bad request with an Answer where Connect would send a status.
func handle[Out any](service *rpcService, name string, k kind, method func(*rpcCall, *connect.ClientStream[encoded]) (*Out, error)) {
	path := "/" + serviceName + "/" + name
	serve := func(ctx context.Context, stream *connect.ClientStream[encoded]) (*connect.Response[Out], error) {
		call := ctx.Value(rpcCallKey{}).(*rpcCall)
		call.limit = min(bodyLimit(k), api.MaxFrameSize)
		call.room.body = http.MaxBytesReader(nil, call.room.body, call.limit)
		out, err := method(call, stream)
		if err != nil {
			return nil, err
		}
		return connect.NewResponse(out), nil
	}
	service.methods[path] = connect.NewClientStreamHandler(path, serve, lateGzip, connect.WithCodec(lateCodec{}))
}

// message is a pointer to one of the schema's messages.
type message[T any] interface {
	*T
	proto.Message
	UnmarshalVT([]byte) error
}

// addMethod adds a method that leads to the backend.
func addMethod[In, Out any, P message[In]](service *rpcService, name string, k kind, unwrap func(*api.Response) (*Out, error), wrap func(P) *api.Request) {
	s := service.server
	handle(service, name, k, func(call *rpcCall, stream *connect.ClientStream[encoded]) (*Out, error) {
		if call.refusal != nil {
			return unwrap(s.conclude(kindOther, s.stamp(call.refusal.Response())))
		}
		response := s.door.lead(call.ctx, call.pass, k, func() (*api.Request, int, *api.Answer) {
			defer call.room.release() // The quota counts it from here on.
			data, refusal := call.receive(stream)
			if refusal != nil {
				return nil, int(call.room.size), refusal
			}
			in := P(new(In))
			err := api.Screen(data, in.ProtoReflect().Descriptor())
			if err == nil {
				err = in.UnmarshalVT(data)
			}
			if err != nil {
				return nil, len(data), malformed(err)
			}
			request := wrap(in)
			if wait := request.GetHistory().Wait(); wait > 0 {
				_ = call.control.SetWriteDeadline(time.Now().Add(rpcLife + min(wait, api.MaxWait))) // If that fails, the client is gone.
			}
			return request, len(data), check(request)
		})
		if !call.room.take(response.SizeVT()) {
			call.room.release()
			response = s.stamp(overloaded("too many answers are waiting to be sent").Response())
		}
		return unwrap(s.conclude(k, response))
	})
}

// receive returns the call's one message, or the refusal.
func (call *rpcCall) receive(stream *connect.ClientStream[encoded]) (encoded, *api.Answer) {
	var data encoded
	count := 0
	for ; count < 2 && stream.Receive(); count++ {
		data = *stream.Msg()
	}
	if err := cmp.Or(call.room.err, stream.Err()); err != nil {
		return nil, refuseBody(err)
	}
	if count != 1 {
		return nil, malformed(errors.New("a call takes exactly one message"))
	}
	return call.inflate(data)
}

// asAnswer never gives a status. Clients and proxies retry on some statuses and
// give up on others, and none of them says whether a write has applied.
func asAnswer(response *api.Response) (*api.Answer, error) {
	if response.GetAnswer() == nil {
		return nil, connect.NewError(connect.CodeUnknown, errors.New("the node gave an answer of an unknown kind"))
	}
	// The backend may share one answer among the copies of a write.
	answer := response.GetAnswer().CloneVT()
	answer.Now = response.Now
	return answer, nil
}

func asRead[Out any](get func(*api.Response) *Out) func(*api.Response) (*Out, error) {
	return func(response *api.Response) (*Out, error) {
		if out := get(response); out != nil {
			return out, nil
		}
		if response.GetNotFound() != nil {
			return nil, connect.NewError(connect.CodeNotFound, errors.New("this key was never written"))
		}
		refusal, err := asAnswer(response)
		if err != nil {
			return nil, err
		}
		return nil, statusError(refusal)
	}
}

func (service *rpcService) getTime(call *rpcCall, stream *connect.ClientStream[encoded]) (*api.Time, error) {
	if call.refusal != nil {
		return nil, statusError(call.refusal)
	}
	if _, refusal := call.receive(stream); refusal != nil {
		return nil, statusError(refusal)
	}
	if now := service.server.backend.Now(); now != 0 {
		return &api.Time{Now: now}, nil
	}
	return nil, statusError(api.Refusal(api.Cause_NOT_SERVING, "this node does not know the cluster's time yet"))
}
