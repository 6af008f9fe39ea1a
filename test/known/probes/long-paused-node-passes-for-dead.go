//go:build ignore

package catalog

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownFirewallWithResets(t *testing.T) {
	node := pausedBehindAFirewall(t, "127.0.0.1")
	if os.Getenv("CONTROL") == "" {
		const rules = "flush chain inet test input; add rule inet test input tcp dport 7400-7409 reject with tcp reset"
		require.NoError(t, exec.Command("nft", rules).Run())
	}
	require.Error(t, new(Catalog).CheckGone(t.Context(), node), "a node that runs passes for dead")
}
