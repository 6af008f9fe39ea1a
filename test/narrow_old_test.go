package test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// An outcome from before the cluster had tokens does not say which key it is of.
func TestANarrowTokenSeesNoResultsFromBeforeTokens(t *testing.T) {
	t.Parallel()
	ports, err := devcluster.ReservePorts(3)
	require.NoError(t, err)
	t.Cleanup(func() { ports.Release() })
	config := devcluster.Config{Dir: t.TempDir(), Binary: binary, Shards: 1, Port: ports.First}
	run := func() cluster {
		running, err := devcluster.Start(t.Context(), config)
		require.NoError(t, err)
		t.Cleanup(func() { _ = running.Close() })
		return cluster{Cluster: running, t: t}
	}
	open := run()
	old := write{Client: "van", Seq: open.now(open.Node("n1")), Key: "payroll", Ops: []op{add(4000)}}
	require.Equal(t, "APPLIED", open.write(open.Node("n1"), old).Outcome)
	require.NoError(t, open.Close())

	config.Secure = true
	c := secured{cluster: run()}
	c.web = &http.Client{Timeout: patience, Transport: &http.Transport{TLSClientConfig: c.TLS()}}
	claims := issued("van", token.Write, 0)
	claims.Prefixes = []string{"parcel/"}
	wide, narrow := c.issue("van", token.Write), c.sign(c.KeysDir(), claims)
	id := write{Client: old.Client, Seq: old.Seq, Key: "parcel/1"}
	for bearer, results := range map[string]int{wide: 1, narrow: 0} {
		// Two of the nodes forward the request.
		for _, node := range c.Nodes() {
			for _, answer := range []reply{c.ask(node, bearer, outcomePath(id), nil), c.ask(node, bearer, "/v1/cancel", id)} {
				require.Equal(t, "APPLIED", answer.Outcome)
				require.Len(t, answer.Results, results, node.Name)
			}
		}
		n := narrowed{secured: c, stream: c.dial(client.Config{Name: "van", Token: bearer})}
		answer := n.attempt(&api.Request{Request: &api.Request_Outcome{Outcome: &api.WriteID{Client: id.Client, Seq: id.Seq, Key: id.Key}}})
		require.Len(t, answer.Results, results, "on the stream")
	}
}
