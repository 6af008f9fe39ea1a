//go:build ignore

package sim

import "testing"

func TestKnownTwoSeedsWaitTooLong(t *testing.T) {
	for _, seed := range []uint64{ForkSeeds + Darkness + 91001211, RealStoreSeeds + 90000039} {
		if failure := Run(seed, nil).Failure; failure != nil {
			t.Fatal(failure)
		}
	}
}
