package catalog

import (
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

func TestRefusalCountsWhereALinkLastProvedTheNode(t *testing.T) {
	t.Parallel()
	witness, node := found(t, 1)[0], deadByName(t)
	witness.RegisterProofs(witness.mux, func(cluster.NodeID, string) netip.Addr { return netip.MustParseAddr("127.0.0.9") })
	offLoopback := &Catalog{cfg: Config{Advertise: "192.0.2.1:7400"}, net: witness.net}
	require.NoError(t, offLoopback.CheckGone(t.Context(), node, witness.Map().Nodes...))

	paused, err := net.Listen("tcp", strings.Replace(node.PeerAddr, "localhost", "127.0.0.9", 1))
	require.NoError(t, err)
	defer paused.Close()
	require.ErrorContains(t, witness.CheckGone(t.Context(), node, witness.Map().Nodes...), "last met at 127.0.0.9")
}
