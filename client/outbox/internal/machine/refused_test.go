package machine

import "testing"

// holdWaitingWrites has the owner keep each write that waits for the one before it, with a chance, and try it again after a cancel.
// A real one does so for as long as the write's request lasts.
func (w *world) holdWaitingWrites(chance func(Item) bool) {
	var held []Item
	w.intercept = func(call Call) (*Reply, bool) {
		for _, item := range call.Items {
			if call.Kind == Send && item.After != 0 && chance(item) {
				held = append(held, item)
			}
		}
		if call.Kind == Cancel {
			w.cancel(call.Items[0], w.scans[call.Items[0].Number-1].key)
			for _, item := range held {
				w.write(item, w.scans[item.Number-1])
			}
			held = nil
		}
		return nil, false
	}
}

func TestRefusedWritesMakeNoOtherWaitForTheWindow(t *testing.T) {
	for seed := range *seeds {
		w := newWorld(seeded{t, seed}, seed, 2)
		d := w.newDevice(file{}).open()
		w.offline = true
		for range 4 + w.rand.IntN(20) {
			s := w.newScan(pick(w, here, there))
			s.outOfScope, s.malformed = w.chance(25), w.chance(10)
			s.cancelled = s.outOfScope // An opening that has not heard the refusal may find the cancel.
			d.put(s)
		}
		w.run(1100 * millisecond)
		w.offline, w.loss = false, pick(w, 0, 10)
		w.holdWaitingWrites(func(Item) bool { return w.chance(60) })
		for range w.rand.IntN(4) {
			if w.run(w.rand.Int64N(300 * millisecond)); w.chance(50) {
				d.open()
			} else {
				w.newDevice(d.copy()).open()
			}
		}
		w.drain(w.window / 5)
		w.check()
		for _, s := range w.scans {
			for _, result := range s.results {
				if (result.Outcome == "APPLIED") == (s.outOfScope || s.malformed) {
					w.t.Fatalf("%s ended as %+v", s.name, *result)
				}
			}
		}
	}
}
