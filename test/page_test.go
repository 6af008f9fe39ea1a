package test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// standIns make each "machine" a loopback address, with a home under $MACHINES.
const standIns = `
ssh() { mkdir -p $MACHINES/$1; (cd $MACHINES/$1; shift; sh -c "$*"); }
scp() {
  local to=${!#}
  mkdir -p $MACHINES/${to%%:*}
  cp "${@:1:$#-1}" $MACHINES/${to%%:*}/${to#*:}
}
`

var codeBlock = regexp.MustCompile("(?s)```(sh|text)\n(.*?)```")

// TestOperatorsPage runs the commands of the page as they stand, but for the
// addresses in its first block. It runs alone: the page's `waybill status` must find 2,000 shards
// healthy, and under the race detector they are not, if other clusters take their processors.
func TestOperatorsPage(t *testing.T) {
	probe, err := net.Listen("tcp", "127.0.0.4:0")
	if err != nil {
		t.Skip("this machine has only one loopback address")
	}
	probe.Close()
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("the page needs curl")
	}
	ports, err := devcluster.ReservePorts(1)
	require.NoError(t, err)
	defer ports.Release()

	page, err := os.ReadFile("../docs/operators/secure-cluster.md")
	require.NoError(t, err)
	blocks := codeBlock.FindAllStringSubmatch(string(page), -1)
	script := standIns + strings.NewReplacer("10.0.0.", "127.0.0.", "7400", fmt.Sprint(ports.First)).Replace(blocks[0][2])
	runPage(t, script, blocks[1:])
}

// TestPagesForOneMachine runs the commands of these pages as they stand, but on free ports.
func TestPagesForOneMachine(t *testing.T) {
	t.Parallel()
	for _, tool := range []string{"curl", "jq"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skip("the pages need " + tool)
		}
	}
	const dev = "waybill dev --dir dev --port 7400 >dev.log 2>&1 &\n" +
		"until [ -f dev/cluster.json ]; do kill -0 $!; sleep 0.1; done\n" +
		"export WAYBILL_ADDR=127.0.0.1:7400\n"
	// What the commands have started must have ended before their directory is removed.
	const stop = "trap 'kill $(jobs -p); wait' EXIT\n"
	ports, err := devcluster.ReservePorts(3)
	require.NoError(t, err)
	defer ports.Release()
	var text string
	for _, name := range []string{"writing", "reading", "follow-ups", "atomic-writes", "modelling"} {
		page, err := os.ReadFile("../docs/clients/" + name + ".md")
		require.NoError(t, err)
		text += string(page)
	}
	free := strings.NewReplacer("7400", fmt.Sprint(ports.First))
	runPage(t, stop+free.Replace(dev), codeBlock.FindAllStringSubmatch(free.Replace(text), -1))
}

// runPage runs script and then a page's commands. The output must have the lines that the page shows, in order.
func runPage(t *testing.T, script string, blocks [][]string) {
	var shown []string
	for _, block := range blocks {
		if block[1] == "sh" {
			script += block[2]
		} else {
			shown = append(shown, strings.Split(strings.TrimSpace(block[2]), "\n")...)
		}
	}

	output := runShell(t, script)
	require.NotEmpty(t, shown)
	for rest := output; len(shown) > 0; shown = shown[1:] {
		var found bool
		_, rest, found = strings.Cut(rest, strings.TrimSuffix(shown[0], "..."))
		require.True(t, found, "the page shows %s, and the output was:\n%s", shown[0], output)
	}
}

// runShell runs a script that must not fail, and ends whatever it leaves running.
func runShell(t *testing.T, script string) string {
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	defer cancel()
	machines := t.TempDir()
	shell := exec.CommandContext(ctx, "bash", "-e", "-c", script)
	var output bytes.Buffer
	shell.Dir, shell.Stdout, shell.Stderr = t.TempDir(), &output, &output
	shell.Env = append(os.Environ(), "MACHINES="+machines, "NO_PROXY=*", "no_proxy=*", "PATH="+filepath.Dir(binary)+":"+os.Getenv("PATH"))
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, shell.Start())
	t.Cleanup(func() {
		_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) // The nodes are in the shell's group.
		logs, _ := filepath.Glob(filepath.Join(machines, "*", "log"))
		for _, path := range logs {
			if log, err := os.ReadFile(path); err == nil && t.Failed() {
				t.Logf("%s:\n%s", path, log)
			}
		}
	})
	err := shell.Wait()
	require.NoError(t, err, output.String())
	return output.String()
}
