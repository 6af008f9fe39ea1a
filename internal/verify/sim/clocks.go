package sim

import (
	"slices"
	"time"
)

// ClockMarks are what the seeds with wrong clocks must reach.
var ClockMarks = []Mark{Slewed, Leapt, Suspended, TimeSkipped}

// AnyClockMarks are what ClockSeeds must reach besides.
var AnyClockMarks = []Mark{WindowStretched, OriginalGiven}

const (
	Slewed    Mark = "a machine's clocks were slewed"
	Leapt     Mark = "a machine's monotonic clock leapt"
	Suspended Mark = "a machine was suspended"

	TimeSkipped     Mark = "a shard's odometer left time out"
	WindowStretched Mark = "a jump of the time did not count towards the window"
	OriginalGiven   Mark = "an expired id was told its result"
)

// crystal drives both of a machine's clocks. It showed so much at a true time, and has run at its rate since.
type crystal struct {
	showed, at time.Duration
	rate       float64
	// slept is how long it had stood still by then.
	slept time.Duration
}

func (m *machine) elapsed() time.Duration {
	c := &m.crystal
	return c.showed + time.Duration(float64(m.world.now-c.at)*c.rate)
}

func (m *machine) runAt(rate float64) {
	m.crystal = crystal{showed: m.elapsed(), at: m.world.now, rate: rate, slept: m.slept()}
}

// slept is what only the boot clock has counted.
func (m *machine) slept() time.Duration {
	if m.crystal.rate == 0 {
		return m.crystal.slept + m.world.now - m.crystal.at
	}
	return m.crystal.slept
}

func (m *machine) wall() uint64 {
	return uint64(epoch + (m.elapsed() + m.corrected + m.step).Microseconds())
}

func (m *machine) isSpoilt() bool { return m.wrongClock || m.wasOff }

func (w *world) hasWrongClocks() bool {
	return slices.ContainsFunc(w.machines, func(m *machine) bool { return m.wrongClock })
}

func (w *world) anyStep() time.Duration {
	step := pick(w.dice, -time.Hour, 0, time.Hour)
	if w.shape.anyClocks {
		step /= pick[time.Duration](w.dice, 1, 40, 180, 1440, 5000, 12000)
	}
	return step
}

func (w *world) anyLife() uint32 {
	if w.shape.anyClocks {
		return pick[uint32](w.dice, 0, 1, 5, 10, 20)
	}
	return pick[uint32](w.dice, 0, 1, 1, 1, 2, 5)
}

func (m *machine) setClock(step time.Duration) {
	m.world.logf("%v has its wall clock off by %v", m, step)
	m.step, m.wasAhead, m.wasOff = step, m.wasAhead || step > 0, m.wasOff || step != 0
	m.world.time.spoilt = m.world.time.spoilt || step != 0
}

func (w *world) stepAllClocks(*machine) {
	step := w.anyStep()
	for _, m := range w.machines {
		m.setClock(step)
	}
}

// spoilAnyClocks lets all wall clocks go wrong, and in some runs all monotonic ones.
func (s *shape) spoilAnyClocks(d dice) {
	if d.chance(0.05) {
		s.nodes, s.founders, s.replicas = maxNodes, maxNodes, 3
	} else if s.nodes > 3 && d.chance(0.3) {
		// An even number can be split in halves.
		s.nodes, s.founders, s.replicas = s.nodes-1, s.nodes-1, 3
	}
	s.anyClocks, s.wrongClocks = true, pick(d, 0, (s.founders-1)/2, s.nodes)
	s.shards, s.faultTime, s.faultGap = min(s.shards, 2), 3*s.faultTime, 3*s.faultGap
	s.window = pick(d, 8*time.Second, 20*time.Second, time.Minute)
	s.keepOutcomes = s.window * pick[time.Duration](d, 1, 2, 100)
	if d.chance(0.6) {
		s.loss, s.lateness = 0, 0
	}
	more := []string{"clock-step", "any-clocks", "any-clocks", "outage"}
	if s.wrongClocks > 0 {
		more = append(more, "wrong-clock")
	}
	s.faults = append(s.faults, slices.Repeat(more, 1+len(s.faults)/5)...)
}

