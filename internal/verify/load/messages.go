package load

import (
	"errors"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

// A trace holds messages, so this file turns the library's arguments and results back into them.

// note traces a call that is not part of the load, and has just ended.
func (r *run) note(kind trace.Kind, sent time.Time, request *api.Request, response *api.Response) {
	r.trace.Record(trace.Exchange{Kind: kind, Sent: sent, Received: time.Now(), Request: request, Response: response})
}

func writeRequest(id client.ID, ops []client.Op, then []client.FollowUp) *api.Request {
	return &api.Request{Request: &api.Request_Write{
		Write: &api.WriteRequest{Client: id.Client, Seq: id.Seq, Key: id.Key, Ops: ops, Then: then},
	}}
}

func cancelRequest(id client.ID) *api.Request {
	return &api.Request{Request: &api.Request_Cancel{Cancel: &api.WriteID{Client: id.Client, Seq: id.Seq, Key: id.Key}}}
}

func outcomeRequest(id client.ID) *api.Request {
	return &api.Request{Request: &api.Request_Outcome{Outcome: &api.WriteID{Client: id.Client, Seq: id.Seq, Key: id.Key}}}
}

func recordRequest(key string) *api.Request {
	return &api.Request{Request: &api.Request_Record{Record: &api.KeyRequest{Key: key}}}
}

func historyRequest(key, field string, from uint64) *api.Request {
	return &api.Request{Request: &api.Request_History{History: &api.HistoryRequest{Key: key, Field: field, From: from}}}
}

func answerResponse(receipt client.Receipt, err error) *api.Response {
	if err != nil {
		return errorResponse(err)
	}
	return (&api.Answer{Outcome: api.Outcome_APPLIED, Results: receipt.Results}).Response()
}

func recordResponse(record *api.Record, err error) *api.Response {
	if err != nil {
		return errorResponse(err)
	}
	return &api.Response{Response: &api.Response_Record{Record: record}}
}

func historyResponse(page *api.HistoryPage, err error) *api.Response {
	if err != nil {
		return errorResponse(err)
	}
	return &api.Response{Response: &api.Response_History{History: page}}
}

// errorResponse returns nil if the error did not come from a node.
func errorResponse(err error) *api.Response {
	if errors.Is(err, client.ErrNotFound) {
		return &api.Response{Response: &api.Response_NotFound{NotFound: &api.Empty{}}}
	}
	if refusal, ok := errors.AsType[*client.RefusedError](err); ok {
		answer := &api.Answer{Outcome: refusal.Outcome, Cause: refusal.Cause, Reason: refusal.Reason, FailedOp: refusal.FailedOp, Current: refusal.Current}
		return answer.Response()
	}
	return nil
}
