package test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/transport/peer"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// nodesDoors has a path on each port that is for nodes.
var nodesDoors = map[int]string{1: "/catalog/state", 2: "/version", 3: "/version"}

func (c secured) verb(via *devcluster.Node, args ...string) *verb {
	return begin(c.t, []string{"WAYBILL_ADDR=" + via.URL(), "WAYBILL_CA=" + filepath.Join(c.KeysDir(), pki.CAFile), "WAYBILL_TOKEN=" + c.issue("operator", token.Admin)}, args...)
}

func (c secured) renew(name string) tls.Certificate {
	begin(c.t, nil, "certs", "--keys", c.KeysDir(), name+"=127.0.0.1").succeeds()
	return c.nodeCertificate(c.KeysDir(), name)
}

func (c secured) opens(node *devcluster.Node, port int, certificate tls.Certificate) bool {
	status, _, _ := c.knock(node, port, certificate, nodesDoors[port], http.Header{peer.ProtocolHeader: {peer.Protocol}})
	return status == http.StatusOK
}

// awaitPort waits for a port to take the node's own certificate. A node that finds the catalog down is ready before its member listens.
func (c secured) awaitPort(node *devcluster.Node, port int) {
	require.Eventually(c.t, func() bool { return c.opens(node, port, c.nodeCertificate(c.KeysDir(), node.Name)) }, patience, 20*time.Millisecond)
}

func (c secured) requireShutOut(certificate tls.Certificate, nodes ...*devcluster.Node) {
	for _, node := range nodes {
		for port := range nodesDoors {
			c.awaitPort(node, port)
			require.False(c.t, c.opens(node, port, certificate), "port %d of %s", port, node.Name)
		}
	}
}

// holdOpen uses a connection to each port, and returns what requires that the node has closed them all.
func (c secured) holdOpen(node *devcluster.Node, certificate tls.Certificate) (requireClosed func()) {
	config := c.TLS()
	config.Certificates = []tls.Certificate{certificate}
	var works []func() bool
	for port, path := range nodesDoors {
		c.awaitPort(node, port)
		conn, err := tls.Dial("tcp", portOf(node, port), config)
		require.NoError(c.t, err)
		c.t.Cleanup(func() { conn.Close() })
		works = append(works, func() bool {
			fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: node\r\n%s: %s\r\n\r\n", path, peer.ProtocolHeader, peer.Protocol)
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			if err == nil {
				_, err = io.ReadAll(response.Body)
			}
			return err == nil && response.StatusCode == http.StatusOK
		})
		require.True(c.t, works[len(works)-1]())
	}
	return func() { require.False(c.t, slices.ContainsFunc(works, func(ask func() bool) bool { return ask() })) }
}

func TestRemovingANodeShutsItsCertificatesOut(t *testing.T) {
	c := startSecured(t)
	founders := c.Nodes()
	n1 := founders[0]
	n4, err := c.AddNode(t.Context())
	require.NoError(t, err)
	// The cluster would take a node that ends by itself for one that has crashed.
	serveN4 := func() *verb { return begin(t, nil, n4.Argv[slices.Index(n4.Argv, "serve"):]...) }
	require.NoError(t, n4.Stop())
	running := serveN4()
	running.says("msg=ready")
	first, second := c.nodeCertificate(c.KeysDir(), "n4"), c.renew("n4")
	require.Eventually(t, func() bool {
		return strings.Contains(c.verb(n1, "certs", "list").succeeds(), second.Leaf.SerialNumber.Text(16))
	}, patience, 200*time.Millisecond)
	c.verb(n1, "token", "revoke", "n4").fails("is the name of a node")

	requireClosed := c.holdOpen(founders[1], first)
	c.verb(n4, "node", "remove", "n4").succeeds()
	requireClosed()
	c.requireShutOut(first, founders...)
	c.requireShutOut(second, founders...)
	require.Contains(t, running.succeeds(), "was removed")
	require.NoError(t, n4.Wipe())
	serveN4().fails("has been revoked")

	// The name may return. This time it is dead when it is removed, and hears of that only from the refusals.
	third := c.renew("n4")
	c.restart(n4)
	n4.Kill()
	c.verb(n1, "node", "remove", "n4").succeeds()
	c.requireShutOut(third, founders...)
	require.Contains(t, serveN4().succeeds(), "was removed")
}

