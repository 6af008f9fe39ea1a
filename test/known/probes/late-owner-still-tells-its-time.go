//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"
)

func TestKnownLateOwnerStillTellsItsTime(t *testing.T) {
	late := 3600 * time.Millisecond
	if os.Getenv("CONTROL") != "" {
		late = 0
	}
	tellOfALateOwner(t, late, func(s script, owner *machine, heal func()) {
		told := s.read(owner).Now
		if age := s.now - micros(told-epoch); told != 0 && age > time.Second {
			s.violate(OnTime, "a read has a time that is %v old", age)
		}
		heal()
	})
}
