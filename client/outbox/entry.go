package outbox

import (
	"bytes"
	"cmp"
	"encoding/json"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox/internal/machine"
)

// Write is a write as the application gives it.
type Write struct {
	Key string
	Ops []client.Op
	// With has the parts, which apply together with the write or not at all. See [client.Client.WriteWith].
	// The write keeps its place among the outbox's others in every shard that it changes.
	With []client.Part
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
	// ID is the id that the write was settled under. It has no Seq if the write ended as expired before it had one.
	ID client.ID
	// Results is as in [client.Receipt], if the write applied.
	Results []*api.Result
	// With has the results of each part. It is empty if the token is limited to prefixes, and the answer could only be looked up:
	// the id's window had closed, or no copy of the write got an answer.
	With []*api.PartResults
	// Err is nil if the write applied. Otherwise it is a [*client.RefusedError] that matches:
	//
	//	client.ErrNotApplied  a condition failed, someone cancelled it, or a later write passed it
	//	client.ErrInvalid     the cluster would not take it, and it did not apply
	//	client.ErrExpired     it may have applied, and the cluster no longer knows
	//
	// The last takes a forced recovery, a restored or copied file, or an absence for longer than
	// outcomes are kept: docs/clients/outbox.md has the cases. An event that it appended would bear ID.
	Err error
}

// request returns the write without an id.
func (w Write) request() *api.WriteRequest {
	return &api.WriteRequest{Key: w.Key, Ops: w.Ops, With: w.With, Then: w.Then}
}

func (w Write) partKeys() (keys []string) {
	for _, part := range w.With {
		keys = append(keys, part.GetKey())
	}
	return keys
}

// check refuses what a node would, while the caller is still there to be told. It returns about what the write takes in a request.
func (w Write) check() (size int64, err error) {
	const someTime, idSize = 1_800_000_000_000_000, 100
	write := w.request()
	write.Client, write.Seq = "outbox", someTime
	request := api.Request{Request: &api.Request_Write{Write: write}}
	return int64(write.SizeVT()) + idSize, errorOf(request.Check())
}

// entry is the part of a write that never changes, as the file holds it, in JSON.
type entry struct {
	Write storedWrite `json:"write"`
	Note  []byte      `json:"note,omitempty"`

	// Versions 1.0 and 1.1 kept no state. They put the id into Write, and had these. The first had no identity.
	Identity string `json:"identity,omitempty"`
	Answer   []byte `json:"answer,omitempty"`
}

// storedWrite puts a write that has parts inside a field which earlier versions do not know. They then refuse the file,
// with the field's name in their error, and so never send the write without its parts or out of order.
type storedWrite struct{ client.SavedWrite }

const partsField = "a write with parts, which needs version 1.4.0 or later"

func (w storedWrite) MarshalJSON() ([]byte, error) {
	if len(w.With) == 0 {
		return w.SavedWrite.MarshalJSON()
	}
	return json.Marshal(map[string]client.SavedWrite{partsField: w.SavedWrite})
}

func (w *storedWrite) UnmarshalJSON(text []byte) error {
	if inner, wrapped := bytes.CutPrefix(text, []byte(`{"`+partsField+`":`)); wrapped {
		text = inner[:len(inner)-1]
	}
	return w.SavedWrite.UnmarshalJSON(text)
}

// state is the rest. All but its answer is as in [machine.Write].
type state struct {
	Stream  string `json:"stream,omitempty"`
	Seq     int64  `json:"seq,omitempty"`
	Void    bool   `json:"void,omitempty"`
	Lineage string `json:"lineage,omitempty"`
	Floor   int64  `json:"floor,omitempty"`
	Former  int64  `json:"former,omitempty"`
	Since   int64  `json:"since,omitempty"`
	Heard   int64  `json:"heard,omitempty"`
	Release string `json:"release,omitempty"`

	FloorLineage string `json:"floorLineage,omitempty"`
	// Answer is an encoded api.Answer, once the write is settled.
	Answer []byte `json:"answer,omitempty"`
}

func encodeEntry(w Write) (json.RawMessage, error) {
	saved := client.SavedWrite{ID: client.ID{Key: w.Key}, Ops: w.Ops, With: w.With, Then: w.Then}
	return json.Marshal(entry{Write: storedWrite{saved}, Note: w.Note})
}

