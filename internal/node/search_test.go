package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/storage/rundir"
)

func TestNodeThatSearchesIsNeverReady(t *testing.T) {
	c, err := catalog.New(catalog.Config{Dir: t.TempDir(), Name: "n1", Listen: "127.0.0.1:7400", Join: "127.0.0.1:7410"})
	require.NoError(t, err)
	n := &Node{catalog: c}
	n.clocks.start(rundir.RawClock)
	n.roundMono.Store(int64(time.Hour))
	n.status.Store(&status{ready: errChecking})
	require.Equal(t, asStandIn(errChecking), n.Ready())
	require.Equal(t, cluster.TakesTraffic, cluster.ReadinessOf(n.Ready()))
}
