//go:build !linux

package rundir

import "time"

var loaded = time.Now()

// SinceBoot is unknown here.
func SinceBoot() time.Duration { return 0 }

// RawClock is Go's monotonic one.
func RawClock() time.Duration { return time.Since(loaded) }

// BootID is unknown here.
func BootID() string { return "" }
