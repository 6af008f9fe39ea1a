package backup

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/transport/peer"
)

// nodesThatReach starts three nodes, each of which owns one shard and reaches the nodes that are listed for it.
// One that reaches none is starting.
func nodesThatReach(t *testing.T, reach [3][]cluster.NodeID) (addrs []string) {
	addrs = make([]string, len(reach))
	ready := make(chan struct{})
	defer close(ready)
	for i, peers := range reach {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if <-ready; peers == nil {
				admin.Respond(w, nil, errors.New("this node is starting"))
				return
			}
			view := admin.Whereabouts{
				Protocol: peer.Protocol, Cluster: "c", Names: map[cluster.NodeID]string{1: "n1", 2: "n2", 3: "n3"},
				Addrs: map[cluster.NodeID]string{}, Shards: make([]admin.ShardWhereabouts, len(reach)),
			}
			for _, node := range peers {
				view.Addrs[node], view.Shards[node-1] = addrs[node-1], admin.ShardWhereabouts{Owner: node, Serves: true}
			}
			admin.Respond(w, view, nil)
		}))
		t.Cleanup(server.Close)
		addrs[i] = server.Listener.Addr().String()
	}
	return addrs
}

func TestTheViewIsNotThatOfANodeWhichIsCutOff(t *testing.T) {
	for name, reach := range map[string][3][]cluster.NodeID{
		"one link is cut":       {{1, 3}, {2, 3}, {1, 2, 3}},
		"no node sees them all": {{1}, {2, 3}, {2, 3}},
		"the first is starting": {nil, {1, 2, 3}, {1, 2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			r, err := connect(t.Context(), &admin.Client{Addr: strings.Join(nodesThatReach(t, reach), ",")})
			require.NoError(t, err)
			defer r.close()
			for i, shard := range r.view().Shards {
				require.Equal(t, cluster.NodeID(i+1), shard.Owner)
				require.NotEmpty(t, r.view().Addrs[shard.Owner])
			}
		})
	}
}

func TestTheViewHasTheMoversThatOnlyASeatKnowsOf(t *testing.T) {
	for name, serves := range map[string]bool{"a shard is lost": false, "only the catalog is lost": true} {
		t.Run(name, func(t *testing.T) {
			addrs := map[cluster.NodeID]string{}
			var servers []*httptest.Server
			for node, moving := range map[cluster.NodeID][]string{1: nil, 2: {"n3"}} {
				server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
					admin.Respond(w, admin.Whereabouts{
						Protocol: peer.Protocol, Cluster: "c", Names: map[cluster.NodeID]string{1: "n1", 2: "n2", 3: "n3"}, Addrs: addrs,
						Seats: []cluster.NodeID{2, 3}, Moving: moving, Shards: []admin.ShardWhereabouts{{Serves: serves}},
					}, nil)
				}))
				t.Cleanup(server.Close)
				addrs[node], servers = server.Listener.Addr().String(), append(servers, server)
			}
			for _, server := range servers {
				server.Start()
			}
			r, err := connect(t.Context(), &admin.Client{Addr: addrs[1]})
			require.NoError(t, err)
			defer r.close()
			_, err = r.losses(t.Context(), Keep)
			require.ErrorIs(t, err, ErrMoving)
		})
	}
}
