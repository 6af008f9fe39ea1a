package node

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/catalog/sealed"
)

func TestNoPeerIsHeardWhileARivalHasTheSameGeneration(t *testing.T) {
	recovered := func(charter string, generation uint64) *catalog.State {
		s := &catalog.State{Charter: catalog.Charter{ID: charter}}
		s.ID, s.Shards, s.Nodes = "cluster", 1, []cluster.Node{{ID: 1, Name: "n1"}}
		s.Placements, s.Founding = make([]cluster.Placement, 1), make([][]cluster.NodeID, 1)
		s.NewGeneration([]uint32{0}, generation-1)
		return s
	}
	for generation, heard := range map[uint64]int{6: 1, 7: 0, 8: 1} {
		dir := t.TempDir()
		require.NoError(t, sealed.WriteJSON(filepath.Join(dir, "map"), recovered("ours", 7)))
		require.NoError(t, sealed.WriteJSON(filepath.Join(dir, "dispute"), map[string]any{"rival": recovered("theirs", generation)}))
		c, err := catalog.New(catalog.Config{Dir: dir, Name: "n1", Listen: "127.0.0.1:7400", Join: "127.0.0.1:7410"})
		require.NoError(t, err)
		n := &Node{catalog: c}
		n.inbox.init()
		peerHandler{n}.Received(2, []byte{1})
		require.Len(t, n.inbox.mu.next.Packets, heard, "a rival in generation %d", generation)
		require.NoError(t, c.Close())
	}
}
