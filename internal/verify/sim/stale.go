package sim

import (
	"time"

	"github.com/parcelwise/waybill/api"
)

// A stale read is judged as a strong read that arrived max_stale earlier, by true time.
// So a reader first notes what clients know, and its read reaches a node exactly that much later.

func (w *world) startStaleReaders() {
	const ms = time.Millisecond
	maxStale := pick(w.dice, 150*ms, 400*ms, time.Second, time.Second, 3*time.Second, 6*time.Second, time.Hour)
	var next func()
	next = func() {
		if w.calm {
			return
		}
		send := w.planStaleRead(w.anyRead(), maxStale)
		w.after(min(maxStale, 6*time.Second), func() { send(w.anyMember()) })
		w.after(w.dice.between(0, 100*ms), next)
	}
	next()
}

// planStaleRead returns what sends the read. It must reflect all that clients know now, once maxStale has passed.
func (w *world) planStaleRead(request *api.Request, maxStale time.Duration) (send func(*machine) *attempt) {
	if record := request.GetRecord(); record != nil {
		record.MaxStaleMillis = api.StaleMillis(maxStale)
	} else if history := request.GetHistory(); history != nil {
		history.MaxStaleMillis = api.StaleMillis(maxStale)
	}
	l, planned := w.ledgerOf(request.Key()), w.now
	floor, skipShown, times := l.shown, l.skipShown, l.last.times
	return func(m *machine) *attempt {
		a := w.submit(m, request, nil, nil)
		if a == nil || a.promise() == StrongReads {
			return a
		}
		if w.ledgerOf(request.Key()) != l || w.now-planned < maxStale {
			floor, skipShown, times.Time, times.Skipped = 0, 0, 0, 0
		}
		a.floor, a.skipShown, a.times, a.spellFrom = floor, skipShown, times, 0
		return a
	}
}

// promise returns what a read is owed.
func (a *attempt) promise() Property {
	if history := a.request.GetHistory(); a.request.MaxStaleMillis() == 0 || history.GetCursor() != "" || history.Wait() != 0 {
		return StrongReads
	}
	return StaleReads
}
