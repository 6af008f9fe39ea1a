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
	"copy late sleep recover restore tables relapse dates unaware":             85,

	"late sleep forget recover restore tables putback dates fences":          26,
	"copy late sleep recover restore undo tables parts putback dates fences": 5,
}

// A cancel for a farewell that was given up has two costs, which are counted apart (journal/bugs/undone-write-passes-a-later-one.md).
const (
	// An older copy of the file made it, and it is the only sign that a search for a write of the newer copy has found.
	falseSign = " by a cancel's false sign"
	// The write had an id and would have left, had it not waited for the cancel. That id then ended as expired.
	heldBack = " behind a cancel"
)

var mostByFalseSigns = map[string]int{
	"copy late sleep recover tables setback":       1,
	"copy late sleep recover tables setback dates": 1,
}

var mostHeldBack = map[string]int{
	"copy late sleep forget recover restore tables relapse":        2,
	"copy late sleep forget recover restore tables relapse dates":  2,
	"copy late sleep recover restore tables relapse dates unaware": 1,
}

func TestRandomFaultsExpireFewUnsentWrites(t *testing.T) {
	for _, mix := range slices.Concat(mixes, datedMixes(), fencedMixes) {
		t.Run(mix, func(t *testing.T) {
			t.Parallel()
			writes, expired := 0, map[string]int{}
			for seed := range *seeds {
				w := play(seeded{t, seed}, seed, mix+" unlinked")
				writes += len(w.scans)
				for _, s := range w.expiredUnsent() {
					expired[s.cost]++
				}
				for cost, most := range map[string]int{"": mostExpiredUnsent[mix], falseSign: mostByFalseSigns[mix], heldBack: mostHeldBack[mix]} {
					if seed+1 == boundSeeds && expired[cost] > most {
						t.Errorf("%d writes ended as expired%s although they were never sent, and the bound is %d", expired[cost], cost, most)
					}
				}
			}
			t.Logf("%d of %d writes ended as expired although they were never sent. So did %d%s, and %d%s",
				expired[""], writes, expired[falseSign], falseSign, expired[heldBack], heldBack)
		})
	}
}

func (w *world) expiredUnsent() (expired []*scan) {
	for _, s := range w.scans {
		if !s.sent && !s.old && slices.ContainsFunc(s.results, func(a *Answer) bool { return a.Outcome == "EXPIRED" }) {
			expired = append(expired, s)
		}
	}
	return expired
}

// noteStandIn passes over a world with fences, so all that expires there counts against the general bound.
func (d *device) noteStandIn(id Item, home *shard) {
	if d.fencedFor > 0 {
		return
	}
	d.standIns = append(d.standIns, Item{Client: id.Client, Seq: id.Seq})
	for _, r := range d.rows {
		if d.shardOf(r.Key) == home && !r.Void {
			r.scan.heldAs = r.Seq
		}
	}
}

// noteCost goes by a write's first result.
func (w *world) noteCost(s *scan, save Save) {
	if len(s.results) > 0 || save.Result.Outcome != "EXPIRED" {
		return
	}
	signs := slices.DeleteFunc(slices.Clone(w.shardOf(s.key).log), func(r record) bool { return r.client != save.Stream || r.seq <= save.Floor })
	isOther := func(r record) bool { return !slices.Contains(w.standIns, Item{Client: r.client, Seq: r.seq}) }
	switch hasID := save.Seq != 0 && !save.Void; {
	case hasID && save.Seq == s.heldAs:
		s.cost = heldBack
	case !hasID && len(signs) > 0 && !slices.ContainsFunc(signs, isOther):
		s.cost = falseSign
	}
}
