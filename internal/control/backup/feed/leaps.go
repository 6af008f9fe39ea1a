package feed

import (
	"slices"

	"github.com/parcelwise/waybill/internal/engine/clock"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// After a leap of its owner's clocks, a shard's time is ahead of the others' for some seconds. A write there may then
// have a later time than one that followed it elsewhere, so no cut may fall in that span.
//
// The log shows it, as each entry says how far the shard's time has outrun the stopwatch. The end of an outage looks the same.

// These are in ms. Nodes' times differ by less than leastLeap, and the stopwatch may have counted so much of a leap as is hidden.
const leastLeap, hidden = 500, 1000

// A Span is the shard times between two, which are not themselves in it.
type Span struct {
	After  uint64 `json:"after"`
	Before uint64 `json:"before"`
}

// Leaps are the spans in which writes may be out of order. No two overlap.
type Leaps []Span

// Pass takes the times of the cursor's next entry, in a cluster of so many nodes. It returns leaps with any that the entry shows.
// Unless steadyAfter is 0, the owner's node knows that it has logged none in a leap beyond that time.
func (c *Cursor) Pass(times *entry.Times, nodes int, steadyAfter uint64, leaps Leaps) Leaps {
	was := c.Outran
	c.Outran = 1 + (times.Skipped+uint64(times.Excess))/1000
	if nodes == 1 || was != 0 && (c.Outran <= was+leastLeap || steadyAfter != 0 && times.Time > steadyAfter) {
		return leaps
	}
	gain, lead := uint64(0), uint64(clock.Lead(nodes).Microseconds())
	if was != 0 {
		gain = min(lead, (c.Outran-was+hidden)*1000)
	}
	// The owner may run on from there until it hears of the others.
	return leaps.With(Span{times.Time - min(times.Time, gain), times.Time + lead})
}

// With returns the leaps and another.
func (l Leaps) With(span Span) (all Leaps) {
	for _, s := range l {
		if s.After < span.Before && span.After < s.Before {
			span = Span{min(s.After, span.After), max(s.Before, span.Before)}
		} else {
			all = append(all, s)
		}
	}
	return append(all, span)
}

// Around returns the span that a time is in, if any.
func (l Leaps) Around(time uint64) (_ Span, found bool) {
	for _, s := range l {
		if s.After < time && time < s.Before {
			return s, true
		}
	}
	return Span{}, false
}

// EndedBy returns the leaps, given that no shard was ahead any more at a time.
func (l Leaps) EndedBy(time uint64) (ended Leaps) {
	for _, s := range l {
		ended = append(ended, Span{s.After, min(s.Before, time)})
	}
	return ended
}

// Beyond returns the leaps that end after a time.
func (l Leaps) Beyond(time uint64) Leaps {
	return slices.DeleteFunc(slices.Clone(l), func(s Span) bool { return s.Before <= time })
}
