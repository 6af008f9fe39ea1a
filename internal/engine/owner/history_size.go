package owner

import (
	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/record"
)

// No answer is larger than its call's charge. But most pages are short, and a cold one holds its charge for
// several rounds. So a read is first admitted with room for a small page, or for none if it may wait.
// If its page proves larger, by the count of events or once they are read, it is admitted again for a whole one.

// usualEventSize is only a guess.
const usualEventSize = 200

// needsWholePage reports whether the events from first to last are unlikely to fit a read's charge.
func (o *Owner) needsWholePage(c *call.Call, first, last uint64) bool {
	return c.LacksPage() || c.HasSmallPage() && o.env.Limits.Reached(limit.SmallPageBytes, int(last-first)*usualEventSize)
}

// foreseesWholePage spares most such reads a confirmation, which would only show that they must be admitted again.
func (o *Owner) foreseesWholePage(c *call.Call) bool {
	if !c.LacksPage() && !c.HasSmallPage() {
		return false
	}
	h, ok := o.headOf(c.Brief().Key(), c.Brief().KeyID)
	if !ok {
		return false
	}
	start, _ := c.History().Start()
	history := record.HistoryOf(o.appliedHead(h), c.History().Field, o.applied.Lineage)
	first, last := history.Span(start.Position, c.History())
	return first <= history.Length && o.needsWholePage(c, first, last)
}

// A pageCheck is for the goroutine that reads the store, which must not hand back more than the call is charged for.
type pageCheck struct {
	limits         *limit.Table
	small, overran bool
	size           int
}

func (o *Owner) checkPage(c *call.Call) pageCheck {
	return pageCheck{limits: o.env.Limits, small: c.HasSmallPage()}
}

// keep returns the events, or none if they do not fit.
func (p *pageCheck) keep(events []*api.Event) []*api.Event {
	for _, e := range events {
		p.size += len(e.Event) + len(e.Client)
	}
	if p.overran = p.small && p.limits.Reached(limit.SmallPageBytes, p.size); p.overran {
		return nil
	}
	return events
}
