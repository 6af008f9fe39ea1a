package devtest

import "time"

// Throughout calls check again and again for a span of time, and once more after the span has ended.
// It is for a state that must last, and check fails the test if the state has changed.
//
// Use it in place of require.Never, which passes if its condition never returns.
func Throughout(span time.Duration, check func()) {
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		check()
	}
	check()
}
