//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"
)

func TestATieThatIsNotOnDisk(t *testing.T) {
	var after time.Duration
	if os.Getenv("CONTROL") != "" {
		after = 100 * time.Millisecond
	}
	tell(t, 3, func(s script) {
		s.stopInATie(after)
		s.runFor(80 * time.Second)
		s.startAll()
	})
}
