package sim

import "github.com/parcelwise/waybill/api"

// StrictSeeds is added to the first seed of a family, other than those of forks and settings. Most writes are then strict,
// and looked up with a trace, as an outbox's are.
const StrictSeeds = ExpiringSeeds / 40

const (
	ChainBroken Mark = "a strict write was refused behind one that had failed"
	NoTraceLeft Mark = "a write that a recovery had undone was found to have left no trace"
)

func isStrict(seed uint64) bool { return seed/StrictSeeds%2 == 1 }

// checkStrict demands that a strict write is refused just if its predecessor was not evaluated. It reports whether it was refused.
func (w *world) checkStrict(e *loggedEntry, wr *write, answer *api.Answer) (refused bool) {
	follows, refused := wr.request.Strict && wr.request.After != 0, answer.Cause == api.Cause_AFTER_FAILED
	before := w.writes[writeID{wr.request.Client, wr.request.After}]
	evaluated := before != nil && before.recorded != nil && !fitsAnyContent(before.recorded.answer)
	// A recovery leaves one in doubt for all later entries. Those that it has inherited have the index 0.
	evaluated = evaluated && (!before.recorded.lost || e.index == 0)
	switch {
	case follows && !evaluated && !refused:
		w.violate(IssueOrder, "%v is strict, and passes a write that has failed", wr)
	case refused && (!follows || evaluated && wr.request.After >= e.times.KeptFrom):
		w.violate(RightResults, "%v is refused, though no write before it has failed", wr)
	case refused:
		w.reach(ChainBroken)
	}
	return refused
}

// fitsAnyContent reports whether a record's answer is also that to another write under its id.
func fitsAnyContent(answer *api.Answer) bool {
	return answer.Cause == api.Cause_CANCELLED || answer.Cause == api.Cause_AFTER_FAILED
}
