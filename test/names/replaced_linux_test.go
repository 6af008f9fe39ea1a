package names

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAMachineThatWasReplacedUnderItsNameStandsBackUntilItHasThatAgain(t *testing.T) {
	cluster, server, _ := start(t, 3)
	old, through := cluster.Node("n1"), operator(t, cluster, cluster.Node("n2"))
	awaitReady(t, through)

	old.Kill()
	server.edit(func() { server.names[host(0)] = ip(4) })
	elsewhere := []string{"--dir", filepath.Join(t.TempDir(), "n1"), "--listen", ip(4).String() + ":7400"}
	successor, ended := exec.CommandContext(t.Context(), old.Argv[0], slices.Concat(old.Argv[1:], elsewhere)...), make(chan struct{})
	successor.Env = append(os.Environ(), old.Env...)
	require.NoError(t, successor.Start())
	go func() {
		successor.Wait()
		close(ended)
	}()
	t.Cleanup(func() { <-ended })
	awaitReady(t, through)

	require.NoError(t, old.Restart())
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		log, err := os.ReadFile(old.Log)
		require.NoError(c, err)
		require.Contains(c, string(log), "waits until its peers find it under its name again")
	}, patience, 100*time.Millisecond)
	awaitReady(t, through)

	require.NoError(t, successor.Process.Kill())
	server.edit(func() { server.names[host(0)] = ip(1) })
	<-ended
	awaitReady(t, through)
}
