package backup

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/shard"
)

func TestRecoveryRefusesIfOtherMachinesHaveHalfOfTheNodes(t *testing.T) {
	// There is a letter for each node: it has (k)ept its disk, has a new disk on the (s)ame machine, is on an(o)ther
	// machine, was (r)emoved, or has just (j)oined. The only shard was on the first three nodes.
	for nodes, want := range map[string]string{
		"kss":    "",
		"kso":    "",
		"koo":    "n2, n3 are on other machines",
		"kook":   "n2, n3 are on other machines",
		"kookk":  "",
		"kookko": "n2, n3, n6 are on other machines",
		"koojj":  "n2, n3 are on other machines",
		"kssjjj": "",
		"krrjj":  "the removed node 2, the removed node 3 are",
	} {
		layout := &cluster.Map{Founding: [][]cluster.NodeID{{1, 2, 3}}}
		names, held := map[cluster.NodeID]string{}, map[cluster.NodeID]*feed.Held{}
		for i, state := range nodes {
			node, old, fresh := cluster.NodeID(i+1), cluster.DiskID(10+i), cluster.DiskID(20+i)
			layout.Nodes = append(layout.Nodes, cluster.Node{ID: node, FoundingDisk: old})
			if state != 'r' {
				names[node], held[node] = fmt.Sprint("n", node), map[rune]*feed.Held{
					'k': {FoundingDisk: old, MachineDisks: []cluster.DiskID{old}},
					's': {FoundingDisk: old, MachineDisks: []cluster.DiskID{old, fresh}},
					'o': {FoundingDisk: old, MachineDisks: []cluster.DiskID{fresh}},
					'j': {MachineDisks: []cluster.DiskID{fresh}},
				}[state]
			}
		}
		group := membership.Found(layout, 0)
		remains := [][]shard.Remains{{{Replica: group.Members[0].ID, Group: group}}}

		err := countMachines(names, held, remains, []Loss{{node: 1}}).check()
		if want == "" {
			require.NoError(t, err, nodes)
		} else {
			require.ErrorContains(t, err, want, nodes)
		}
	}
}
