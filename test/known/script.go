// Package known has a script for each open bug, which shows it on the real programs. See README.md here.
package known

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

// patience is for a script that hangs. The slowest takes five minutes on a core of its own,
// but in CI the simulator's get only the time that the other stages leave.
const patience = 55 * time.Minute

// A script's exit status.
const (
	passed = 0
	showed = 1
)

// lacksMeans matches the verdict of a script that needs root, or a tool. CI has them all.
var lacksMeans = regexp.MustCompile(`^COULD NOT RUN: (\S+ is missing|no (\w+ namespace|folder in memory|firewall|small disk)|this needs)`)

// Run runs a script from the project's root, with more variables in its environment. It reports whether the script
// showed its bug, and the script's last line. If the script ends in any other way, Run fails the test.
func Run(t *testing.T, root, name string, env ...string) (bugShowed bool, verdict string) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	script := exec.CommandContext(ctx, "test/known/"+name)
	script.Dir = root
	script.Env = append(os.Environ(), env...)
	// A script that gets SIGTERM stops its cluster.
	script.Cancel = func() error { return script.Process.Signal(syscall.SIGTERM) }
	script.WaitDelay = time.Minute
	output, err := script.CombinedOutput()
	if exit := new(exec.ExitError); err != nil && !errors.As(err, &exit) && !errors.Is(err, exec.ErrWaitDelay) {
		t.Fatal(err)
	}
	text := strings.TrimSpace(string(output))
	status, verdict := script.ProcessState.ExitCode(), text[strings.LastIndex(text, "\n")+1:]
	switch {
	case status == showed, status == passed:
	case lacksMeans.MatchString(verdict) && os.Getenv("CI") == "":
		t.Skip(verdict)
	default:
		t.Fatalf("test/known/%s exited %d:\n%s", name, status, text)
	}
	return status == showed, verdict
}
