//go:build ignore

package sim

import (
	"os"
	"testing"
	"time"
)

func TestKnownCutAfterASmallLeap(t *testing.T) {
	story := swapByALeap{leap: 800 * time.Millisecond, restarts: true}
	if os.Getenv("CONTROL") != "" {
		story.leap += time.Second
	}
	story.tell(t)
}
