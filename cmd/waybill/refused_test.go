package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/admin"
)

func TestTheRefusedListPassesOverAShardThatDiesAfterItsLook(t *testing.T) {
	t.Parallel()
	var looked atomic.Bool
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != admin.Prefix+"shards" {
			http.Error(w, "the shard has no owner at present", http.StatusServiceUnavailable)
			return
		}
		var shard admin.Shard
		if !looked.Swap(true) {
			shard.Owner = "n3"
		}
		_ = json.NewEncoder(w).Encode([]admin.Shard{shard})
	}))
	defer node.Close()
	_, incomplete, err := listRefused(t.Context(), &admin.Client{Addr: node.URL})
	require.NoError(t, err)
	require.ErrorContains(t, incomplete, "leaves out shards [0],")
}

// inMemory answers requests without a socket, so that a test can run in virtual time.
type inMemory http.HandlerFunc

func (serve inMemory) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	serve(answer, r)
	return answer.Result(), r.Context().Err()
}

// The node lists its shards and answers for the one that has an owner. Every other request waits for good.
func TestTheRefusedListGivesADeadShardSecondsOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := inMemory(func(w http.ResponseWriter, r *http.Request) {
			switch strings.TrimPrefix(r.URL.Path, admin.Prefix) {
			case "shards":
				_ = json.NewEncoder(w).Encode([]admin.Shard{{Owner: "n1"}, {}})
			case "refused/0":
				_, _ = w.Write([]byte("{}"))
			default:
				<-r.Context().Done()
			}
		})
		// The search for lost replicas uses a clone of this transport. The clone lacks the protocol, and waits before it can dial.
		transport := &http.Transport{Proxy: func(r *http.Request) (*url.URL, error) {
			<-r.Context().Done()
			return nil, r.Context().Err()
		}}
		transport.RegisterProtocol("http", node)
		began := time.Now()
		_, incomplete, err := listRefused(t.Context(), &admin.Client{Addr: "127.0.0.1:1", HTTP: &http.Client{Transport: transport}})
		require.NoError(t, err)
		require.ErrorContains(t, incomplete, "leaves out shards [1],")
		require.ErrorContains(t, incomplete, "may also lack follow-ups")
		require.GreaterOrEqual(t, time.Since(began), timeout.Longest, "it must leave time for a failover")
		require.Less(t, time.Since(began), 15*time.Second)
	})
}
