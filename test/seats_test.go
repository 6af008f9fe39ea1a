package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	base "github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/transport/peer"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/devcluster/devtest"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// n3 has a seat and no replica, and n4 a replica and no seat. So only the catalog misses n3.
func TestAllClearWaitsForEverySeat(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Nodes: 4, Shards: 1})
	n1, n3, n4 := c.Node("n1"), c.Node("n3"), c.Node("n4")
	c.awaitStatus("up on n1,n2,n3")
	begin(t, nil, "shard", "move", "0", "--to", "n1,n2,n4", c.addr()).succeeds()
	c.collect(n1, parcel)
	awaitShard := func(is func(admin.Shard) bool) (shard admin.Shard) {
		t.Helper()
		require.Eventually(t, func() bool {
			shard = admin.Shard{}
			return getJSON(n1.URL()+admin.Prefix+"shards/0", &shard) && is(shard)
		}, patience, 50*time.Millisecond)
		return shard
	}
	settled := func(s admin.Shard) bool { return s.Settled }
	awaitShard(settled)

	// A node that has yet to hear of its seat says the same, and that is too short a time to catch.
	require.Equal(t, base.NoMember, c.report(n4).Member)
	require.NotEqual(t, base.NoMember, c.report(n3).Member)

	n3.Kill()
	c.spoilIdentity(n4)
	require.NoError(t, n4.Restart())
	require.NoError(t, n4.WaitReady(t.Context()))
	devtest.Throughout(6*time.Second, func() { require.NotEmpty(t, setAsideIn(n4), "the data that was set aside is gone") })
	shard := awaitShard(func(s admin.Shard) bool { return s.Placed && len(slices.Concat(s.Missing, s.Searching)) == 0 })
	require.Contains(t, shard.Seating, "n3")
	require.False(t, shard.Settled)

	c.restart(n3)
	awaitShard(settled)
	require.Eventually(t, func() bool { return len(setAsideIn(n4)) == 0 }, patience, 50*time.Millisecond)
}

// report asks a node as a survey does, at the port after its clients'.
func (c cluster) report(node *devcluster.Node) (report base.Report) {
	addr := netip.MustParseAddrPort(node.Listen)
	url := fmt.Sprintf("http://%s:%d/report", addr.Addr(), addr.Port()+1)
	request, err := http.NewRequest(http.MethodGet, url, nil)
	require.NoError(c.t, err)
	require.Eventually(c.t, func() bool {
		response, err := peer.Do(http.DefaultClient, request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		return json.NewDecoder(response.Body).Decode(&report) == nil
	}, patience, 50*time.Millisecond)
	return report
}
