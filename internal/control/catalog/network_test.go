package catalog

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func TestOnlyARefusalShowsThatASilentNodeIsGone(t *testing.T) {
	t.Parallel()
	c, node := recoveredAlone(t), cluster.Node{ClientAddr: deadAddr(t)}
	node.PeerAddr = withPort(node.ClientAddr, peerPort)
	require.NoError(t, c.CheckGone(t.Context(), node))

	late, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	require.True(t, isTimeout(c.CheckGone(late, node)), "a dial also times out if a paused process's queue is full")

	l, err := net.Listen("tcp", node.PeerAddr)
	require.NoError(t, err)
	defer l.Close()
	require.ErrorContains(t, c.CheckGone(t.Context(), node), "does not answer")

	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			conn.Close()
		}
	}()
	require.Error(t, c.CheckGone(t.Context(), node), "a node whose certificate has expired hangs up too")
}

// A firewall that answers with resets looks so, if its rule spares the clients' port.
func TestNodeThatListensForClientsIsNotGone(t *testing.T) {
	t.Parallel()
	c, node := recoveredAlone(t), cluster.Node{ClientAddr: deadAddr(t)}
	node.PeerAddr = withPort(node.ClientAddr, peerPort)
	l, err := net.Listen("tcp", node.ClientAddr)
	require.NoError(t, err)
	defer l.Close()
	require.ErrorContains(t, c.CheckGone(t.Context(), node), "takes connections")
}

func TestStrangerDoesNotAnswerForANode(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	ours, stranger := found(t, 1)[0], found(t, 1)[0]
	for _, n := range []*testNode{ours, stranger} {
		report := cluster.Report{Node: 1, Cluster: n.Map().ID}
		n.mux.HandleFunc("GET /report", func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(report)
		})
	}
	_, err := ours.Report(t.Context(), ours.Map().Nodes[0])
	require.NoError(t, err)
	_, err = ours.Report(t.Context(), stranger.Map().Nodes[0])
	require.ErrorContains(t, err, "another cluster")
	require.NoError(t, ours.CheckGone(t.Context(), stranger.Map().Nodes[0]))

	mistaken := &Catalog{net: ours.net}
	s := ours.State().draft()
	s.Nodes = stranger.Map().Nodes
	mistaken.state.Store(s)
	require.Error(t, mistaken.Suspend(t.Context(), time.Hour))
	require.False(t, stranger.seat.suspended())
}

// deadAddr returns the address of a node whose ports refuse.
func deadAddr(t *testing.T) string {
	addr := freeAddr(t)
	// A child that another test has just forked may still hold the socket by which the port was found free.
	eventually(t, func(c *assert.CollectT) {
		for _, address := range []string{addr, withPort(addr, peerPort)} {
			conn, err := net.Dial("tcp", address)
			if err == nil {
				conn.Close()
			}
			require.ErrorIs(c, err, syscall.ECONNREFUSED)
		}
	})
	return addr
}

// deadByName returns a node whose name leads to loopback, where nothing listens.
func deadByName(t *testing.T) cluster.Node {
	addr := strings.Replace(deadAddr(t), "127.0.0.1", "localhost", 1)
	return cluster.Node{ClientAddr: addr, PeerAddr: withPort(addr, peerPort)}
}

func TestRefusalWhereANameLeadsShowsNothing(t *testing.T) {
	t.Parallel()
	c, node := &Catalog{cfg: Config{Listen: "localhost:7400", Advertise: "localhost:7400"}}, deadByName(t)
	for _, bound := range []string{"192.0.2.1", "0.0.0.0", "::"} {
		c.ListensOn(&net.TCPAddr{IP: net.ParseIP(bound)})
		require.ErrorContains(t, c.CheckGone(t.Context(), node), "may lead to another machine", "all names lead to loopback, but this node listens on %s", bound)
	}

	c.ListensOn(&net.TCPAddr{IP: net.IPv6loopback})
	node.ClientAddr = "leads..nowhere:7400" // It is malformed, so no name server is asked.
	require.ErrorContains(t, c.CheckGone(t.Context(), node), "may lead to another machine", "only this node is on loopback")
}

func TestRefusalCountsInAClusterOnLoopback(t *testing.T) {
	t.Parallel()
	c := recoveredAlone(t)
	c.ListensOn(&net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, c.CheckGone(t.Context(), deadByName(t)))
}
