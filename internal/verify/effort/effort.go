// Package effort says how much the tests do.
//
// The build tag "thorough" is off by default, so that "go test ./..." ends in a few minutes on
// two cores. With it, the random tests run up to ten times the seeds, the simulator checks that every rare
// branch was reached, and the slowest tests of real processes run too. CI always sets it. Set it
// yourself before you hand in a change to the engine or the store. See journal/switches.md.
package effort

import "testing"

// Of returns the size of a test's work: the first ordinarily, and the second in a thorough run.
func Of[T any](quick, thorough T) T {
	if Thorough {
		return thorough
	}
	return quick
}

// SkipUnlessThorough is for a test that is slow, and has no smaller form.
func SkipUnlessThorough(t *testing.T) {
	if !Thorough {
		t.Skip("this is slow: give -tags thorough")
	}
}
