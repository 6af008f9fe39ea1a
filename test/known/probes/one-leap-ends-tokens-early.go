//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"
)

func TestKnownOneLeapEndsTokensEarly(t *testing.T) {
	by := 700 * time.Millisecond
	if os.Getenv("CONTROL") != "" {
		by = time.Hour
	}
	tell(t, 3, func(s script) {
		s.machine(3).leap(by, true)
		s.runFor(400 * time.Millisecond)
		s.tokensEndAt(-time.Second, time.Second/10)
	})
}
