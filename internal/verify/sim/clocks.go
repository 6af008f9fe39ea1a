package sim

import (
	"slices"
	"time"
)

// ClockMarks are what the seeds with wrong clocks must reach.
var ClockMarks = []Mark{Slewed, Leapt, Suspended}

const (
	Slewed    Mark = "a machine's clocks were slewed"
	Leapt     Mark = "a machine's monotonic clock leapt"
	Suspended Mark = "a machine was suspended"
)

// crystal drives both of a machine's clocks. It showed so much at a true time, and has run at its rate since.
type crystal struct {
	showed, at time.Duration
	rate       float64
}

func (m *machine) elapsed() time.Duration {
	c := &m.crystal
	return c.showed + time.Duration(float64(m.world.now-c.at)*c.rate)
}

func (m *machine) runAt(rate float64) { m.crystal = crystal{m.elapsed(), m.world.now, rate} }

func (m *machine) wall() uint64 {
	return uint64(epoch + (m.elapsed() + m.corrected + m.step).Microseconds())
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
	if w.dice.chance(0.3) && len(wrong) == w.shape.wrongClocks {
		victims = wrong
	}
	kind, lasts, mended := w.dice.IntN(4), w.outage(), w.dice.chance(0.5)
	rate, step := pick(w.dice, 1.1, 1+1./12, 1-1./12), w.anyStep()
	leap := pick(w.dice, w.dice.between(time.Second/4, 5*time.Second), time.Minute, 24*time.Hour)
	for _, m := range victims {
		m.wrongClock = true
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

// slew is what a time daemon does to catch up. It changes the rate of both clocks.
func (m *machine) slew(rate float64) {
	m.world.logf("%v runs its clocks at %v", m, rate)
	m.world.reach(Slewed)
	m.wrongClock, m.rate = true, rate
	m.runAt(rate)
}

// leap puts the monotonic clock ahead, and the wall clock too unless that is mended.
func (m *machine) leap(by time.Duration, mended bool) {
	m.world.logf("%v leaps by %v; its wall clock is mended: %v", m, by, mended)
	m.world.reach(Leapt)
	m.wrongClock = true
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
	m.wrongClock, m.asleep, w.time.stepped = true, true, w.time.stepped || !mended
	w.time.stood = w.time.stood || !mended
	m.runAt(0)
	m.course.slept += d
	p.pause(d)
	p.atEnd = append(p.atEnd, func() {
		w.time.stepped, w.time.stood = w.time.stepped || m.asleep, w.time.stood || m.asleep // Its wall clock stays behind.
		m.resume()
	})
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
