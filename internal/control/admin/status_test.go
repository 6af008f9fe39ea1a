package admin_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

func TestReportsFollowAClusterDownhill(t *testing.T) {
	t.Parallel()
	// Nothing writes here, as no write could finish in the end.
	ctx, cancel := context.WithTimeout(context.Background(), 2*patience)
	defer cancel()
	c, err := devcluster.Start(ctx, devcluster.Config{Dir: t.TempDir(), Binary: binary, Shards: 8})
	require.NoError(t, err)
	r := &rig{Cluster: c, t: t, ctx: ctx}
	defer r.close()
	r.awaitStatus("n1", 0, "(?s)up on n1,n2,n3,.*healthy")

	r.Node("n3").Kill()
	r.awaitStatus("n1", 2, "(?s)up on n1,n2,.*DEGRADED: 8 of 8 shards are short of a replica; 1 of 3 nodes are down; .*down on n3")

	// All three nodes answer, but two have lost their disks.
	r.Node("n2").Kill()
	for _, name := range []string{"n2", "n3"} {
		require.NoError(t, r.Node(name).Wipe())
		require.NoError(t, r.Node(name).Restart())
	}
	r.awaitStatus("n1", 3, "(?s)3 up, 0 ready.*8: 0 owned.*UNAVAILABLE: 8 of 8 shards can't be read or written")
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		out, _ := r.waybill("n1", "node list")
		require.Contains(t, out, "n1: a shard on this node has no owner")
	}, patience, 100*time.Millisecond)
	ready, err := web.Get(r.Node("n1").URL() + "/readyz")
	require.NoError(t, err)
	defer ready.Body.Close()
	require.Equal(t, http.StatusServiceUnavailable, ready.StatusCode)
}
