package statement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/engine/membership"
)

// The rules are tested in the simulator. This is about mail that no node would send.
func FuzzReceive(f *testing.F) {
	stated := positions{3: {Replica: 1<<16 | 2, Term: 4}}
	for kind := offer; kind <= tell+1; kind++ {
		whole := (&message{kind: kind, peer: 3, id: 2, ticket: 1, own: stated, peers: stated, runs: []Run{{2, 5}}}).append(nil)
		f.Add(whole)
		f.Add(whole[:len(whole)-1])
	}
	keepers := cluster.Keepers{Revision: 1}
	for id := range cluster.NodeID(cluster.FewestKeepers) {
		keepers.List = append(keepers.List, cluster.Keeper{Node: id + 1, Disk: cluster.DiskID(id + 1)})
	}
	f.Fuzz(func(t *testing.T, mail []byte) {
		table := New(keepers.List[0], 1, keepers, func(cluster.NodeID) uint64 { return 0 })
		table.Tend(3, 3, false, time.Second, nil)
		_ = table.Receive(keepers.List[1], true, append(codec.AppendFixed(nil, table.digest), mail...)) // It must only not panic.
		require.False(t, table.Listens(3, 3))
		_, found := table.Find(3, 1<<16|1, membership.Member{ID: 1<<16 | 3, Disk: 3}, nil)
		require.False(t, found, "one keeper is never enough")
	})
}
