//go:build linux || darwin

package uptime

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxDrift is how far the wall clock may move against the monotonic one before that is taken for a sleep.
	maxDrift = time.Millisecond
	// anchorLife bounds what a wall clock that is set back during a sleep could hide.
	anchorLife = time.Second
)

// anchor is a reading of the clock that counts through sleep, and of Go's clocks just after it.
type anchor struct {
	sleepless time.Duration
	at        time.Time
	wall      int64
}

var lastAnchor atomic.Pointer[anchor]

// Now counts through sleep, which Go's monotonic clock does not. That takes a system
// call, so it is made only now and then, and whenever the wall clock shows that the device may have slept.
func Now() time.Duration {
	if now, good := lastAnchor.Load().read(time.Now()); good {
		return now
	}
	before := time.Now()
	a := &anchor{sleepless: sleeplessNow(), at: time.Now()}
	a.wall = a.at.UnixNano()
	// A pause between the readings would stay in the anchor.
	if time.Duration(a.wall-before.UnixNano()).Abs() < maxDrift/20 {
		lastAnchor.Store(a)
	}
	return a.sleepless
}

func (a *anchor) read(now time.Time) (sleepless time.Duration, good bool) {
	if a == nil {
		return 0, false
	}
	awake, wall := now.Sub(a.at), time.Duration(now.UnixNano()-a.wall)
	return a.sleepless + awake, awake < anchorLife && (wall-awake).Abs() < maxDrift
}

func sleeplessNow() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(sleeplessClock, &now); err != nil {
		panic(err) // Every kernel that Go runs on has this clock.
	}
	return time.Duration(now.Nano())
}
