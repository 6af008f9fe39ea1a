package node

import (
	"time"

	"golang.org/x/sys/unix"
)

func kernelClock(id int32) time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(id, &now) // It fails only for an unknown clock.
	return time.Duration(now.Nano())
}

func sinceBoot() time.Duration { return kernelClock(unix.CLOCK_BOOTTIME) }

// rawClock adds the suspensions to the clock that no daemon slews.
func rawClock() time.Duration {
	return kernelClock(unix.CLOCK_MONOTONIC_RAW) + sinceBoot() - kernelClock(unix.CLOCK_MONOTONIC)
}
