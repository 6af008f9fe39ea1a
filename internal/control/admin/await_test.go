package admin_test

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/admin"
)

func wholeStatus() admin.Status {
	return admin.Status{Nodes: 3, NodesReady: 3, Replicas: 3, Shards: 3, ShardsOwned: 3}
}

// awaitReady has a node give the statuses in turn, and the last from then on. It returns how often that was asked.
func awaitReady(t *testing.T, statuses ...admin.Status) int {
	var asked atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(statuses[min(int(asked.Add(1)), len(statuses))-1])
	}))
	defer node.Close()
	require.NoError(t, (&admin.Client{Addr: node.URL}).AwaitReady(t.Context()))
	return int(asked.Load())
}

// Or `waybill status` would fail right after `waybill init`, on a slow machine.
func TestInitWaitsForAllThatStatusWouldMiss(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(s *admin.Status, left int){
		"a node that is not ready":   func(s *admin.Status, _ int) { s.NodesReady-- },
		"a shard without an owner":   func(s *admin.Status, _ int) { s.ShardsOwned-- },
		"a shard short of a replica": func(s *admin.Status, _ int) { s.ShardsDegraded++ },
		"a shard that changes hands": func(s *admin.Status, left int) { s.ShardsLent = left },
		"a search for damage":        func(s *admin.Status, _ int) { s.NodesSearching++ },
		"a member of the catalog":    func(s *admin.Status, _ int) { s.Catalog.Down, s.Catalog.Starting = []string{"n3"}, true },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// One good look is not enough. The bad ones take longer than all must be well for.
			statuses := []admin.Status{wholeStatus()}
			for left := 25; left > 0; left-- {
				statuses = append(statuses, wholeStatus())
				spoil(&statuses[len(statuses)-1], left)
			}
			require.Greater(t, awaitReady(t, append(statuses, wholeStatus())...), len(statuses))
		})
	}
}

func TestNobodyWaitsForReplicasThatThereAreNoNodesFor(t *testing.T) {
	t.Parallel()
	awaitReady(t, admin.Status{Nodes: 1, NodesReady: 1, Replicas: 3, Shards: 3, ShardsOwned: 3, ShardsDegraded: 3})
}

// statusAt is a node whose status depends on the time alone.
type statusAt func() admin.Status

func (f statusAt) RoundTrip(*http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	err := json.NewEncoder(w).Encode(f())
	return w.Result(), err
}

func TestInitGivesUpOnlyOnAClusterThatGetsNoFurther(t *testing.T) {
	await := func(spoil func(s *admin.Status, seconds int)) (err error) {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
			defer cancel()
			began := time.Now()
			node := statusAt(func() admin.Status {
				s := wholeStatus()
				spoil(&s, int(time.Since(began).Seconds()))
				return s
			})
			err = (&admin.Client{Addr: "n1:7400", HTTP: &http.Client{Transport: node}}).AwaitReady(ctx)
		})
		return err
	}
	require.ErrorContains(t, await(func(s *admin.Status, _ int) { s.Catalog.Down = []string{"n3"} }), "member is starting on n3")
	require.ErrorContains(t, await(func(s *admin.Status, seconds int) { s.Catalog.Down, s.NodesReady = []string{"n3"}, 2+seconds%2 }), "no further")
	require.NoError(t, await(func(s *admin.Status, seconds int) {
		s.ShardsOwned = min(3, seconds/50)
		s.NodesReady = s.ShardsOwned / 3 * 3
	}))
}

func TestRebuildThatWasCutShortIsNotWaitedFor(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		admin.Respond(w, admin.Status{Catalog: admin.CatalogStatus{Stranded: true}}, nil)
	}))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.ErrorContains(t, (&admin.Client{Addr: server.URL}).RebuildCatalog(ctx), "once more")
}
