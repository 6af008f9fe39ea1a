package owner

import (
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// fate is what became of a strict write's predecessor. The zero value is for one that is not known.
type fate uint8

const (
	evaluated fate = iota + 1
	failed
)

func fateOf(record *entry.Completion) fate {
	if once.WasEvaluated(record) {
		return evaluated
	}
	return failed
}

// knowsPredecessor is for a fresh write, whose predecessor therefore has its record or can never get one.
// If it returns false, the task is decided again when more is known.
func (o *Owner) knowsPredecessor(t *task) bool {
	brief := t.call.Brief()
	if !brief.Strict || brief.After == 0 || t.predecessor != 0 {
		return true
	}
	latest, inMemory := o.recent.Latest(brief.ClientID)
	switch record := o.env.Records.Find(latest.Place, brief.After); {
	case record != nil:
		// It may be pending, but then it commits before whatever is made of it.
		t.predecessor = fateOf(record)
		return true
	case inMemory && latest.Entry > o.pending.applied:
		pending := o.pending.numbered(latest.Entry)
		pending.retries = append(pending.retries, t)
	default:
		o.query(state.Query{Client: string(brief.Client()), Seq: brief.After, Since: brief.After}, func(found state.Found) {
			if !t.answered() {
				t.predecessor = fateOf(found.Record)
				o.decide(t)
			}
		})
	}
	return false
}
