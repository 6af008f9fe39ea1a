package owner

import (
	"strings"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// An outbox whose file may have gone back in time must learn whether a write was sent under an id that it does not know.
// It looks up the lowest that the write can have had. If that is too old to have an outcome, a later one may still have left a sign.

func isSearch(id *api.WriteID) bool { return id.GetTrace() && id.Lineage == "" }

// answerForgotten is for a look-up of an id whose outcome is no longer kept.
// An event is no sign, as it may be the follow-up of another write of that client.
func (o *Owner) answerForgotten(t *task) {
	id, keptFrom := t.call.Request().GetOutcome(), o.applied.Times.KeptFrom
	answer := once.LookUp(once.Attempt{Seq: id.Seq}, state.Found{}, o.applied.Times, keptFrom)
	if !isSearch(id) {
		o.answerByRolls(t, answer)
		return
	}
	o.query(state.Query{Client: strings.Clone(id.Client), Seq: keptFrom, Since: keptFrom}, func(found state.Found) {
		if answer.Position = found.Latest; found.Record != nil {
			answer.Position = keptFrom
		}
		o.answerDoubted(t, answer)
	})
}

// answerFollowedUp is for an id of which only a follow-up came here. A search may begin at any id, and asks about the later ones.
func (o *Owner) answerFollowedUp(t *task, found state.Found) {
	const reason = "this id is of a write that was applied to another key, and only its follow-up came here: its results are under that key"
	if t.answered() || t.call.Brief().Kind == call.Cancel || !isSearch(t.call.Request().GetOutcome()) {
		o.answer(t, api.Refusal(api.Cause_ID_REUSED, reason))
		return
	}
	answer := &api.Answer{Outcome: api.Outcome_EXPIRED, Reason: reason}
	if found.Latest > t.call.Brief().Seq {
		answer.Position = found.Latest
	}
	o.answerDoubted(t, answer)
}
