package owner

import (
	"strings"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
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
	isStream := api.IsStream(codec.View(id.Client))
	switch {
	case isSearch(id):
		o.findSign(id, isStream, func(sign, knownFrom uint64) {
			if answer.Position = sign; sign == 0 {
				answer.KeptFrom = knownFrom
			}
			o.answerDoubted(t, answer)
		})
	case isStream && id.Trace && o.attemptOf(t.call.Brief()).Origin == once.Here:
		// Under this lineage the shard has lost no record, so a stream that has none from the id on has sent nothing.
		seq := id.Seq
		o.findSign(id, isStream, func(sign, knownFrom uint64) {
			if sign == 0 && knownFrom != 0 && knownFrom <= seq {
				o.answer(t, api.Refusal(api.Cause_NEVER_ARRIVED, "neither this write nor a later one of its outbox arrived"))
			} else if !t.answered() {
				o.answerByRolls(t, answer)
			}
		})
	default:
		o.answerByRolls(t, answer)
	}
}

// findSign looks for a seq of a forgotten id's client, from the id's own on. It gives 0 if it finds none.
// If a stream table has been asked too, knownFrom is the lowest seq that it could have found, and otherwise 0.
func (o *Owner) findSign(id *api.WriteID, isStream bool, done func(sign, knownFrom uint64)) {
	client, seq, keptFrom := strings.Clone(id.Client), id.Seq, o.applied.Times.KeptFrom
	var found state.Found
	var table remembered
	o.env.Stats.Finds++
	o.load(func(store state.Reader) (err error) {
		found, err = store.Find(o.shard, state.Query{Client: client, Seq: keptFrom, Since: keptFrom})
		if err != nil || !isStream {
			return err
		}
		return table.read(store, o.shard, once.WritesOf(client))
	}, func() {
		switch {
		case found.Record != nil:
			done(keptFrom, 0)
		case found.Latest != 0 || table.coverage.From == 0:
			done(found.Latest, 0)
		case table.Highest >= seq:
			done(table.Highest, 0)
		case table.hides(seq) && seq < o.env.Origins.ClaimsLost(client, o.env.Policy):
			done(table.folded, 0)
		default:
			done(0, table.knownFrom(&o.applied.Times))
		}
	})
}

// answerFollowedUp is for an id of which only a follow-up came here. A search may begin at any id, and asks about the later ones.
func (o *Owner) answerFollowedUp(t *task, found state.Found) {
	const reason = "this id is of a write that was applied to another key, and only its follow-up or part came here: its results are under that key"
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
