package audit

import (
	"cmp"
	"slices"

	"github.com/parcelwise/waybill/api"
)

var statuses = map[api.Outcome][]int{
	api.Outcome_APPLIED:     {200},
	api.Outcome_NOT_APPLIED: {409},
	api.Outcome_UNKNOWN:     {503},
	api.Outcome_EXPIRED:     {410},
	api.Outcome_INVALID:     {400, 401, 403, 413, 422},
}

// checkForm checks what can be told from one exchange alone.
func (a *auditor) checkForm(x *exchange) {
	if x.Response == nil {
		return
	}
	a.verdicts[WellFormed].Cases++
	if flaw := flawOf(x); flaw != "" {
		a.broke(WellFormed, shown(x), "%s", flaw)
	}
}

func flawOf(x *exchange) string {
	record, history := x.Request.GetRecord(), x.Request.GetHistory()
	switch body := x.Response.Response.(type) {
	case *api.Response_Answer:
		return answerFlaw(x, body.Answer, record != nil || history != nil)
	case *api.Response_Record:
		if record != nil {
			return statusFlaw(x, 200)
		}
	case *api.Response_History:
		if history != nil {
			return cmp.Or(statusFlaw(x, 200), pageFlaw(history, body.History))
		}
	case *api.Response_NotFound:
		if record != nil || history != nil {
			return statusFlaw(x, 404)
		}
	}
	return "the response is not of a kind that answers this request"
}

func statusFlaw(x *exchange, allowed ...int) string {
	if x.Status != 0 && !slices.Contains(allowed, x.Status) {
		return "the HTTP status does not go with the body"
	}
	return ""
}

func answerFlaw(x *exchange, answer *api.Answer, isRead bool) string {
	outcome, cause := answer.GetOutcome(), answer.GetCause()
	applied := outcome == api.Outcome_APPLIED
	switch {
	case statuses[outcome] == nil:
		return "the answer has none of the five outcomes"
	case isRead && outcome != api.Outcome_UNKNOWN && outcome != api.Outcome_INVALID:
		return "a read got the outcome of a write"
	case !applied && answer.Reason == "":
		return "a refusal gives no reason"
	case applied != (len(answer.Results) > 0):
		return "results must come with APPLIED, and only with it"
	case cause != api.Cause_CAUSE_UNSPECIFIED && api.Refusal(cause, "").Outcome != outcome:
		return "the cause does not go with the outcome"
	// A library may keep `now` to itself, so only HTTP is held to this. A node that is starting has none to give.
	case x.Status != 0 && !isRead && answer.Now == 0 && cause != api.Cause_NOT_SERVING:
		return "the answer lacks the cluster's time"
	case cause == api.Cause_MALFORMED && x.Request.Check() == nil:
		return "a well-formed request was called malformed"
	}
	return statusFlaw(x, statuses[outcome]...)
}

func pageFlaw(request *api.HistoryRequest, page *api.HistoryPage) string {
	next := max(request.From, 1)
	for _, event := range page.GetEvents() {
		if event.Position != next {
			return "the page's positions do not count up from the one asked for"
		}
		next++
	}
	switch count := len(page.GetEvents()); {
	case request.Limit > 0 && count > int(request.Limit):
		return "the page is longer than the limit"
	case page.GetNext() != 0 && (page.Next != next || count == 0):
		return "next does not follow the page's last event"
	}
	return ""
}

// resultsFlaw says how results could not have come from ops.
func resultsFlaw(ops []*api.Op, results []*api.Result) string {
	if len(ops) != len(results) {
		return "there is not one result for each operation"
	}
	for i, op := range ops {
		fits := false
		switch result := results[i].GetResult().(type) {
		case *api.Result_Total:
			fits = op.GetAdd() != nil && within(op.GetAdd(), result.Total)
		case *api.Result_Position:
			fits = op.GetAppend() != nil && result.Position > 0
		case *api.Result_State:
			fits = op.GetMove() != nil && result.State == op.GetMove().To || op.GetSet() != nil && result.State == op.GetSet().To
		case *api.Result_First:
			fits = op.GetTrim() != nil && result.First > 0
		case *api.Result_Existed:
			fits = op.GetDelete() != nil
		case *api.Result_ExpiresAt:
			fits = op.GetExpire() != nil
		}
		if !fits {
			return "a result does not fit its operation"
		}
	}
	return ""
}

func within(add *api.Add, total int64) bool {
	return (add.Min == nil || total >= *add.Min) && (add.Max == nil || total <= *add.Max)
}
