//go:build linux || darwin

package client

import (
	"time"

	"golang.org/x/sys/unix"
)

// deviceClock counts through sleep, which Go's monotonic clock does not.
func deviceClock() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(sleeplessClock, &now); err != nil {
		panic(err) // Every kernel that Go runs on has this clock.
	}
	return time.Duration(now.Nano())
}