func (e entry) write() Write {
	return Write{Key: e.Write.ID.Key, Ops: e.Write.Ops, With: e.Write.With, Then: e.Write.Then, Note: e.Note}
}

// release is for an entry that has no state.
func (e entry) release() string {
	if e.Identity == "" {
		return machine.Release10
	}
	return machine.Release11
}

func stepOf(save machine.Save) step {
	s := state{
		Stream: save.Stream, Seq: save.Seq, Void: save.Void, Lineage: save.Lineage, Floor: save.Floor,
		Former: save.Former, Since: save.Since, Heard: save.Heard, Release: save.Release, FloorLineage: save.FloorLineage,
	}
	if save.Result != nil {
		s.Answer, s.FloorLineage = api.AppendMessage(nil, answerOf(save.Result)), ""
	}
	encoded, _ := json.Marshal(s) // It has only texts and numbers.
	return step{Number: uint64(save.Number), State: encoded, Settled: save.Result != nil}
}

func (s step) decode() (e entry, st state, err error) {
	if err := json.Unmarshal(s.Entry, &e); err != nil {
		return e, st, err
	}
	if s.State == nil {
		return e, state{Stream: cmp.Or(e.Write.ID.Client, e.Identity), Seq: int64(e.Write.ID.Seq), Release: e.release(), Answer: e.Answer}, nil
	}
	err = json.Unmarshal(s.State, &st)
	return e, st, err
}

func (s step) unsettled() (machine.Write, error) {
	e, st, err := s.decode()
	size, _ := e.write().check()
	return machine.Write{
		Number: int64(s.Number), Key: e.Write.ID.Key, With: e.write().partKeys(), Size: size,
		Stream: st.Stream, Seq: st.Seq, Void: st.Void, Lineage: st.Lineage, Floor: st.Floor,
		Former: st.Former, Since: st.Since, Heard: st.Heard, Release: st.Release, FloorLineage: st.FloorLineage,
	}, err
}

func (s step) result() (Result, error) {
	e, st, err := s.decode()
	if err != nil {
		return Result{}, err
	}
	var answer api.Answer
	if err := answer.UnmarshalVT(st.Answer); err != nil {
		return Result{}, err
	}
	if len(e.Write.With) > 0 {
		answer.RefillParts(e.write().request())
	}
	id := client.ID{Client: st.Stream, Seq: uint64(st.Seq), Key: e.Write.ID.Key, Lineage: st.Lineage}
	return Result{Number: s.Number, Write: e.write(), ID: id, Results: answer.Results, With: answer.With, Err: errorOf(&answer)}, nil
}

func errorOf(answer *api.Answer) error {
	if answer == nil || answer.Outcome == api.Outcome_APPLIED {
		return nil
	}
	return &client.RefusedError{
		Outcome: answer.Outcome, Cause: answer.Cause, Reason: answer.Reason,
		FailedKey: answer.FailedKey, FailedOp: answer.FailedOp, Current: answer.Current,
	}
}

func answerOf(a *machine.Answer) *api.Answer {
	answer := &api.Answer{Outcome: api.Outcome(api.Outcome_value[a.Outcome]), Cause: api.Cause(api.Cause_value[a.Cause]), Reason: a.Reason}
	if given, _ := a.Detail.(*api.Answer); given != nil {
		answer.Results, answer.With = given.Results, given.With
		answer.FailedPart, answer.FailedOp, answer.Current = given.FailedPart, given.FailedOp, given.Current
	}
	return answer
}

func machineAnswer(a *api.Answer) machine.Answer {
	return machine.Answer{
		Outcome: a.GetOutcome().String(), Cause: a.GetCause().String(), Reason: a.GetReason(),
		Position: int64(a.GetPosition()), Stuck: a.GetStuck(), OutOfScope: a.GetOutOfScope(),
		Detail:   &api.Answer{Results: a.GetResults(), With: a.GetWith(), FailedPart: a.FailedPart, FailedOp: a.FailedOp, Current: a.Current},
		KeptFrom: int64(a.GetKeptFrom()), ClaimsLost: int64(a.GetClaimsLost()),
		WithoutParts: a.GetOutcome() == api.Outcome_APPLIED && len(a.With) == 0 || a.FailedPart != nil && a.Current == nil,
	}
}
