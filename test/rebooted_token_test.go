package test

import (
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// To a node that is alone, a token with a day left is the same as one that ended in an outage of a day, on a clock that stood still.
func TestARebootedNodeLetsNoTokenNearItsEndChangeTheCluster(t *testing.T) {
	running, memory := startWithMemory(t, devcluster.Config{Secure: true})
	c := secured{running, &http.Client{Timeout: patience, Transport: &http.Transport{TLSClientConfig: running.TLS(), DisableKeepAlives: true}}}
	node := c.Node("n1")
	short := c.operator(node)
	long, err := c.Token("operator", token.Admin, 1)
	require.NoError(t, err)
	for _, each := range c.Nodes() {
		each.Kill()
	}
	require.NoError(t, os.RemoveAll(memory(node)))

	// A second start after the reboot knows no more.
	for range 2 {
		node.Kill()
		require.NoError(t, node.Restart())
		require.Equal(t, http.StatusOK, c.ask(node, short.Token, "/metrics", nil).Status)
		require.Equal(t, http.StatusOK, c.ask(node, long, "/v1/admin/init", struct{}{}).Status)
		require.ErrorContains(t, short.RebuildCatalog(t.Context()), "needs a token that lasts for over 48h")
	}

	c.restart(c.Node("n2"), c.Node("n3"))
	require.Equal(t, http.StatusOK, c.ask(node, short.Token, "/v1/admin/init", struct{}{}).Status)
}
