package machine

import (
	"slices"
	"testing"
)

const boundSeeds = 300

// mostExpiredUnsent bounds, for the first boundSeeds seeds of each mix with unlinked dice, the writes that end as expired although no copy has left a device.
// Giving a write up is always safe, so no other check sees a fix that does it too often. A mix that is not listed must have none.
var mostExpiredUnsent = map[string]int{
	"copy late sleep forget cancel":                          25,
	"copy late sleep forget cancel tables":                   2,
	"copy late sleep forget recover restore fast":            239,
	"copy late sleep forget recover restore tables":          7,
	"copy late sleep forget recover restore tables fast":     6,
	"copy late sleep forget recover restore tables relapse":  152,
	"copy late sleep forget recover restore tables setback":  75,
	"copy late sleep forget restore old":                     19,
	"copy late sleep recover":                                9,
	"copy late sleep recover fast":                           3,
	"copy late sleep recover restore relapse":                152,
	"copy late sleep recover restore tables relapse":         148,
	"copy late sleep recover tables setback":                 24,
	"copy late sleep recover undo tables parts":              28,
	"copy late sleep undo":                                   10,
	"late sleep cancel undo":                                 37,
	"late sleep forget recover restore cancel old":           958,
	"late sleep forget recover restore cancel tables parts":  73,
	"late sleep forget recover restore tables parts putback": 32,
	"late sleep restore undo tables parts putback":           13,
	"sleep recover restore tables":                           15,

	"copy late sleep forget recover restore tables dates":          7,
	"copy late sleep forget recover restore tables fast dates":     4,
	"copy late sleep forget recover restore tables relapse dates":  86,
	"copy late sleep forget recover restore tables setback dates":  29,
	"copy late sleep recover restore tables relapse dates":         71,
	"copy late sleep recover tables setback dates":                 7,
	"copy late sleep recover undo tables parts dates":              12,
	"late sleep forget recover restore cancel tables parts dates":  17,
	"late sleep forget recover restore tables parts putback dates": 18,
	"late sleep restore undo tables parts putback dates":           1,

	"copy late sleep forget recover restore undo tables relapse dates unaware": 115,
	"copy late sleep recover restore tables relapse dates unaware":             86,

	"late sleep forget recover restore tables putback dates fences":          26,
	"copy late sleep recover restore undo tables parts putback dates fences": 5,
}

func TestRandomFaultsExpireFewUnsentWrites(t *testing.T) {
	for _, mix := range slices.Concat(mixes, datedMixes(), fencedMixes) {
		t.Run(mix, func(t *testing.T) {
			t.Parallel()
			var writes, expired int
			for seed := range *seeds {
				w := play(seeded{t, seed}, seed, mix+" unlinked")
				writes, expired = writes+len(w.scans), expired+w.expiredUnsent()
				if seed+1 == boundSeeds && expired > mostExpiredUnsent[mix] {
					t.Errorf("%d writes ended as expired although they were never sent, and the bound is %d", expired, mostExpiredUnsent[mix])
				}
			}
			t.Logf("%d of %d writes ended as expired although they were never sent", expired, writes)
		})
	}
}

func (w *world) expiredUnsent() (count int) {
	for _, s := range w.scans {
		if !s.sent && !s.old && slices.ContainsFunc(s.results, func(a *Answer) bool { return a.Outcome == "EXPIRED" }) {
			count++
		}
	}
	return count
}
