package once

import (
	"cmp"

	"github.com/parcelwise/waybill/internal/model/entry"
)

// keep moves KeptFrom on, after a step of which so much has counted. Its span is the one in force, until a shorter
// one has been wanted for its own length. Nothing else changes before then, so that a slip can be undone without a trace.
func keep(t *entry.Times, step, counted, wanted uint64) {
	k, gap := &t.Keeping, t.KeptGap
	span := max(wanted, k.Longer, minus(keptFor(t), step))
	moved := holdBack(t, step, counted, span)
	t.KeptFrom = min(trail(t.KeptFrom, &t.KeptGap, t.Time, moved, span), t.Horizon)
	if t.LaterGaps += step - counted; gap.To == 0 || t.KeptGap != gap {
		t.LaterGaps = 0 // A new gap takes in all that has not counted.
	}

	if span == wanted {
		*k = entry.Keeping{}
	} else if k.Shorter.Span != wanted {
		k.Sooner, k.Shorter = cmp.Or(k.Sooner, k.Shorter), entry.Shortening{Span: wanted, Since: t.Time, Due: t.Odometer() + wanted}
		if k.Sooner.Span <= wanted || k.Sooner.Due >= k.Shorter.Due {
			k.Sooner = entry.Shortening{}
		}
	}
	for _, s := range [...]*entry.Shortening{&k.Sooner, &k.Shorter} {
		if s.Span != 0 && t.Odometer() >= s.Due {
			from := max(t.KeptFrom, s.Since+t.Odometer()-s.Due)
			span, *s, t.KeptGap, t.LaterGaps = s.Span, entry.Shortening{}, entry.Gap{}, 0
			t.KeptFrom = min(trail(from, &t.KeptGap, t.Time, 0, span), t.Horizon)
		}
	}
	if k.Longer = 0; keptFor(t) < span {
		k.Longer = span
	}
}

// keptFor returns the time that has counted since KeptFrom.
func keptFor(t *entry.Times) uint64 {
	return minus(t.Time, t.KeptFrom+t.KeptGap.To-t.KeptGap.From+t.LaterGaps)
}

// holdBack returns how much of a step's counted time moves KeptFrom. Once outcomes are to be kept for longer, it stands still until
// the difference has counted. To wait for the time alone would let a wrong clock end the wait. Meanwhile all gaps join the latest.
func holdBack(t *entry.Times, step, counted, span uint64) uint64 {
	age := minus(keptFor(t), step)
	if age >= span || t.KeptFrom == 0 {
		return counted
	}
	if counted < step {
		t.KeptGap = entry.Gap{From: t.KeptFrom + age + counted, To: t.Time}
	}
	return minus(counted, span-age)
}
