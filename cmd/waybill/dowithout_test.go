package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/admin"
)

func TestDoWithoutCountsShardsOnlyIfSomeWait(t *testing.T) {
	t.Parallel()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode([]admin.Waiting{{Node: "n1", For: "n4"}, {Node: "n2", For: "n4", Shards: 1}, {Node: "n3", For: "n4", Shards: 8}})
	}))
	defer node.Close()
	var printed strings.Builder
	cmd := newDoWithoutCommand()
	cmd.SetOut(&printed)
	cmd.SetArgs([]string{"n4", "--addr", node.URL})
	require.NoError(t, cmd.ExecuteContext(t.Context()))
	require.Contains(t, printed.String(), "n1 waits for n4\nn2 waits for n4, in 1 shard\nn3 waits for n4, in 8 shards\n")
}
