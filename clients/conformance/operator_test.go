package conformance

import (
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// operate runs an operator's verb until it succeeds, and returns what it printed then.
func (r *rig) operate(at *devcluster.Node, verb ...string) (printed []byte) {
	admin, err := r.cluster.Token("depot", token.Admin, 100)
	require.NoError(r.t, err)
	verb = append(verb, "--addr", at.URL(), "--ca", filepath.Join(r.cluster.KeysDir(), pki.CAFile))
	require.Eventually(r.t, func() bool {
		command := exec.Command(binary, verb...)
		command.Env = append(os.Environ(), "WAYBILL_TOKEN="+admin)
		output, err := command.CombinedOutput()
		r.t.Logf("%s", output)
		printed = output
		return err == nil
	}, 3*patience, time.Second)
	return printed
}

func (r *rig) replaceDisks(nodes []*devcluster.Node) {
	for _, node := range nodes {
		node.Kill()
		require.NoError(r.t, node.Wipe())
	}
	for _, node := range nodes {
		require.NoError(r.t, node.Restart())
	}
}

// recoverFromFirstNode has all other nodes lose their disks, and recovers the shards by force.
func (r *rig) recoverFromFirstNode() {
	nodes := r.cluster.Nodes()
	r.replaceDisks(nodes[1:])
	if !nodes[0].Running() {
		require.NoError(r.t, nodes[0].Restart())
	}
	r.operate(nodes[0], "shard", "recover", "--accept-loss")
}
