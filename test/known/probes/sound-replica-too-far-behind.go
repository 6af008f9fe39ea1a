//go:build ignore

package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

func TestKnownSoundReplicaTooFarBehind(t *testing.T) {
	q := newQueues(t, binary)
	harmed, sound := []*devcluster.Node{q.Node("n1"), q.Node("n2")}, q.Node("n3")
	require.NoError(t, sound.Stop())
	later := queueKey(0, "later/")
	q.add(later)
	for _, node := range harmed {
		q.await("a checkpoint", func() bool {
			found, _ := inStore(t, node, q.events[later])
			return found && q.metric(node, "store_buffered_bytes") == 0
		})
	}
	for _, node := range harmed {
		q.makeHoles(node, 0)
		if os.Getenv("CONTROL") == "" {
			require.NoError(t, os.RemoveAll(filepath.Join(node.Dir, "data", "long-log")))
		}
	}
	for _, node := range q.Nodes() {
		require.NoError(t, node.Restart())
	}
	refused := false
	q.await("a verdict on the shard", func() bool {
		for _, node := range q.Nodes() {
			log, _ := os.ReadFile(node.Log)
			refused = refused || strings.Contains(string(log), "the long log lacks entry")
		}
		return refused || strings.Contains(q.verb(sound, "status"), "healthy")
	})
	require.False(t, refused, "the sound replica mends nobody")
	q.requireEveryReplicaWhole()
}
