package known

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/effort"
)

var runScripts = flag.Bool("scripts", false, "run the script of each open bug")

const root = "../.."

var (
	simulates = regexp.MustCompile(`probes/(simulator|story)\.sh`)
	// timingMark is the line by which a script says that it may miss its bug, and why.
	timingMark = regexp.MustCompile(`(?m)^# Depends on timing: \S`)
)

type bug struct {
	name string
	// kind is "simulator" if the script runs no real node, "wait" if its verdict depends on how long something took, and otherwise "answer".
	kind string
	// dependsOnTiming is set if the bug shows only in some runs, or only on some machines.
	dependsOnTiming bool
}

func openBugs(t *testing.T) (bugs []bug) {
	list, err := os.ReadFile("list")
	require.NoError(t, err)
	for line := range strings.Lines(string(list)) {
		if words := strings.Fields(line); len(words) > 0 && words[0] != "#" {
			require.Len(t, words, 2, line)
			require.Contains(t, []string{"answer", "wait"}, words[1], line)
			script, err := os.ReadFile(words[0])
			require.NoError(t, err)
			if simulates.Match(script) {
				words[1] = "simulator"
			}
			marked := timingMark.Match(script)
			require.False(t, marked && words[1] == "simulator", "%s runs in virtual time, so it can't depend on timing", words[0])
			bugs = append(bugs, bug{words[0], words[1], marked})
		}
	}
	return bugs
}

func TestEachOpenBugIsWrittenDown(t *testing.T) {
	issues, err := os.ReadFile(filepath.Join(root, "docs/known-issues.md"))
	require.NoError(t, err)
	for _, bug := range openBugs(t) {
		page := "journal/bugs/" + bug.name + ".md"
		require.FileExists(t, filepath.Join(root, page))
		require.True(t, strings.Contains(string(issues), page), "the known issues don't link to %s", page)
	}
}

// TestExpectedFailures fails for a script that shows something other than its bug, or that comes to no verdict.
// It also fails for a script that does not show its bug, unless the script is marked as depending on timing.
func TestExpectedFailures(t *testing.T) {
	effort.SkipUnlessThorough(t)
	if !*runScripts {
		t.Skip("these take many minutes: give -scripts")
	}
	// The scripts that give nodes clocks of their own need a program that is linked dynamically.
	t.Setenv("CGO_ENABLED", "1")
	programs := []string{"WAYBILL=" + build(t, "cmd/waybill", "build"), "SIMULATOR=" + build(t, "internal/verify/sim", "test", "-c", "-vet=off")}

	for _, kind := range []string{"simulator", "answer", "wait"} {
		t.Run(kind, func(t *testing.T) {
			for _, bug := range openBugs(t) {
				if bug.kind == kind {
					t.Run(bug.name, func(t *testing.T) {
						t.Parallel()
						expectFailure(t, bug, programs)
					})
				}
			}
		})
	}
}

func build(t *testing.T, folder string, verb ...string) (program string) {
	program = filepath.Join(t.TempDir(), filepath.Base(folder))
	output, err := exec.Command("go", append(verb, "-o", program, root+"/"+folder)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return program
}

func expectFailure(t *testing.T, b bug, programs []string) {
	switch bugShowed, verdict := Run(t, root, b.name, programs...); {
	case bugShowed:
		t.Logf("failed, as expected. %s", verdict)
	case b.dependsOnTiming:
		t.Logf("NOTE: %s, which depends on timing, did not show its bug. %s", b.name, verdict)
	default:
		t.Errorf("%s no longer shows its bug. If the bug is fixed, give it an ordinary test. If not, mend the script. %s",
			b.name, verdict)
	}
}
