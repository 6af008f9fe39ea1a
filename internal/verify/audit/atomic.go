package audit

import (
	"cmp"
	"slices"
	"sort"
)

// checkAtomic looks for fields whose every write also appends to one history.
// That history's length then fixes the field's value, for writes and for reads.
func (a *auditor) checkAtomic(l *ledger) {
	for _, anchor := range l.fields {
		if anchor.kind != history || len(anchor.steps) == 0 || len(l.fields) == 1 {
			continue
		}
		positions := make(map[*write]int64, len(anchor.steps))
		for _, s := range anchor.steps {
			positions[s.write] = s.after.number
		}
		for _, f := range l.fields {
			loose := slices.ContainsFunc(f.steps, func(s step) bool { return positions[s.write] == 0 })
			if f != anchor && !loose && len(f.open) == 0 && len(f.steps) > 0 {
				a.checkAnchored(l, f, anchor, positions)
			}
		}
	}
}

func (a *auditor) checkAnchored(l *ledger, f, anchor *field, positions map[*write]int64) {
	steps := slices.Clone(f.steps)
	slices.SortFunc(steps, func(x, y step) int { return cmp.Compare(positions[x.write], positions[y.write]) })
	valueAfter := func(count int) (value, *exchange) {
		if count == 0 {
			return value{}, nil
		}
		return steps[count-1].after, steps[count-1].answer
	}
	for i, s := range steps {
		if want, source := valueAfter(i); s.before != want {
			a.broke(Atomic, shown(source, s.content, s.answer), "%v found %v at %s, but its place in %s says %s",
				s.write, f, f.show(s.before), anchor.name, f.show(want))
		}
	}
	for _, x := range l.reads {
		record := x.Response.GetRecord()
		length := anchor.in(record).number
		want, source := valueAfter(sort.Search(len(steps), func(i int) bool { return positions[steps[i].write] > length }))
		a.tested(Atomic, at(x.Sent), at(x.Received))
		if got := f.in(record); got != want {
			a.broke(Atomic, shown(source, x), "a read saw %v at %s, but %d events in %s go with %s", f, f.show(got), length, anchor.name, f.show(want))
		}
	}
}
