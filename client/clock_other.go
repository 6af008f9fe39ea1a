//go:build !linux && !darwin

package client

import "time"

var started = time.Now()

// deviceClock is Go's monotonic clock. Where that stops in sleep, the first
// writes after a long sleep may end in ErrNotApplied, and never wrongly.
func deviceClock() time.Duration { return time.Since(started) }
