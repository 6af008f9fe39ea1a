package call

import "github.com/parcelwise/waybill/api"

// LeaveOnlyFate takes all out of an answer that shows its record. It still says what became of the id.
func LeaveOnlyFate(answer *api.Answer) {
	for ; answer != nil; answer = answer.Original {
		answer.Results, answer.With, answer.Current = nil, nil, nil
		if answer.Cause == api.Cause_CONDITION_FAILED {
			answer.Reason = "a condition failed, in a record that this request may not see"
		}
	}
}

// LeaveOutParts takes the values of a write's parts out of its answer.
func LeaveOutParts(answer *api.Answer) {
	for ; answer != nil; answer = answer.Original {
		if answer.With = nil; answer.FailedPart != nil {
			answer.Current = nil
		}
	}
}
