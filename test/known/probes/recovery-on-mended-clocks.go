//go:build ignore

package sim

import (
	"os"
	"testing"
)

func TestKnownRecoveryOnMendedClocks(t *testing.T) {
	how := powerCut
	if os.Getenv("CONTROL") != "" {
		how = killed
	}
	tell(t, 3, func(s script) { s.recoverOnMendedClocks(how) })
}
