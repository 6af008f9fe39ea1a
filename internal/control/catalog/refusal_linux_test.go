package catalog

import (
	"net"
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// pausedBehindAFirewall moves the test's goroutine into a network of its own. A node listens there and never answers,
// and a firewall rejects all connections in its default way.
func pausedBehindAFirewall(t *testing.T, host string) cluster.Node {
	if _, err := exec.LookPath("nft"); err != nil {
		t.Skip("it needs nft")
	}
	runtime.LockOSThread() // The thread ends with the goroutine.
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skip("it needs root")
	}
	const rules = "table inet test { chain input { type filter hook input priority 0; ip6 nexthdr tcp reject; ip protocol tcp reject; }; }"
	for _, command := range [][]string{{"ip", "link", "set", "lo", "up"}, {"nft", rules}} {
		output, err := exec.Command(command[0], command[1:]...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	node := cluster.Node{ClientAddr: net.JoinHostPort(host, "7400")}
	node.PeerAddr = withPort(node.ClientAddr, peerPort)
	for _, addr := range []string{node.ClientAddr, node.PeerAddr} {
		l, err := net.Listen("tcp", addr)
		if err != nil && host == "::1" {
			t.Skip("it needs IPv6")
		}
		require.NoError(t, err)
		t.Cleanup(func() { l.Close() })
	}
	return node
}

func TestRejectionByAFirewallDoesNotShowThatANodeIsGone(t *testing.T) {
	t.Parallel()
	for _, host := range []string{"127.0.0.1", "::1"} {
		t.Run(host, func(t *testing.T) {
			t.Parallel()
			node := pausedBehindAFirewall(t, host)
			require.ErrorContains(t, new(Catalog).CheckGone(t.Context(), node), "a firewall rejects")
		})
	}
}
