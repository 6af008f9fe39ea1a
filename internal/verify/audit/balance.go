package audit

import "github.com/parcelwise/waybill/internal/verify/trace"

// checkBalance checks a field that may return to a value, whose writes
// therefore can't be put in order by their results. Still, every value must be
// left as often as it is reached, except the last. Porcupine checks the rest.
func (a *auditor) checkBalance(f *field) {
	if len(f.open) > 0 {
		return
	}
	surplus := map[value]int{{}: 1}
	var lastSettled micros
	for _, s := range f.steps {
		surplus[s.after]++
		lastSettled = max(lastSettled, s.settled)
	}
	for _, s := range f.sightings {
		if surplus[s.value] == 0 {
			a.unexplained(f, s.value, 0, shown(s.exchange))
			return
		}
	}
	for _, s := range f.steps {
		surplus[s.before]--
		if surplus[s.before] < 0 {
			a.broke(Saved, shown(s.content, s.answer), "more writes found %v at %s than left it there, so one was lost or doubled", f, f.show(s.before))
			return
		}
	}
	for _, s := range f.sightings {
		if at(s.Sent) <= lastSettled {
			continue
		}
		f.vouch(at(s.Sent))
		if surplus[s.value] != 1 {
			promise := freshness(s.exchange)
			if s.Kind == trace.Final {
				promise = Saved
			}
			a.broke(promise, shown(s.exchange), "after every write was acknowledged, a read saw %v at %s, which is not where they left it", f, f.show(s.value))
		}
	}
}