// spoilSomeClocks sets any share of the wall clocks off alike, as a time server does.
func (w *world) spoilSomeClocks(*machine) {
	step, share := w.anyStep(), pick(w.dice, 0.3, 0.6, 1)
	for _, m := range w.machines {
		if w.dice.chance(share) {
			m.setClock(step)
		}
	}
}

// restartOnAnyClocks is an outage of all, from which one is late.
func (w *world) restartOnAnyClocks(late *machine) {
	down := pick(w.dice, time.Second, 5*time.Second, 15*time.Second)
	for _, m := range w.machines {
		if m == late {
			m.restart(w.anyEnding(), down+w.dice.upTo(20*time.Second))
		} else {
			m.restart(w.anyEnding(), down+w.dice.upTo(time.Second))
		}
	}
	w.spoilSomeClocks(nil)
}

// useWrongClocks gives a minority of the machines clocks that go wrong in every way. All others stay right.
func (s *shape) useWrongClocks(d dice) {
	if s.wrongClocks = (s.founders - 1) / 2; s.wrongClocks == 0 {
		return
	}
	// With fewer nodes, they would be no minority.
	s.faults = slices.DeleteFunc(s.faults, func(name string) bool {
		return name == "clock-step" || name == "clock-step-all" || name == "destroy"
	})
	s.faults = append(s.faults, slices.Repeat([]string{"wrong-clock"}, 1+len(s.faults)/3)...)
	s.expiry = pick(d, s.expiry, 0.2)
}

func (w *world) spoilClock(m *machine) {
	wrong := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return !m.wrongClock })
	if len(wrong) == w.shape.wrongClocks {
		m = pick(w.dice, wrong...)
	}
	// Machines that share a time server or a hypervisor go wrong together.
	victims := []*machine{m}
	if together := w.dice.chance(0.3); together && w.shape.wrongClocks == len(w.machines) {
		victims = w.machines
	} else if together && len(wrong) == w.shape.wrongClocks {
		victims = wrong
	}
	kind, lasts, mended := w.dice.IntN(4), w.outage(), w.dice.chance(0.5)
	rate, step := pick(w.dice, 1.1, 1+1./12, 1-1./12), w.anyStep()
	leap := pick(w.dice, w.dice.between(time.Second/4, 5*time.Second), time.Minute, 24*time.Hour)
	for _, m := range victims {
		m.goWrong()
		switch {
		case m.asleep:
		case kind == 0:
			m.slew(rate)
		case kind == 1:
			m.leap(leap, mended)
		case kind == 2:
			m.suspend(lasts, mended)
		default:
			m.setClock(step)
		}
	}
}

func (m *machine) goWrong() { m.wrongClock, m.world.time.spoilt = true, true }

// slew is what a time daemon does to catch up. It changes the rate of both clocks.
func (m *machine) slew(rate float64) {
	m.world.logf("%v runs its clocks at %v", m, rate)
	m.world.reach(Slewed)
	m.goWrong()
	m.rate, m.world.time.slewed = rate, true
	m.runAt(rate)
}

// leap puts the monotonic clock ahead, and the wall clock too unless that is mended.
func (m *machine) leap(by time.Duration, mended bool) {
	m.world.logf("%v leaps by %v; its wall clock is mended: %v", m, by, mended)
	m.world.reach(Leapt)
	m.goWrong()
	m.world.time.leaps++
	m.leaptAt = m.world.now
	if m.crystal.showed += by; mended {
		m.corrected -= by
	}
	if m.process != nil {
		m.process.wake()
	}
}

// suspend stops the machine with its clocks. The wall clock is set as it wakes, or else a while later.
func (m *machine) suspend(d time.Duration, mended bool) {
	w, p := m.world, m.process
	if p == nil {
		return
	}
	w.logf("%v is suspended; its wall clock will be mended: %v", m, mended)
	w.reach(Suspended)
	m.goWrong()
	m.asleep, w.time.wokeAt = true, max(w.time.wokeAt, w.now+d)
	m.runAt(0)
	p.pause(d)
	p.atEnd = append(p.atEnd, m.resume) // Its wall clock then stays behind.
	p.after(d, func() {
		m.resume()
		if mended {
			m.corrected += d
		} else {
			w.after(w.dice.upTo(20*time.Second), func() { m.corrected += d })
		}
	})
}

func (m *machine) resume() {
	m.asleep = false
	m.runAt(m.rate)
}
