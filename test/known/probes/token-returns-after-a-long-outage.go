//go:build ignore

package sim

import (
	"os"
	"testing"
)

func TestKnownTokenReturnsAfterALongOutage(t *testing.T) {
	tell(t, 3, func(s script) {
		if os.Getenv("CONTROL") == "" {
			s.cutPower()
		}
		s.endsTokensInALongOutage()
	})
}
