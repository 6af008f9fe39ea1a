package lock

import (
	"fmt"

	"github.com/parcelwise/waybill/api"
)

// Backups take a record's text out of an outcome when the outcome's own shard erases that record. A part's record is
// in another shard, so the home keeps none of its keys or new states. A retry gets those back from its own request,
// by api.Answer.RefillParts. No request has the state that failed a condition. So the home keeps that one,
// and once.Censor takes it out of every backup that is taken after the window.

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
func Failure(part, op uint32, current *api.Result) *api.Answer {
	answer := api.Refusal(api.Cause_CONDITION_FAILED, fmt.Sprintf("with[%d].ops[%d] failed its condition", part, op))
	answer.FailedPart, answer.FailedOp, answer.Current = &part, &op, current
	return answer
}
