package rundir

import (
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

func kernelClock(id int32) time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(id, &now) // It fails only for an unknown clock.
	return time.Duration(now.Nano())
}

// SinceBoot reads the machine's boot clock, which nobody can set.
func SinceBoot() time.Duration { return kernelClock(unix.CLOCK_BOOTTIME) }

// RawClock adds the suspensions to the clock that no daemon slews.
func RawClock() time.Duration {
	return kernelClock(unix.CLOCK_MONOTONIC_RAW) + SinceBoot() - kernelClock(unix.CLOCK_MONOTONIC)
}

// BootID names the boot that SinceBoot counts from, or is empty if that is unknown.
func BootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(id))
}
