package backup

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/transport/peer"
)

// laggingNode has the last replica of three of a cluster's one shard. Its engine takes each map a few questions late, as one with much data does.
type laggingNode struct {
	mu              sync.Mutex
	generation      uint64
	lag             int
	revived, lagged bool
}

func (n *laggingNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	n.mu.Lock()
	defer n.mu.Unlock()
	var answer any
	switch r.URL.Path[len(admin.Prefix):] {
	case "whereabouts":
		answer = admin.Whereabouts{
			Protocol: peer.Protocol, Revision: 1 + n.generation, Now: 1e9, Names: map[cluster.NodeID]string{1: "n1"}, Addrs: map[cluster.NodeID]string{1: r.Host},
			Shards: []admin.ShardWhereabouts{{Generation: n.generation, Serves: n.revived, Whole: n.revived}},
		}
	case "status":
		answer = admin.Status{Catalog: admin.CatalogStatus{Up: true}}
	case "shards/recover":
		n.generation, n.lag = n.generation+1, 2
		answer = admin.Issued{Generation: n.generation}
	case feed.RemainsPath:
		group := membership.Found(&cluster.Map{Founding: [][]cluster.NodeID{{1, 2, 3}}}, 0)
		held := feed.Held{Revision: 1 + n.generation, Replicas: []shard.Remains{{Replica: group.Members[0].ID, Group: group}}}
		if n.lag > 0 {
			held.Revision, n.lag, n.lagged = held.Revision-1, n.lag-1, true
		}
		out := feed.NewWriter(w)
		_, _ = out.JSON(held), out.End()
		return
	case feed.RevivePath:
		n.revived = true
		_ = feed.NewWriter(w).End()
		return
	}
	_ = json.NewEncoder(w).Encode(answer)
}

func TestRecoveryWaitsForANodeThatLagsBehindTheMap(t *testing.T) {
	node := &laggingNode{}
	server := httptest.NewServer(node)
	defer server.Close()
	require.NoError(t, Recover(t.Context(), &admin.Client{Addr: server.URL}, Keep, nil, func(string) {}))
	require.True(t, node.lagged && node.revived)
	require.EqualValues(t, 1, node.generation)
}
