//go:build !linux && !darwin

package uptime

import "time"

var started = time.Now()

// Now is Go's monotonic clock. Where that stops in sleep, the first
// writes after a long sleep may end in ErrNotApplied, and never wrongly.
func Now() time.Duration { return time.Since(started) }
