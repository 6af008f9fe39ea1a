package test

import (
	"context"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// To a node that is alone, a token with a day left is the same as one that ended in an outage of a day, on a clock that stood still.
func TestARebootedNodeLetsNoTokenNearItsEndRebuildTheCatalog(t *testing.T) {
	const rebuild = "/v1/admin/catalog/rebuild"
	running, memory := startWithMemory(t, devcluster.Config{Secure: true})
	c := secured{running, &http.Client{Timeout: patience, Transport: &http.Transport{TLSClientConfig: running.TLS(), DisableKeepAlives: true}}}
	node := c.Node("n1")
	short := c.operator(node)
	long, err := c.Token("operator", token.Admin, 1)
	require.NoError(t, err)
	cutPower := func() {
		for _, each := range c.Nodes() {
			each.Kill()
		}
		require.NoError(t, os.RemoveAll(memory(node)))
	}
	cutPower()

	// A second start after the reboot knows no more.
	for range 2 {
		node.Kill()
		require.NoError(t, node.Restart())
		require.Equal(t, http.StatusOK, c.ask(node, short.Token, "/metrics", nil).Status)
		require.Equal(t, http.StatusOK, c.ask(node, short.Token, "/v1/admin/init", struct{}{}).Status)
		require.Equal(t, http.StatusForbidden, c.ask(node, short.Token, rebuild, struct{}{}).Status)
		require.ErrorContains(t, short.RebuildCatalog(t.Context()), "token issue NAME --role admin --for 72h")
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		_, err := short.DoWithout(ctx, admin.DoWithoutRequest{Nodes: []string{"n2", "n3"}})
		require.NoError(t, err)
		_, err = short.DoWithout(ctx, admin.DoWithoutRequest{Nodes: []string{"n2", "n3"}, AcceptLoss: true, Down: true})
		require.ErrorContains(t, err, "token issue NAME --role admin --for 72h")
		for _, repair := range []string{"catalog/decide", "retire", "certificates/revoke"} {
			require.Equal(t, http.StatusForbidden, c.ask(node, short.Token, admin.Prefix+repair, struct{}{}).Status, repair)
		}
	}

	c.restart(c.Node("n2"), c.Node("n3"))
	require.NotEqual(t, http.StatusForbidden, c.ask(node, short.Token, rebuild, struct{}{}).Status)

	// This comes last, as the others' catalog would overrule the rebuilt one, and the node start again.
	cutPower()
	require.NoError(t, node.Restart())
	require.Equal(t, http.StatusForbidden, c.ask(node, short.Token, rebuild, struct{}{}).Status)
	require.Equal(t, http.StatusOK, c.ask(node, long, rebuild, struct{}{}).Status)
}

// Nodes that wait for a dead one still agree on the time, so the usual repair after a loss of power needs no special token.
func TestRebootedNodesThatHearEachOtherLetADaysTokenDoWithoutANode(t *testing.T) {
	effort.SkipUnlessThorough(t)
	running, memory := startWithMemory(t, devcluster.Config{Secure: true})
	c := secured{running, &http.Client{Timeout: patience, Transport: &http.Transport{TLSClientConfig: running.TLS(), DisableKeepAlives: true}}}
	short := c.operator(c.Node("n1"))
	c.destroy()
	for _, node := range c.Nodes()[:2] {
		require.NoError(t, os.RemoveAll(memory(node)))
		require.NoError(t, node.Restart())
	}
	require.Eventually(t, func() bool {
		found, err := short.DoWithout(t.Context(), admin.DoWithoutRequest{Nodes: []string{"n3"}, AcceptLoss: true, Down: true})
		return err == nil && len(found) > 0
	}, patience, 100*time.Millisecond)
}

// To a node that is alone, a token that ended in the outage looks like this one if its clock is slow.
func TestARebootedNodeLetsATokenNearItsEndOnlyReadReports(t *testing.T) {
	running, memory := startWithMemory(t, devcluster.Config{Secure: true})
	c := secured{running, &http.Client{Timeout: patience, Transport: &http.Transport{TLSClientConfig: running.TLS(), DisableKeepAlives: true}}}
	node := c.Node("n1")
	short := c.operator(node)
	for _, each := range c.Nodes() {
		each.Kill()
	}
	require.NoError(t, os.RemoveAll(memory(node)))
	require.NoError(t, node.Restart())
	require.Equal(t, http.StatusOK, c.ask(node, short.Token, admin.Prefix+"status", nil).Status)
	for path, method := range map[string]string{
		"config": "POST", "nodes/drain": "POST", "shards/0/move": "POST", "catalog/suspend": "POST", "upgrade/finalize": "POST",
		"restore/open": "POST", "refused/0": "DELETE", "data/image": "GET", "data/remains": "GET", "data/log": "POST", "data/revive": "POST",
	} {
		_, err := short.Open(t.Context(), node.URL(), method, path, nil)
		var refusal *admin.Error
		require.ErrorAs(t, err, &refusal, path)
		require.Equal(t, http.StatusServiceUnavailable, refusal.Status, path)
		require.Contains(t, refusal.Message, "token issue NAME --role admin --for 72h", path)
	}

	c.restart(c.Node("n2"), c.Node("n3"))
	require.Equal(t, http.StatusOK, c.ask(node, short.Token, admin.Prefix+"nodes/undrain", admin.DrainRequest{Nodes: []string{"n2"}}).Status)
}
