package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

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
	_, lost, err := listRefused(t.Context(), &admin.Client{Addr: node.URL})
	require.NoError(t, err)
	require.Equal(t, []int{0}, lost)
}
