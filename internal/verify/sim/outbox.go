package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
)

// StreamRemembered is reached when a stream table settles an id that no outcome could.
const StreamRemembered Mark = "a stream's forgotten id was found never to have arrived"

// hasStreams reports whether the clients are outboxes' streams, as they are in strict seeds beyond the base format.
func (s *shape) hasStreams() bool { return s.strict && s.format != baseFormat }

// useStreams has outcomes go within the run, so that sweeps meet the faults.
func (s *shape) useStreams() {
	s.window = min(s.window, 8*time.Second)
	s.keepOutcomes, s.lineages = 2*s.window, true
}

func (w *world) newClientName() string {
	number := len(w.clients) + 1
	if w.shape.hasStreams() {
		return fmt.Sprintf("van%d/%cc%d", number%3, api.StreamMark, number)
	}
	return fmt.Sprintf("c%d", number)
}

// openOutbox plays a device that makes one id, and is gone at once. In half of the cases one copy of its write leaves.
func (w *world) openOutbox() {
	if w.calm {
		return
	}
	c := w.newClient()
	c.offset = epoch
	if wr := c.draft(pick(w.dice, w.keys...)); w.dice.chance(0.5) {
		w.transmit(wr.copy(), wr, func(*api.Response) {})
	}
}

// checkStreams has the devices return once all outcomes are gone, and look up every id. checkAnswer then
// refuses a NEVER_ARRIVED for any that has a record.
func (w *world) checkStreams() {
	w.runFor(w.shape.keepOutcomes + 5*time.Second)
	byID := func(a, b writeID) int { return cmp.Or(cmp.Compare(a.client, b.client), cmp.Compare(a.seq, b.seq)) }
	for _, id := range slices.SortedFunc(maps.Keys(w.writes), byID) {
		wr := w.writes[id]
		w.submit(w.anyMember(), wr.lookUp(), wr, func(response *api.Response) {
			if response.GetAnswer().GetCause() == api.Cause_NEVER_ARRIVED && id.seq < w.ledgerOf(wr.request.Key).last.times.KeptFrom {
				w.reach(StreamRemembered)
			}
		})
		w.runFor(time.Millisecond)
	}
	w.runFor(2 * time.Second)
}
