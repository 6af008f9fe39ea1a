package main

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// TestMain lets the test program stand in for waybill, also as the nodes that `dev` starts.
func TestMain(m *testing.M) { testscript.Main(m, map[string]func(){"waybill": main}) }

// TestScripts runs the verbs as a user would. Each script has ports for three
// nodes from $PORT on, and $WAYBILL_ADDR names the first.
func TestScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir:                 filepath.Join("testdata", "script"),
		RequireExplicitExec: true,
		Setup: func(env *testscript.Env) error {
			ports, err := devcluster.ReservePorts(3)
			if err != nil {
				return err
			}
			env.Defer(ports.Release)
			env.Setenv("PORT", strconv.Itoa(ports.First))
			env.Setenv("WAYBILL_ADDR", "http://127.0.0.1:"+strconv.Itoa(ports.First))
			env.Setenv("NOW", strconv.FormatInt(time.Now().UnixMicro(), 10))
			env.Setenv("GORACE", "halt_on_error=1 atexit_sleep_ms=0 "+os.Getenv("GORACE"))
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"await":   scriptAwait,
			"capture": scriptCapture,
			"exits":   scriptExits,
			"node":    scriptNode,
		},
	})
}

func scriptWait(ts *testscript.TestScript, what string, done func() bool) {
	for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			ts.Fatalf("gave up waiting for %s", what)
		}
	}
}

// await PATTERN FILE waits until the file matches.
func scriptAwait(ts *testscript.TestScript, _ bool, args []string) {
	pattern := regexp.MustCompile(args[0])
	scriptWait(ts, args[0], func() bool {
		content, _ := os.ReadFile(ts.MkAbs(args[1]))
		return pattern.Match(content)
	})
}

// capture NAME PATTERN FILE sets a variable to the pattern's group.
func scriptCapture(ts *testscript.TestScript, _ bool, args []string) {
	match := regexp.MustCompile(args[1]).FindStringSubmatch(ts.ReadFile(args[2]))
	if match == nil {
		ts.Fatalf("%s does not match %s", args[2], args[1])
	}
	ts.Setenv(args[0], match[1])
}

// exits STATUS COMMAND... runs a command that must fail with that status.
func scriptExits(ts *testscript.TestScript, _ bool, args []string) {
	err := ts.Exec(args[1], args[2:]...)
	if exit, ok := err.(*exec.ExitError); !ok || strconv.Itoa(exit.ExitCode()) != args[0] {
		ts.Fatalf("wanted exit status %s, and got %v", args[0], err)
	}
}

// node kill|start|ready NAME acts on a node by what cluster/cluster.json says of it.
func scriptNode(ts *testscript.TestScript, _ bool, args []string) {
	var manifest devcluster.Manifest
	ts.Check(json.Unmarshal([]byte(ts.ReadFile("cluster/cluster.json")), &manifest))
	node := manifest.Nodes[slices.IndexFunc(manifest.Nodes, func(n devcluster.ManifestNode) bool { return n.Name == args[1] })]
	switch args[0] {
	case "kill":
		ts.Check(syscall.Kill(node.PID, syscall.SIGKILL))
	case "start":
		cmd := exec.Command(node.Argv[0], node.Argv[1:]...)
		ts.Check(cmd.Start())
		ts.Defer(func() {
			_ = cmd.Process.Kill()
			_ = cmd.Wait()
		})
	case "ready":
		scriptWait(ts, node.Name+" to be ready", func() bool {
			response, err := http.Get(node.HTTP + "/readyz")
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		})
	default:
		ts.Fatalf("node cannot %s", args[0])
	}
}
