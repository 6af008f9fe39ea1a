package outbox

import (
	"errors"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

// Write is a write as the application gives it.
type Write struct {
	Key string
	Ops []client.Op
	// Then has the follow-ups. See [client.Client.WriteThen].
	Then []client.FollowUp
	// Note stays on the device and comes back in the result, so that a restarted
	// program knows what the write was for.
	Note []byte
}

// Result is the end of a write.
type Result struct {
	Number uint64
	Write  Write
	// ID is the id that the write was settled under.
	ID client.ID
	// Results has one entry for each operation, if the write applied.
	Results []*api.Result
	// Err is nil if the write applied. Otherwise it is a [*client.RefusedError] that matches:
	//
	//	client.ErrNotApplied  a condition failed, or someone cancelled it
	//	client.ErrInvalid     the cluster would not take it, and it did not apply
	//	client.ErrExpired     it may have applied, and the cluster no longer knows
	//
	// The last needs a device that lost contact with the write in flight, and stayed
	// away for longer than outcomes are kept. An event that it appended would bear ID.
	Err error
}

// check refuses what a node would, while the caller is still there to be told.
func (w Write) check() error {
	const someTime = 1_800_000_000_000_000
	request := api.Request{Request: &api.Request_Write{
		Write: &api.WriteRequest{Client: "outbox", Seq: someTime, Key: w.Key, Ops: w.Ops, Then: w.Then},
	}}
	return errorOf(request.Check())
}

// entry is a write as the file holds it, in JSON.
type entry struct {
	// Write has no Client and no Seq until it is numbered.
	Write client.SavedWrite `json:"write"`
	Note  []byte            `json:"note,omitempty"`
	// Identity is the write's own. Those that version 1.0 queued have none until they are numbered.
	Identity string `json:"identity,omitempty"`
	// Answer is an encoded api.Answer, once the write is settled.
	Answer []byte `json:"answer,omitempty"`
}

func newEntry(w Write, name string) entry {
	return entry{Write: client.SavedWrite{ID: client.ID{Key: w.Key}, Ops: w.Ops, Then: w.Then}, Note: w.Note, Identity: newIdentity(name)}
}

func (e entry) result(number uint64) (Result, error) {
	var answer api.Answer
	if err := answer.UnmarshalVT(e.Answer); err != nil {
		return Result{}, err
	}
	return Result{
		Number:  number,
		Write:   Write{Key: e.Write.ID.Key, Ops: e.Write.Ops, Then: e.Write.Then, Note: e.Note},
		ID:      e.Write.ID,
		Results: answer.Results,
		Err:     errorOf(&answer),
	}, nil
}

func errorOf(answer *api.Answer) error {
	if answer == nil || answer.Outcome == api.Outcome_APPLIED {
		return nil
	}
	return &client.RefusedError{Outcome: answer.Outcome, Cause: answer.Cause, Reason: answer.Reason}
}

// answerOf turns the end of a call back into the cluster's answer, or returns
// the error if the call has left the outcome open.
func answerOf(receipt client.Receipt, err error) (*api.Answer, error) {
	if err == nil {
		return &api.Answer{Outcome: api.Outcome_APPLIED, Results: receipt.Results}, nil
	}
	refusal, ok := errors.AsType[*client.RefusedError](err)
	if !ok || errors.Is(err, client.ErrUnknown) {
		return nil, err
	}
	return &api.Answer{Outcome: refusal.Outcome, Cause: refusal.Cause, Reason: refusal.Reason, Position: refusal.Position}, nil
}
