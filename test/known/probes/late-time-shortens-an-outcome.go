//go:build ignore

package sim

import "testing"

func TestKnownLateTimeShortensAnOutcome(t *testing.T) {
	if failure := Run(TightSeeds+77000017, nil).Failure; failure != nil {
		t.Fatal(failure)
	}
}
