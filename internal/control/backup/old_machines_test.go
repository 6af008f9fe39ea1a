package backup

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

func TestRecoveryAsksUnlessOneMachineHasSeenTheLostDisksStop(t *testing.T) {
	// There is a letter for each node: it has (k)ept its disk, has a new disk on the (s)ame machine, is on an(o)ther
	// machine, was (r)emoved, or has just (j)oined. The only shard was on the first three nodes.
	// The first node has met the second run of each old disk, unless it has (f)orgotten them. A new disk may also be on a machine that
	// has seen only an (e)arlier run of the old one, a (l)ater one too, or the runs of a (c)opy that has been started more often.
	// What is wanted is for nodes that now share a machine.
	nonce := func(disk cluster.DiskID, count uint64) uint64 { return 100*uint64(disk) + count }
	for nodes, want := range map[string]string{
		"kkk":    "",
		"kss":    "",
		"kso":    "",
		"koo":    "of n2, n3 have",
		"keo":    "of n2, n3 have",
		"kll":    "",
		"kco":    "of n2, n3 have",
		"fss":    "of n2, n3 have",
		"kook":   "of n2, n3 have",
		"kookk":  "",
		"kookko": "of n2, n3, n6 have",
		"koojj":  "of n2, n3 have",
		"kssjjj": "",
		"krrjj":  "the removed node 2, the removed node 3 have",
	} {
		layout := &cluster.Map{Founding: [][]cluster.NodeID{{1, 2, 3}}}
		names, held := map[cluster.NodeID]string{}, map[cluster.NodeID]*feed.Held{}
		for i, state := range nodes {
			node, old, fresh := cluster.NodeID(i+1), cluster.DiskID(10+i), cluster.DiskID(20+i)
			layout.Nodes = append(layout.Nodes, cluster.Node{ID: node, FoundingDisk: old})
			if state != 'r' {
				names[node], held[node] = fmt.Sprint("n", node), map[rune]*feed.Held{
					'k': {FoundingDisk: old, Disk: old},
					'f': {FoundingDisk: old, Disk: old},
					's': {FoundingDisk: old, Disk: fresh, EndedRuns: []uint64{nonce(old, 2)}},
					'o': {FoundingDisk: old, Disk: fresh},
					'e': {FoundingDisk: old, Disk: fresh, EndedRuns: []uint64{nonce(old, 1)}},
					'l': {FoundingDisk: old, Disk: fresh, EndedRuns: []uint64{nonce(old, 2), nonce(old, 3)}},
					'c': {FoundingDisk: old, Disk: fresh, EndedRuns: []uint64{^nonce(old, 2), ^nonce(old, 3)}},
					'j': {Disk: fresh},
				}[state]
			}
		}
		if nodes[0] != 'f' {
			held[1].PeerRuns = map[cluster.DiskID]identity.Boot{11: {Count: 2, Nonce: nonce(11, 2)}, 12: {Count: 2, Nonce: nonce(12, 2)}}
		}
		group := membership.Found(layout, 0)
		remains := [][]shard.Remains{{{Replica: group.Members[0].ID, Group: group}}}

		// So far each node has a machine of its own.
		err := countMachines(names, held, remains, []Loss{{node: 1}}).check()
		if nodes != "kkk" {
			require.ErrorContains(t, err, "--old-machines-off", nodes)
		}

		for _, h := range held {
			h.EndedRuns = append(h.EndedRuns, 7)
		}
		err = countMachines(names, held, remains, []Loss{{node: 1}}).check()
		if want == "" {
			require.NoError(t, err, nodes)
		} else {
			require.ErrorContains(t, err, want, nodes)
		}
	}
}
