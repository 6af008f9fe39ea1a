// Package sysmon, when imported, keeps the Go runtime's monitor thread quiet in `waybill serve`, on a small machine.
//
// That thread naps for 10 ms at a time, until a system call wakes it from the deep sleep that it takes
// whenever all goroutines wait. It then starts again from 20 µs. A node with room waits and syncs hundreds
// of times a second, so the thread woke 4,000 times a second, and cost a small node a fifth of its CPU.
package sysmon

import (
	"os"
	"runtime"
	"strings"
	"syscall"
)

// The thread never sleeps deeply while it has a trace of the scheduler to print. This asks for one line every 24 days.
// An operator's own schedtrace is left alone, so GODEBUG=schedtrace=0 turns this off. That gains only a quiet
// standard error, for a fifth more CPU: journal/small-machines.md.
const setting = "schedtrace=2147483647"

// A larger machine gains nothing, and a quiet monitor is slow to notice a processor that is stuck in a system call.
const mostCores = 3

// The runtime reads the setting only as it starts, so the program starts itself again. A package with few
// imports does that before most others have initialized, and on the main thread, which has the signal for the parent's death.
func init() {
	settings := os.Getenv("GODEBUG")
	if len(os.Args) < 2 || os.Args[1] != "serve" || strings.Contains(settings, "schedtrace=") {
		return
	}
	if runtime.GOMAXPROCS(0) > mostCores {
		return
	}
	binary, err := os.Executable()
	if err == nil && os.Setenv("GODEBUG", strings.TrimPrefix(settings+","+setting, ",")) == nil {
		_ = syscall.Exec(binary, os.Args, os.Environ()) // The node is as right without.
	}
}
