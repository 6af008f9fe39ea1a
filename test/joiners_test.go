package test

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// The joiners advertise ports on which nothing listens, so they are sure to die before they have a vote.
func TestALoneNodeOutlivesJoinersThatNeverVoted(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1, Shards: 8})
	founder := c.Node("n1")
	id, original := c.collect(founder, parcel)
	for _, name := range []string{"n2", "n3"} {
		argv := []string{"serve", "--name", name, "--dir", t.TempDir(), "--join", founder.Listen}
		for _, flag := range []string{"--listen", "--advertise"} {
			ports, err := devcluster.ReservePorts(1)
			require.NoError(t, err)
			t.Cleanup(ports.Release)
			argv = append(argv, flag, fmt.Sprint("127.0.0.1:", ports.First))
		}
		joiner := exec.CommandContext(t.Context(), binary, argv...)
		require.NoError(t, joiner.Start())
		c.awaitStatus(name)
		require.NoError(t, joiner.Process.Kill())
		require.Error(t, joiner.Wait())
	}
	c.requireOriginal(founder, id, original)
	require.NoError(t, founder.Restart())
	c.requireOriginal(founder, id, original)
	c.collect(founder, parcel)
}
