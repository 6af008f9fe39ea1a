//go:build race

package devtest

import (
	"log"
	"os"
)

// Tests that run under the race detector have their nodes run under it too.
const raceFlag = "-race=true"

// A report in the log of a node that is later killed would fail no test, so a race ends the node.
// The caller's own settings come last, and so win.
func init() {
	if err := os.Setenv("GORACE", "halt_on_error=1 atexit_sleep_ms=0 "+os.Getenv("GORACE")); err != nil {
		log.Panic(err)
	}
}
