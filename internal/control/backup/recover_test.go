package backup

import (
	"bufio"
	"context"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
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
	require.NoError(t, Recover(t.Context(), &admin.Client{Addr: server.URL}, []Loss{{Survivor: "n1"}}, Keep, nil, func(string) {}))
	require.True(t, node.lagged && node.revived)
	require.EqualValues(t, 1, node.generation)
}

// startingNode answers for the cluster, and gives no report until it has opened its data.
type startingNode struct {
	laggingNode
	listensAt, opensAt time.Time
}

func (n *startingNode) dial(_ context.Context, _, addr string) (net.Conn, error) {
	if addr == "127.0.0.1:22001" && time.Now().Before(n.listensAt) {
		return nil, syscall.ECONNREFUSED
	}
	client, server := net.Pipe()
	go func() {
		defer server.Close()
		w := httptest.NewRecorder()
		if r, err := http.ReadRequest(bufio.NewReader(server)); err != nil {
			return
		} else if time.Now().Before(n.opensAt) {
			admin.Respond(w, admin.Whereabouts{Protocol: peer.Protocol, Names: map[cluster.NodeID]string{1: "n1"}, Silent: []string{"127.0.0.1:22001"}}, nil)
		} else {
			n.ServeHTTP(w, r)
		}
		_ = w.Result().Write(server)
	}()
	return client, nil
}

func TestRecoveryWaitsForANodeThatIsStarting(t *testing.T) {
	for name, c := range map[string]struct {
		listens, opens, ends time.Duration
	}{
		"a slow start":          {2 * time.Second, time.Minute, time.Minute},
		"a node that is down":   {time.Hour, time.Hour, 2 * timeout.Longest},
		"a start that is stuck": {0, time.Hour, startPatience + 2*timeout.Longest},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			node := &startingNode{listensAt: began.Add(c.listens), opensAt: began.Add(c.opens)}
			losses, err := Losses(t.Context(), &admin.Client{Addr: "https://127.0.0.1:22002", HTTP: &http.Client{Transport: &http.Transport{DialTLSContext: node.dial}}}, Keep)
			if c.opens > c.ends {
				require.ErrorContains(t, err, "no answer from n1", name)
			} else {
				require.NoError(t, err, name)
				require.Len(t, losses, 1, name)
			}
			require.WithinDuration(t, began.Add(c.ends), time.Now(), 2*time.Second, name)
		})
	}
}

func TestRecoveryGivesUpNoMoreThanItListed(t *testing.T) {
	for name, listed := range map[string][]Loss{
		"the shard was sound":         nil,
		"its survivor was further on": {{Survivor: "n2", Time: 1}},
	} {
		synctest.Test(t, func(t *testing.T) {
			node := new(startingNode)
			client := &admin.Client{Addr: "https://127.0.0.1:22002", HTTP: &http.Client{Transport: &http.Transport{DialTLSContext: node.dial}}}
			require.ErrorIs(t, Recover(t.Context(), client, listed, Keep, nil, func(string) {}), ErrUnlisted, name)
			require.Zero(t, node.generation, name)
		})
	}
}

func TestRecoveryRevivesAShardOnce(t *testing.T) {
	consent := consentTo([]Loss{{Time: 5}}, Keep)
	require.True(t, consent.covers(Loss{Time: 5, generation: 1}), "given up, and not yet revived")
	require.True(t, consent.covers(Loss{Time: 6, generation: 2, founded: 1}), "given up again by another operator")
	require.False(t, consent.covers(Loss{Time: 6, generation: 1, founded: 1}), "revived, and lost again")
}

// strandedNode shows a map that no engine acts on, until the catalog is rebuilt once more.
type strandedNode struct {
	laggingNode
	rebuilt atomic.Bool
}

func (n *strandedNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch path, stranded := r.URL.Path[len(admin.Prefix):], !n.rebuilt.Load(); {
	case stranded && path == "whereabouts":
		admin.Respond(w, admin.Whereabouts{
			Protocol: peer.Protocol, Revision: 1 << 20, Stranded: true, Names: map[cluster.NodeID]string{1: "n1"}, Addrs: map[cluster.NodeID]string{1: r.Host},
			Shards: make([]admin.ShardWhereabouts, 1),
		}, nil)
	case stranded && path == "status":
		admin.Respond(w, admin.Status{}, nil)
	case path == "catalog/rebuild":
		n.rebuilt.Store(true)
		fallthrough
	default:
		n.laggingNode.ServeHTTP(w, r)
	}
}

func TestRecoveryGoesOnAfterARebuildThatWasCutShort(t *testing.T) {
	node := new(strandedNode)
	server := httptest.NewServer(node)
	defer server.Close()
	client := &admin.Client{Addr: server.URL}
	losses, err := Losses(t.Context(), client, Keep)
	require.NoError(t, err)
	require.False(t, node.rebuilt.Load())
	require.NoError(t, Recover(t.Context(), client, losses, Keep, nil, func(string) {}))
	require.True(t, node.rebuilt.Load() && node.revived)
}
