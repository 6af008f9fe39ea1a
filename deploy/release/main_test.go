package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

// built is a release for this machine's processor.
var built = release{version: "1.2.3", profile: "off"}

func TestMain(m *testing.M) {
	var err error
	if built.dir, err = os.MkdirTemp("", "waybill-release-"); err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(built.dir)
	if err := built.build(runtime.GOARCH); err != nil {
		log.Panic(err)
	}
	m.Run()
}

// inPrivate makes a command that runs a script with mounts of its own, so that it leaves the machine as it was.
func inPrivate(t *testing.T, script string, args ...string) *exec.Cmd {
	if exec.Command("unshare", "--mount", "true").Run() != nil {
		t.Skip("this needs Linux and root")
	}
	return exec.Command("unshare", append([]string{"--mount", "bash", "-euc", script, "bash"}, args...)...)
}

// someNetwork returns the start of loopback addresses, as in "127.75.9.". The nodes take their usual ports, so two runs need addresses that differ.
func someNetwork() string { return fmt.Sprintf("127.%d.%d.", 1+rand.N(254), rand.N(256)) }

func run(t *testing.T, command *exec.Cmd) string {
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestChecksumsHold(t *testing.T) {
	check := exec.Command("sha256sum", "--check", "SHA256SUMS")
	check.Dir = built.dir
	require.Contains(t, run(t, check), ".deb: OK")
}
