package machine

import "slices"

const boundSeeds = 300

// mostExpiredUnsent bounds, for the first boundSeeds seeds of each mix, the writes that end as expired although no copy has left a device.
// Giving a write up is always safe, so no other check sees a fix that does it too often. A mix that is not listed must have none.
var mostExpiredUnsent = map[string]int{
	"copy late sleep forget cancel":                          46,
	"copy late sleep forget cancel tables":                   3,
	"copy late sleep forget cancel tables parts":             1,
	"copy late sleep forget recover restore fast":            300,
	"copy late sleep forget recover restore tables":          5,
	"copy late sleep forget recover restore tables fast":     11,
	"copy late sleep forget recover restore tables relapse":  178,
	"copy late sleep forget recover restore tables setback":  75,
	"copy late sleep forget restore old":                     32,
	"copy late sleep recover":                                6,
	"copy late sleep recover fast":                           3,
	"copy late sleep recover restore relapse":                159,
	"copy late sleep recover restore tables relapse":         108,
	"copy late sleep recover tables setback":                 72,
	"copy late sleep recover undo tables parts":              24,
	"copy late sleep undo":                                   57,
	"late sleep cancel undo":                                 59,
	"late sleep forget recover restore cancel old":           1293,
	"late sleep forget recover restore cancel tables parts":  39,
	"late sleep forget recover restore tables parts putback": 42,
	"late sleep restore undo tables parts putback":           17,
	"sleep recover restore tables":                           12,

	"copy late sleep forget recover restore tables dates":          5,
	"copy late sleep forget recover restore tables fast dates":     10,
	"copy late sleep forget recover restore tables relapse dates":  109,
	"copy late sleep forget recover restore tables setback dates":  34,
	"copy late sleep recover restore tables relapse dates":         74,
	"copy late sleep recover tables setback dates":                 15,
	"copy late sleep recover undo tables parts dates":              14,
	"late sleep forget recover restore cancel tables parts dates":  30,
	"late sleep forget recover restore tables parts putback dates": 30,
	"sleep recover restore tables dates":                           6,

	"copy late sleep forget recover restore undo tables relapse dates unaware": 64,
	"copy late sleep recover restore tables relapse dates unaware":             38,

	"late sleep restore tables putback dates fences":                         8,
	"late sleep forget recover restore tables putback dates fences":          11,
	"copy late sleep recover restore undo tables parts putback dates fences": 8,
}

func (w *world) expiredUnsent() (count int) {
	for _, s := range w.scans {
		if !s.sent && !s.old && slices.ContainsFunc(s.results, func(a *Answer) bool { return a.Outcome == "EXPIRED" }) {
			count++
		}
	}
	return count
}
