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
	for name, f := range map[string]*form{"Writes": ofWrites, "GetOutcomes": ofOutcomes} {
		addMany(service, name, f.kind, func(v *visit) (*api.AnswerBatch, *api.Response) {
			all, refusal := v.batch(f, splitMessage)
			refuseExcess(all)
			return all, refusal
		})
	}
	addMany(service, "GetRecords", kindRead, func(v *visit) (*api.RecordBatch, *api.Response) {
		return v.records(func(data []byte, into *api.RecordsRequest) error { return asLongBatch(decodeMessage(data, into)) })
	})
	addMany(service, "ListRecords", kindRead, func(v *visit) (*api.RecordPage, *api.Response) { return v.listPage(decodeMessage[api.ListRequest]) })
	handle(service, "GetChanges", maxChangesRequest, service.getChanges)
	handle(service, "GetTime", smallBodySize, service.getTime)
}

// envelopeSize is what gRPC puts before a message.
const envelopeSize = 5

// encoded is a request that is not yet decoded.
type encoded []byte

// lateCodec leaves requests encoded, to be screened first.
type lateCodec struct{}

func (lateCodec) Name() string { return "proto" }

func (lateCodec) Marshal(message any) ([]byte, error) {
	if own, ok := message.(api.Message); ok {
		return api.AppendMessage(nil, own), nil
	}
	return proto.Marshal(message.(proto.Message)) // It is a status.
}

func (lateCodec) Unmarshal(data []byte, into any) error {
	*into.(*encoded) = bytes.Clone(data)
	return nil
}

// handle serves a unary method as a stream of one request, which is the same on
// the wire. So the method reads its own request: it can refuse before decoding,
// and answer a bad request with an Answer where Connect would send a status.
func handle[Out any](service *rpcService, name string, limit int64, method func(*rpcCall) (*Out, error)) {
	path := "/" + serviceName + "/" + name
	serve := func(ctx context.Context, stream *connect.ClientStream[encoded]) (*connect.Response[Out], error) {
		call := ctx.Value(rpcCallKey{}).(*rpcCall)
		call.stream, call.limit = stream, limit
		call.room.body = http.MaxBytesReader(nil, call.room.body, call.limit)
		out, err := method(call)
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
	api.Message
	UnmarshalVT([]byte) error
}

func decodeMessage[T any, P message[T]](data []byte, into P) error {
	if err := api.Screen(data, into.ProtoReflect().Descriptor()); err != nil {
		return err
	}
	return into.UnmarshalVT(data)
}

// addMethod adds a method that leads to the backend.
func addMethod[In, Out any, P message[In]](service *rpcService, name string, k kind, unwrap func(*api.Response) (*Out, error), wrap func(P) *api.Request) {
	s := service.server
	handle(service, name, min(bodyLimit(k), api.MaxFrameSize), func(call *rpcCall) (*Out, error) {
		if call.refusal != nil {
			return unwrap(s.conclude(kindOther, s.stamp(call.refusal.Response())))
		}
		response := service.visit(call, k).lead(func(data []byte) (*api.Request, *api.Answer) {
			in := P(new(In))
			err := decodeMessage(data, in)
			request := wrap(in)
			if wait := request.GetHistory().Wait(); wait > 0 {
				_ = call.control.SetWriteDeadline(time.Now().Add(rpcLife + min(wait, api.MaxWait))) // If that fails, the client is gone.
			}
			return checked(request, err)
		})
		if !call.hold(response) {
			response = s.stamp(overloaded(tooManyAnswers).Response())
		}
		return unwrap(s.conclude(k, response))
	})
}

// addMany adds a method for a batch of writes or of reads.
func addMany[Out any, P message[Out]](service *rpcService, name string, k kind, serve func(*visit) (P, *api.Response)) {
	handle(service, name, api.MaxBatchSize+envelopeSize, func(call *rpcCall) (*Out, error) {
		v := service.visit(call, k)
		if call.refusal != nil {
			return nil, statusError(ownAnswer(v.refuse(call.refusal)))
		}
		answers, refusal := serve(v)
		if refusal == nil && !call.hold(answers) {
			refusal = v.refuse(overloaded(tooManyAnswers))
		}
		if refusal != nil {
			return nil, statusError(ownAnswer(refusal))
		}
		return answers, nil
	})
}

// refuseExcess gives UNKNOWN for the answers that would make a batch's too large for gRPC. Any one fits, so each retry gets further.
func refuseExcess(all *api.AnswerBatch) {
	size := 0
	for i, answer := range all.GetAnswers() {
		if size += answer.SizeVT(); size > api.MaxRecordsSize {
			all.Answers[i] = api.Refusal(api.Cause_OVERLOADED, "the batch's answer is full: retry the same id")
			all.Answers[i].Now = answer.Now
		}
	}
}

func (service *rpcService) visit(call *rpcCall, k kind) *visit {
	return &visit{door: service.server.door, ctx: call.ctx, pass: call.pass, kind: k, from: call}
}

// hold counts an answer until it is sent, and reports whether there is room for it.
func (call *rpcCall) hold(answer api.Message) bool {
	fits := call.room.take(answer.SizeVT())
	if !fits {
		call.room.release()
	}
	return fits
}

func (call *rpcCall) release() int { return call.room.release() }

// read returns the call's one message, or the refusal.
func (call *rpcCall) read() ([]byte, *api.Answer) {
	stream := call.stream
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
	return ownAnswer(response), nil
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

func (service *rpcService) getTime(call *rpcCall) (now *api.Time, _ error) {
	refusal := call.refusal
	if refusal == nil {
		_, refusal = call.read()
	}
	if refusal == nil {
		now, refusal = service.server.time()
	}
	if refusal != nil {
		return nil, statusError(refusal)
	}
	return now, nil
}
