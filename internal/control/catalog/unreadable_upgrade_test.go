package catalog

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog/sealed"
	"github.com/parcelwise/waybill/internal/transport/peer"
)

// A node that has given up its map does not await the upgrade, so it must keep it until that is over.
func TestOnlyANodeThatIsPastTheUpgradeHasTheMapElsewhere(t *testing.T) {
	var s State
	s.ID, s.Nodes = "ours", []cluster.Node{{ID: 1}}
	withMap := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(sealed.Encode(s)) })
	elsewhere := func(peers http.Handler) bool {
		other := httptest.NewServer(peers)
		defer other.Close()
		return MapIsElsewhere(Config{Cluster: s.ID, Join: fmt.Sprint("127.0.0.1:", other.Listener.Addr().(*net.TCPAddr).Port-int(peerPort))})
	}
	require.True(t, elsewhere(peer.Guard(withMap)))
	require.False(t, elsewhere(withMap), "an older program")
	require.False(t, elsewhere(peer.Guard(new(Catalog).WhileAwaitingUpgrade())), "a node that waits")
}
