package record

import (
	"cmp"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/operation"
)

// Failure returns the index of the operation that made the last Evaluate fail, and what that operation's field holds
// in the head. It takes the same head and operations. An Expire has no field, so current is then nil.
func (e *Evaluator) Failure(head, ops []byte) (index uint32, current *api.Result) {
	// Each operation before the failed one has added its result to the answer.
	var passed uint32
	for r := codec.NewReader(e.answer[outcomeSize:]); r.More() && r.Uint() == uint64(tag(answerResult, protowire.BytesType)); r.Bytes() {
		passed++
	}
	var op operation.Op
	var lastExpire uint32
	for r := codec.NewReader(ops); r.More(); index++ {
		if op.Read(&r); index == passed {
			return index, valueFor(&op, head)
		} else if op.Kind == operation.Expire {
			lastExpire = index
		}
	}
	return lastExpire, nil // An Expire is judged after all the operations.
}

// valueFor returns the value of an operation's field. One that is not there is the zero of the kind that the operation wants.
func valueFor(op *operation.Op, head []byte) *api.Result {
	f, wanted := decodeField(head, op.Field), history
	switch op.Kind {
	case operation.Add:
		wanted = counter
	case operation.Move, operation.Set:
		wanted = state
	}
	switch cmp.Or(f.kind, wanted) {
	case counter:
		return &api.Result{Result: &api.Result_Total{Total: f.number}}
	case state:
		return &api.Result{Result: &api.Result_State{State: string(f.state)}}
	}
	return &api.Result{Result: &api.Result_Position{Position: uint64(f.number)}}
}
