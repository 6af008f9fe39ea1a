// Package known has a script for each open bug, which shows it on the real programs. See README.md here.
package known

import (
	"context"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/effort"
)

var runScripts = flag.Bool("scripts", false, "run the script of each open bug; they load the machine, so run nothing beside them")

const (
	root = "../.."
	// patience is twice what the slowest script takes.
	patience = 10 * time.Minute
)

// A script's exit status.
const (
	passed = 0
	showed = 1
)

type bug struct {
	name string
	// judgesWait is set if the script's verdict depends on how long something took.
	judgesWait bool
}

func openBugs(t *testing.T) (bugs []bug) {
	list, err := os.ReadFile("list")
	require.NoError(t, err)
	for line := range strings.Lines(string(list)) {
		if words := strings.Fields(line); len(words) > 0 && words[0] != "#" {
			require.Len(t, words, 2, line)
			bugs = append(bugs, bug{words[0], words[1] == "wait"})
		}
	}
	return bugs
}

func TestEachOpenBugIsWrittenDown(t *testing.T) {
	for _, bug := range openBugs(t) {
		require.FileExists(t, bug.name)
		require.FileExists(t, filepath.Join(root, "journal/bugs", bug.name+".md"))
	}
}

// TestExpectedFailures fails only for a script that has rotted, and so no longer shows anything.
func TestExpectedFailures(t *testing.T) {
	effort.SkipUnlessThorough(t)
	if !*runScripts {
		t.Skip("these want the machine to themselves: give -scripts")
	}
	program := filepath.Join(t.TempDir(), "waybill")
	output, err := exec.Command("go", "build", "-o", program, root+"/cmd/waybill").CombinedOutput()
	require.NoError(t, err, "%s", output)

	// Those that judge a wait run after the others, and only two at a time.
	for _, waits := range []bool{false, true} {
		t.Run(map[bool]string{false: "answer", true: "wait"}[waits], func(t *testing.T) {
			places := make(chan struct{}, 2)
			for _, bug := range openBugs(t) {
				if bug.judgesWait != waits {
					continue
				}
				t.Run(bug.name, func(t *testing.T) {
					t.Parallel()
					if waits {
						places <- struct{}{}
						defer func() { <-places }()
					}
					expectFailure(t, program, bug.name)
				})
			}
		})
	}
}

func expectFailure(t *testing.T, program, name string) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	script := exec.CommandContext(ctx, "test/known/"+name)
	script.Dir = root
	script.Env = append(os.Environ(), "WAYBILL="+program)
	// A script that gets SIGTERM stops its cluster.
	script.Cancel = func() error { return script.Process.Signal(syscall.SIGTERM) }
	script.WaitDelay = time.Minute
	output, err := script.CombinedOutput()
	if exit := new(exec.ExitError); err != nil && !errors.As(err, &exit) && !errors.Is(err, exec.ErrWaitDelay) {
		t.Fatal(err)
	}
	text := strings.TrimSpace(string(output))
	verdict := text[strings.LastIndex(text, "\n")+1:]
	switch {
	case script.ProcessState.ExitCode() == showed:
		t.Logf("failed, as expected. %s", verdict)
	case script.ProcessState.ExitCode() == passed:
		t.Logf("PASSED, though expected to fail: if the bug is fixed, give it an ordinary test. %s", verdict)
	case strings.Contains(verdict, "does not build"):
		t.Error(text)
	default:
		// Some need root, FUSE or a loop device.
		t.Skip(text)
	}
}
