package pace

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Working runs work on a thread of its own, with a clock that runs only while that keeps a processor busy.
func Working(work func(clock func() time.Time) error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	return work(func() time.Time {
		var used unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used) // It fails only for a bad argument.
		return time.Unix(used.Unix())
	})
}