func TestOneCertificateIsRevokedAlone(t *testing.T) {
	c := startSecured(t)
	n1, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
	old, file := c.nodeCertificate(c.KeysDir(), "n3"), filepath.Join(c.KeysDir(), "nodes", "n3", pki.NodeFile)
	c.verb(n1, "certs", "revoke", "abc123").fails("no node has shown")
	c.verb(n1, "certs", "revoke", file).fails("n3 is using")
	awaitMembers := func(count int) {
		require.Eventually(t, func() bool {
			_, members, _ := c.knock(n1, 2, c.nodeCertificate(c.KeysDir(), "n1"), "/members", http.Header{})
			return strings.Count(members, "peerURLs") == count && !strings.Contains(members, "isLearner")
		}, patience, 50*time.Millisecond)
	}

	requireClosed := c.holdOpen(n2, old)
	require.Contains(t, c.verb(n1, "certs", "revoke", old.Leaf.SerialNumber.Text(16), "--in-use").succeeds(), "revoked on every node")
	requireClosed()
	c.requireShutOut(old, n1, n2)
	require.Regexp(t, `n3 .* down`, c.verb(n1, "node", "list").succeeds())
	awaitMembers(2)
	scanner, w := c.issue("scanner", token.Write), collection("scanner", "parcel/1")
	require.Equal(t, "APPLIED", c.ask(n1, scanner, "/v1/write", w).Outcome)

	c.renew("n3")
	require.Equal(t, "APPLIED", c.ask(n3, scanner, outcomePath(w), nil).Outcome)
	awaitMembers(3)
	require.NoError(t, c.WaitReady(t.Context()))

	// A new disk needs no new certificate, and learns what is revoked.
	n2.Kill()
	require.NoError(t, n2.Wipe())
	c.restart(n2)
	c.requireShutOut(old, n2)

	// A node remembers it with nobody to ask.
	for _, node := range c.Nodes() {
		node.Kill()
	}
	require.NoError(t, n2.Restart())
	require.Eventually(t, func() bool { return c.opens(n2, 1, c.nodeCertificate(c.KeysDir(), "n3")) }, patience, 20*time.Millisecond)
	require.False(t, c.opens(n2, 1, old))
}

func TestASilentNodeMayBeUsingItsCertificate(t *testing.T) {
	c := startSecured(t)
	n1, file := c.Node("n1"), filepath.Join(c.KeysDir(), "nodes", "n3", pki.NodeFile)
	c.Node("n3").Kill()
	c.verb(n1, "certs", "revoke", file).fails("n3 does not answer")
	c.Node("n2").Kill()
	c.verb(n1, "certs", "revoke", file).fails("reaches no other")
	listed := c.verb(n1, "certs", "list").fails("no answer from n2, n3")
	require.NotRegexp(t, `Z +revoked`, listed)
	require.Regexp(t, `n3 .*Z +may be in use`, listed)
	c.verb(n1, "certs", "revoke", file, "--in-use").fails("only this node")
	require.Regexp(t, `Z +revoked`, c.verb(n1, "certs", "list").fails("no answer from n2, n3"))
}

func TestARemovalThatEndedHalfwayIsRunAgain(t *testing.T) {
	c := startSecured(t)
	// That leaves a certificate which is known, of a node that is not in the map.
	n1, left := c.Node("n1"), c.renew("n4")
	require.Eventually(t, func() bool { return c.opens(n1, 1, left) }, patience, 20*time.Millisecond)
	c.Node("n3").Kill()
	require.Contains(t, c.verb(n1, "node", "remove", "n4").fails("the removal is done, but n3 did not answer"), "may work on n3")
	c.requireShutOut(left, n1)
	c.verb(n1, "node", "remove", "n4").fails("no node named")
}
