//go:build ignore

package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/storage/store"
)

func TestKnownRecoveryTakesOneHarmedCopy(t *testing.T) {
	q := newQueues(t, binary)
	q.makeHoles(q.Node("n1"), 2)
	q.makeHoles(q.Node("n2"), 2)
	n3 := q.Node("n3")
	require.NoError(t, n3.Stop())
	if os.Getenv("CONTROL") == "" {
		s, _, err := store.Open(store.Config{Dir: filepath.Join(n3.Dir, "data", "store"), Simulation: &store.Simulation{Pack: 4096, FanIn: 8}})
		require.NoError(t, err)
		require.NoError(t, s.MakeHoles(2, func(key string) bool { return strings.HasPrefix(key, "spared/") }))
	}
	for _, node := range q.Nodes() {
		require.NoError(t, node.Restart())
	}
	hopeless := false
	q.await("a verdict on the shard", func() bool {
		status := q.verb(n3, "status")
		hopeless = strings.Contains(status, "have no sound copy left")
		return hopeless || strings.Contains(status, "healthy")
	})
	if hopeless {
		listing := begin(t, nil, "shard", "recover", q.addr()).succeeds()
		require.NotContains(t, listing, "lost: key", "the recovery gives up an event that another copy has")
		begin(t, nil, "shard", "recover", "--accept-loss", q.addr()).succeeds()
	}
	q.requireEveryReplicaWhole()
}
