package owner

import (
	"fmt"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A write's effect and its record are in one entry. So if a recovery has left no record of an id, the shard's data lacks the
// write, and only its follow-ups can have outlived it. Their numbers are no lower than its seq, if that has a lineage (early.go).
// Once all targets have agreed with this shard, it knows the last such follow-up, and no more can be done (package followup, rule 8).
// A later id has left no trace, and is as one that a restore has dropped: its write may be issued again.

// traced returns what a look-up that asks for it is told in place of LOST.
func (o *Owner) traced(t *task, found state.Found, answer *api.Answer) *api.Answer {
	if answer.Cause != api.Cause_LOST || t.answered() || !t.call.Request().GetOutcome().GetTrace() {
		return answer
	}
	id := o.attemptOf(t.call.Brief())
	if id.Origin != once.BeforeRecovery || found.Record != nil || found.Latest > id.Seq {
		return answer
	}
	if !o.needFollowUps() {
		return api.Refusal(api.Cause_RESTORING, "the shard was recovered, and has yet to read its follow-ups")
	}
	switch s := &o.followUps.source; {
	case id.Seq <= s.orphaned:
		return answer
	case !s.allAgree():
		return api.Refusal(api.Cause_RESTORING, fmt.Sprintf("the shard was recovered, and shard %d has yet to say which of its follow-ups it has done", s.agreed))
	}
	return once.Fenced.Answer()
}

// allAgree asks every target for its mark the first time.
func (s *source) allAgree() bool {
	targets := uint32(s.owner.env.Shards)
	if !s.tracing {
		s.tracing = true
		for target := range targets {
			s.reconcileWith(target)
		}
		s.send()
	}
	for s.agreed < targets && s.agreesWith(s.agreed) {
		s.agreed++
	}
	return s.agreed == targets
}
