package server

import (
	"time"

	"github.com/parcelwise/waybill/api"
)

// tally adds up finished calls of one reader, for the counts that all readers share. Each
// change to those waits for another processor, so a poller makes one for all the calls of a pass.
type tally struct {
	work   int64
	byKind [kinds]struct {
		any bool
		// applied and served count the two usual outcomes.
		applied, served int
		waits           waits
	}
}

// count takes an answered call. A rare answer goes to the metrics at once.
func (t *tally) count(c *streamCall, now time.Time) {
	of := &t.byKind[c.kind]
	of.any = true
	switch usual := c.cause == api.Cause_CAUSE_UNSPECIFIED; {
	case usual && c.outcome == api.Outcome_APPLIED:
		of.applied++
	case usual && c.outcome == api.Outcome_OUTCOME_UNSPECIFIED:
		of.served++
	default:
		c.stream.server.metrics.count(c.kind, c.outcome, c.cause)
	}
	if !c.load.waits {
		of.waits.add(now.Sub(c.started))
	}
}

// publish adds the tally to the shared counts.
func (t *tally) publish(m *metrics, q *quota) {
	for k := range kinds {
		if of := &t.byKind[k]; of.any {
			m.add(k, api.Outcome_APPLIED, of.applied)
			m.add(k, api.Outcome_OUTCOME_UNSPECIFIED, of.served)
			m.latency.merge(k, &of.waits)
		}
	}
	q.add(-t.work)
}
