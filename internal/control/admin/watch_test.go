package admin_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// answers are a made-up node's, by method and path. It can't reach the catalog for any other.
type answers map[string]func(*http.Request) (any, error)

func always(answer any) func(*http.Request) (any, error) {
	return func(*http.Request) (any, error) { return answer, nil }
}

var errNoCatalog = &admin.Error{Status: http.StatusServiceUnavailable, Message: "the catalog is down"}

func clientOf(t *testing.T, nodes ...answers) (context.Context, *admin.Client) {
	var addrs []string
	for _, node := range nodes {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if serve := node[r.Method+" "+strings.TrimPrefix(r.URL.Path, admin.Prefix)]; serve != nil {
				answer, err := serve(r)
				admin.Respond(w, answer, err)
			} else {
				admin.Respond(w, nil, errNoCatalog)
			}
		}))
		t.Cleanup(server.Close)
		addrs = append(addrs, server.URL)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx, &admin.Client{Addr: strings.Join(addrs, ",")}
}

func TestRemoveGoesRoundANodeThatIsCutOff(t *testing.T) {
	for name, cutOff := range map[string]answers{
		"before the drain": {"GET nodes": func(r *http.Request) (any, error) {
			if r.FormValue("revision") == "7" {
				return nil, errNoCatalog
			}
			return []admin.Node{{Name: "n4"}}, nil
		}},
		"during the drain": {"GET nodes": always([]admin.Node{{Name: "n4", Draining: true, Shards: 8}})},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var looks, removals atomic.Int32
			ctx, client := clientOf(t, cutOff, answers{
				"POST nodes/drain": always(admin.Edited{Revision: 7}),
				"GET nodes": func(*http.Request) (any, error) {
					return []admin.Node{{Name: "n4", Draining: true, Empty: looks.Add(1) >= 3}}, nil
				},
				"DELETE nodes/n4": func(*http.Request) (any, error) { return admin.Edited{Revision: uint64(removals.Add(1))}, nil },
			})
			require.NoError(t, client.Remove(ctx, "n4"))
			require.EqualValues(t, 3, looks.Load(), "it was not empty yet")
			require.EqualValues(t, 1, removals.Load())
		})
	}
}

func TestRemoveEndsIfAnotherWasFirst(t *testing.T) {
	var drains atomic.Int32
	gone := &admin.Error{Status: http.StatusNotFound}
	ctx, client := clientOf(t, answers{
		"POST nodes/drain": func(*http.Request) (any, error) {
			if drains.Add(1) > 1 {
				return nil, gone
			}
			return admin.Edited{Revision: 7}, nil
		},
		"GET nodes":       always([]admin.Node{{Name: "n1"}}),
		"DELETE nodes/n4": func(*http.Request) (any, error) { return nil, gone },
	})
	require.NoError(t, client.Remove(ctx, "n4"))
}

func TestRemoveGoesOnPastANodeThatIsWhollyRemoved(t *testing.T) {
	var drains, removals atomic.Int32
	gone := &admin.Error{Status: http.StatusNotFound, Message: "no node named n4"}
	ctx, client := clientOf(t, answers{
		"GET nodes":       always([]admin.Node{{Name: "n5", Draining: true, Empty: true}}),
		"DELETE nodes/n4": func(*http.Request) (any, error) { return nil, gone },
		"DELETE nodes/n5": func(*http.Request) (any, error) { return admin.Edited{Revision: uint64(removals.Add(1))}, nil },
		"POST nodes/drain": func(*http.Request) (any, error) {
			if drains.Add(1) == 1 {
				return nil, gone
			}
			return admin.Edited{}, nil
		},
	})
	require.ErrorContains(t, client.Remove(ctx, "n4", "n5"), "no node named n4", "it may be misspelt")
	require.EqualValues(t, 1, removals.Load())
}

func TestAnInterruptedEditBlamesNoNode(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	_, client := clientOf(t, answers{"POST nodes/drain": func(*http.Request) (any, error) {
		interrupt()
		<-t.Context().Done()
		return nil, errNoCatalog
	}})
	require.ErrorContains(t, client.Drain(ctx, "n4"), "the cluster carries on")
}

func TestRemoveTakesTheNodeThatItAsksLast(t *testing.T) {
	removed := make(chan string, 3)
	node := answers{
		"POST nodes/drain": always(admin.Edited{Revision: 7}),
		"GET nodes": always([]admin.Node{
			{Name: "n1", Draining: true, Empty: true}, {Name: "n2", Draining: true, Empty: true, Asked: true}, {Name: "n3", Draining: true, Empty: true},
		}),
	}
	for _, name := range []string{"n1", "n2", "n3"} {
		node["DELETE nodes/"+name] = func(*http.Request) (any, error) { removed <- name; return admin.Edited{}, nil }
	}
	ctx, client := clientOf(t, node)
	require.NoError(t, client.Remove(ctx, "n2", "n1", "n3"))
	require.Equal(t, []string{"n1", "n3", "n2"}, []string{<-removed, <-removed, <-removed})
}

func TestMoveGoesRoundANodeWithAnOldMap(t *testing.T) {
	to := []string{"n2", "n3", "n4"}
	ctx, client := clientOf(t, answers{"GET shards/0": always(admin.Shard{Revision: 6})}, answers{
		"POST shards/0/move": always(admin.Edited{Revision: 7}),
		"GET shards/0":       always(admin.Shard{Revision: 7, Placement: to, Owner: "n2", Placed: true}),
	})
	require.NoError(t, client.Move(ctx, 0, to))
}

func TestNodeThatMayLagSaysSo(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	c, err := devcluster.Start(t.Context(), devcluster.Config{Dir: t.TempDir(), Binary: binary, Nodes: 1, Shards: 1})
	require.NoError(t, err)
	defer c.Close()
	client := &admin.Client{Addr: c.Node("n1").URL()}
	require.Eventually(t, func() bool { return client.SuspendCatalog(t.Context(), time.Hour) == nil }, patience, 100*time.Millisecond)
	nodes, err := client.Nodes(t.Context())
	require.NoError(t, err)
	require.True(t, nodes[0].Asked)
	for path, method := range map[string]string{"nodes?revision=1000": "GET", "nodes/n4": "DELETE"} {
		require.Eventually(t, func() bool {
			_, err := client.Open(t.Context(), client.Addr, method, path, nil)
			refusal, refused := err.(*admin.Error)
			return refused && refusal.Status == http.StatusServiceUnavailable
		}, patience, 100*time.Millisecond, path)
	}
}
