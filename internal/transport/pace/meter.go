package pace

import (
	"syscall"
	"time"

	"github.com/parcelwise/waybill/internal/base/cores"
)

// use is the use of the processors over one period.
type use struct {
	// cores is how many this process kept busy.
	cores float64
	// share is how much of what it could have had was taken, by it or by others that do not give way.
	share float64
}

type meter struct {
	at      time.Time
	own     time.Duration
	machine machineTimes
}

// machineTimes are totals over the processors that this process may run on.
type machineTimes struct {
	// nice is the part of busy that had a low priority.
	busy, nice, idle float64
}

func newMeter() *meter { return &meter{at: time.Now(), own: ownTime()} }

func (m *meter) read() use {
	was := *m
	*m = meter{at: time.Now(), own: ownTime()}
	used := (m.own - was.own).Seconds() / m.at.Sub(was.at).Seconds()
	u := use{cores: used, share: used / float64(cores.Count())}
	if used < idleCores {
		return u
	}
	m.machine = readMachine()
	busy, nice, idle := m.machine.busy-was.machine.busy, m.machine.nice-was.machine.nice, m.machine.idle-was.machine.idle
	if was.machine != (machineTimes{}) && busy > 0 {
		u.share = max(u.share, (busy-nice)/(busy+idle))
	}
	return u
}

func ownTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for a bad argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
