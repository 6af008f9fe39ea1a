package sim

import (
	"slices"
	"time"
)

// Darkness, added to a seed of any family, takes minorities away and harms the rest meanwhile.
const Darkness = ExpiringSeeds / 20

// DarkMarks are reached by such seeds.
var DarkMarks = []Mark{HarmInTheDark, ChangeOfSides}

// These are those marks.
const (
	HarmInTheDark Mark = "a disk was harmed while a minority was dark"
	ChangeOfSides Mark = "dark voters returned just as others were cut off"
)

func (s *shape) darken(d dice) {
	s.darkFor = pick(d, 300*time.Millisecond, time.Second, 2*time.Second)
	s.faultTime += 10 * time.Second
	s.faults = append(s.faults, slices.Repeat([]string{"go-dark"}, 1+len(s.faults)/3)...)
}

// goDark takes a minority away for some seconds, and then reboots one of the rest, or harms its disk.
// Before that the minority may return for a moment, to the victim alone, and commit what it can.
func (w *world) goDark(*machine) {
	shard, players, dark := w.drawBareMajority()
	if len(dark) == 0 || w.now < w.darkUntil {
		return
	}
	dark, victim := dark[:1+w.dice.IntN(len(dark))], pick(w.dice, players...)
	span := w.shape.darkFor + w.dice.between(2*time.Second, 5*time.Second)
	visit := pick(w.dice, 0, w.dice.between(time.Second, 4*time.Second))
	away := span
	if visit == 0 {
		away += w.dice.between(0, 8*time.Second)
	}
	w.darkUntil = w.now + away + visit
	for _, m := range dark {
		w.isolate(m, away)
	}
	unlessCalm := func(delay time.Duration, do func()) {
		w.after(delay, func() {
			if !w.calm && victim.member {
				do()
			}
		})
	}
	unlessCalm(pick(w.dice, 0, span-1), victim.backUp)
	unlessCalm(span+pick(w.dice, 0, w.dice.upTo(visit)), func() {
		if visit == 0 || victim.process == nil || victim.process.clusterTime() == 0 {
			return
		}
		w.reach(ChangeOfSides)
		for _, m := range players {
			if m != victim {
				w.isolate(m, visit)
			}
		}
		c := w.newClient()
		c.offset = int64(victim.process.clusterTime()) - w.now.Microseconds()
		w.submitWrite(victim, c.draft(w.keys[shard]))
	})
	unlessCalm(span+visit, func() {
		pick(w.dice, w.crash, w.restoreCopy, w.restoreBlocks, w.restoreBlocks, w.emptyDisk, w.spoilFile)(victim)
		if victim.disk.harmed {
			w.reach(HarmInTheDark)
		}
		for i := 0; i < len(dark) && visit > 0; i++ {
			w.isolate(dark[i], 8*time.Second)
		}
	})
}
