// Package known has a script for each open bug, which shows it on the real programs. See README.md here.
package known

import (
	"context"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/effort"
)

var runScripts = flag.Bool("scripts", false, "run the script of each open bug")

const (
	root = "../.."
	// patience is for a script that hangs. The slowest takes five minutes on a core of its own,
	// but in CI the simulator's get only the time that the other stages leave.
	patience = 55 * time.Minute
)

// A script's exit status.
const (
	passed = 0
	showed = 1
)

// lacksMeans matches the verdict of a script that needs root, or a tool. CI has them all.
var lacksMeans = regexp.MustCompile(`^COULD NOT RUN: (\S+ is missing|no (\w+ namespace|folder in memory|firewall|small disk)|this needs)`)

var simulates = regexp.MustCompile(`probes/(simulator|story)\.sh`)

type bug struct {
	name string
	// kind is "simulator" if the script runs no real node, "wait" if its verdict depends on how long something took, and otherwise "answer".
	kind string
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
			bugs = append(bugs, bug{words[0], words[1]})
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
						expectFailure(t, bug.name, programs)
					})
				}
			}
			if kind == "answer" {
				requireMendedFolders(t, programs)
				requirePass(t, "ballast-without-fallocate", "root-takes-the-ballast", programs, "FS=ext3", "AS=0")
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

// requireMendedFolders has the cases of an open bug's script that are fixed, and must pass.
func requireMendedFolders(t *testing.T, programs []string) {
	for _, folder := range []string{"long-log", "long-log/copies", "catalog", "catalog/etcd"} {
		requirePass(t, "bad-sector-in-"+filepath.Base(folder), "unreadable-data-folder", programs, "WHERE="+folder)
	}
}

func requirePass(t *testing.T, name, script string, programs []string, settings ...string) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		status, verdict := runScript(t, script, append(settings, programs...))
		require.Equal(t, passed, status, verdict)
	})
}

func expectFailure(t *testing.T, name string, programs []string) {
	if status, verdict := runScript(t, name, programs); status == showed {
		t.Logf("failed, as expected. %s", verdict)
	} else {
		t.Logf("NOTE: %s did not show its bug. If that is fixed, give it an ordinary test. %s", name, verdict)
	}
}

// runScript returns only if the script has passed, or shown its bug.
func runScript(t *testing.T, name string, programs []string) (status int, verdict string) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	script := exec.CommandContext(ctx, "test/known/"+name)
	script.Dir = root
	script.Env = append(os.Environ(), programs...)
	// A script that gets SIGTERM stops its cluster.
	script.Cancel = func() error { return script.Process.Signal(syscall.SIGTERM) }
	script.WaitDelay = time.Minute
	output, err := script.CombinedOutput()
	if exit := new(exec.ExitError); err != nil && !errors.As(err, &exit) && !errors.Is(err, exec.ErrWaitDelay) {
		t.Fatal(err)
	}
	text := strings.TrimSpace(string(output))
	status, verdict = script.ProcessState.ExitCode(), text[strings.LastIndex(text, "\n")+1:]
	switch {
	case status == showed, status == passed:
	case lacksMeans.MatchString(verdict) && os.Getenv("CI") == "":
		t.Skip(verdict)
	default:
		t.Fatalf("test/known/%s exited %d:\n%s", name, status, text)
	}
	return status, verdict
}
