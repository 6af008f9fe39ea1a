package owner_test

import (
	"flag"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/overlay"
)

// This shows that the tests of searches can fail, as the simulator's clients make none. It is off because it builds the
// package once for each bug. Turn it on after a change to signs.go or orphans.go: journal/runs/searches.md.
var plant = flag.Bool("planted", false, "build the owner with each planted bug, and see it caught")

// Without -planted this only checks that each edit still applies.
func TestPlantedBugs(t *testing.T) {
	for _, bug := range []struct{ name, file, old, new string }{
		{"only-refused-follow-ups-noted", "followup_target.go", "o.noteFollowUp(source, queued.Client, queued.Seq)", ""},
		{"note-without-its-client", "../once/note.go", "uint64(source)), client...)", "uint64(source)), client[:0]...)"},
		{"target-not-listed", "followup_reconcile.go", "append(s.orphanedIn, line)", "nil"},
		{"targets-forgotten-by-the-next-owner", "followup.go", "kept.OrphanedIn,", "nil,"},
		{"search-before-all-agree", "orphans.go", " && s.allAgree()", ""},
		{"sign-below-the-floor", "orphans.go", "seq < floor;", "seq == 0;"},
		{"follow-up-hides-later-records", "signs.go", "if found.Latest > t.call.Brief().Seq {", "if false {"},
	} {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			edits := overlay.New(t)
			edits.Replace(bug.file, bug.old, bug.new)
			if *plant {
				output, _ := exec.CommandContext(t.Context(), "go", "test", edits.Flag(), "-vet=off", "-run", "^TestASearch", ".").CombinedOutput()
				require.Contains(t, string(output), "--- FAIL: TestASearch")
			}
		})
	}
}
