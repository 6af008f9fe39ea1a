package trace

import "time"

// Leap returns how far the wall clock has outrun the monotonic one since a reading of time.Now, and 0 for any other time. It does when a
// virtual machine is paused, or its clock is stepped. Nodes that start take their time from the wall clock, so ids may then be older than a trace shows.
func Leap(since time.Time) time.Duration {
	now := time.Now()
	return max(now.Round(0).Sub(since.Round(0))-now.Sub(since), 0)
}
