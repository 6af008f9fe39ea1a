package admin_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/admin"
)

func TestReadyNodesAreNotEnoughWhileAShardHasNoOwner(t *testing.T) {
	const shards = 3
	var owned atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(admin.Status{Nodes: 3, NodesReady: 3, Shards: shards, ShardsOwned: int(owned.Add(1))})
	}))
	defer node.Close()
	require.NoError(t, (&admin.Client{Addr: node.URL}).AwaitReady(t.Context()))
	require.EqualValues(t, shards, owned.Load())
}

// Or `waybill status` would fail right after `waybill init`, on a slow machine.
func TestReadyNodesAreNotEnoughWhileAShardIsShortOfAReplica(t *testing.T) {
	var short atomic.Int64
	short.Store(3)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(admin.Status{Nodes: 3, NodesReady: 3, Shards: 3, ShardsOwned: 3, ShardsDegraded: int(short.Add(-1))})
	}))
	defer node.Close()
	require.NoError(t, (&admin.Client{Addr: node.URL}).AwaitReady(t.Context()))
	require.Zero(t, short.Load())
}

func TestNobodyWaitsForReplicasThatThereAreNoNodesFor(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(admin.Status{Nodes: 1, NodesReady: 1, Replicas: 3, Shards: 3, ShardsOwned: 3, ShardsDegraded: 3})
	}))
	defer node.Close()
	require.NoError(t, (&admin.Client{Addr: node.URL}).AwaitReady(t.Context()))
}

// A shard that changes hands looks short of a replica, for as long as a slow machine takes over that.
func TestReadyNodesAreNotEnoughWhileShardsPassToTheirOwners(t *testing.T) {
	var lent atomic.Int64
	lent.Store(3)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(admin.Status{Nodes: 3, NodesReady: 3, Shards: 3, ShardsOwned: 3, ShardsLent: int(lent.Add(-1))})
	}))
	defer node.Close()
	require.NoError(t, (&admin.Client{Addr: node.URL}).AwaitReady(t.Context()))
	require.Zero(t, lent.Load())
}
