package server

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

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
	handle(service, "GetTime", service.getTime)
}

// handle serves a unary method as a stream of one request, which is the same on
// the wire. So the method reads its own request: it can refuse before decoding,
// and answer a bad request with an Answer where Connect would send a status.
func handle[In, Out any](service *rpcService, name string, method func(*rpcCall, *connect.ClientStream[In]) (*Out, error)) {
	path := "/" + serviceName + "/" + name
	serve := func(ctx context.Context, stream *connect.ClientStream[In]) (*connect.Response[Out], error) {
		out, err := method(ctx.Value(rpcCallKey{}).(*rpcCall), stream)
		if err != nil {
			return nil, err
		}
		return connect.NewResponse(out), nil
	}
	service.methods[path] = connect.NewClientStreamHandler(path, serve, noCompression, connect.WithReadMaxBytes(api.MaxFrameSize))
}

// addMethod adds a method that leads to the backend.
func addMethod[In, Out any](service *rpcService, name string, k kind, unwrap func(*api.Response) (*Out, error), wrap func(*In) *api.Request) {
	s := service.server
	handle(service, name, func(call *rpcCall, stream *connect.ClientStream[In]) (*Out, error) {
		if call.refusal != nil {
			return unwrap(s.conclude(kindOther, s.stamp(call.refusal.Response())))
		}
		response := s.door.lead(call.pass, k, func() (*api.Request, int, *api.Answer) {
			defer call.room.release() // The gate counts it from here on.
			if !stream.Receive() {
				return nil, 0, call.refuseMessage(stream.Err())
			}
			request := wrap(stream.Msg())
			if stream.Receive() || stream.Err() != nil {
				return nil, 0, call.refuseMessage(stream.Err())
			}
			if err := checkFieldsAreKnown(request); err != nil {
				return nil, 0, malformed(err)
			}
			return request, int(call.room.size), request.Check()
		})
		if !call.room.take(response.SizeVT()) {
			call.room.release()
			response = s.stamp(overloaded("too many answers are waiting to be sent").Response())
		}
		return unwrap(s.conclude(k, response))
	})
}

func (call *rpcCall) refuseMessage(err error) *api.Answer {
	switch {
	case call.room.exceeded:
		return overloaded(errNoMemory.Error())
	case err == nil:
		return malformed(errors.New("a call takes exactly one message"))
	case connect.CodeOf(err) == connect.CodeResourceExhausted:
		return api.Refusal(api.Cause_TOO_LARGE, fmt.Sprintf("the message is over the limit of %d bytes", api.MaxFrameSize))
	}
	return malformed(err)
}

// checkFieldsAreKnown keeps a condition from a later schema from being dropped in silence.
func checkFieldsAreKnown(request proto.Message) error {
	return protorange.Range(request.ProtoReflect(), func(path protopath.Values) error {
		if message, ok := path.Index(-1).Value.Interface().(protoreflect.Message); ok && len(message.GetUnknown()) > 0 {
			return fmt.Errorf("%s has a field that this version does not know", message.Descriptor().Name())
		}
		return nil
	})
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

func (service *rpcService) getTime(call *rpcCall, stream *connect.ClientStream[api.Empty]) (*api.Time, error) {
	if call.refusal != nil {
		return nil, statusError(call.refusal)
	}
	if !stream.Receive() {
		return nil, statusError(call.refuseMessage(stream.Err()))
	}
	if now := service.server.backend.Now(); now != 0 {
		return &api.Time{Now: now}, nil
	}
	return nil, statusError(api.Refusal(api.Cause_NOT_SERVING, "this node does not know the cluster's time yet"))
}
