package lock

import (
	"fmt"

	"github.com/parcelwise/waybill/api"
)

// Backups take a record's text out of an outcome when the outcome's own shard erases that record. A part's record is
// in another shard, so the home keeps none of its text. A retry gets that text back from its own request.

// Vote returns a part's results as the home may keep them: each state is replaced by an empty result.
func Vote(results []*api.Result) *api.PartResults {
	for _, result := range results {
		if _, isState := result.Result.(*api.Result_State); isState {
			result.Result = nil
		}
	}
	return &api.PartResults{Results: results}
}

// Failure returns the answer that is recorded when an operation of a part has failed its condition.
func Failure(part, op uint32) *api.Answer {
	answer := api.Refusal(api.Cause_CONDITION_FAILED, fmt.Sprintf("with[%d].ops[%d] failed its condition", part, op))
	answer.FailedPart = &part
	return answer
}

// Refill completes a recorded answer, which may be nil, from the write that it answers.
func Refill(answer *api.Answer, write *api.WriteRequest) {
	if answer.GetCause() == api.Cause_CONDITION_FAILED {
		answer.FailedKey = write.Key
		if part := answer.FailedPart; part != nil && int(*part) < len(write.With) {
			answer.FailedKey = write.With[*part].Key
		}
	}
	// The lengths agree unless two writes under one id have the same fingerprint, which a client could contrive.
	for i := range min(len(answer.GetWith()), len(write.With)) {
		results, ops := answer.With[i].Results, write.With[i].Ops
		for j := range min(len(results), len(ops)) {
			if results[j].Result == nil {
				results[j].Result = &api.Result_State{State: ops[j].GetMove().GetTo() + ops[j].GetSet().GetTo()}
			}
		}
	}
}
