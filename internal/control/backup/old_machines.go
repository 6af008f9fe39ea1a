package backup

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/engine/shard"
)

// A node that answers a recovery from another machine may have left its old machine running, out of reach. Fewer than
// half of the nodes stop serving by themselves. Half of them do not, and no node can tell them from machines that are
// off. So the operator has to say that they are off. See journal/bugs/old-disks-serve-after-recovery.md.

// CheckOldMachines fails if the machines that a recovery of these losses gives up are enough to go on serving.
func CheckOldMachines(losses []Loss) error {
	if len(losses) == 0 {
		return nil
	}
	return losses[0].machines.check()
}

// A machineCount says which nodes may also be running somewhere else.
type machineCount struct {
	// replaced names the nodes that had a disk whose last run is not known to have ended.
	replaced []string
	// nodes counts those that are known to have had a disk. A joiner that never held a replica is not one of them.
	nodes int
}

func (c machineCount) check() error {
	if len(c.replaced) == 0 || 2*len(c.replaced) < c.nodes {
		return nil
	}
	return fmt.Errorf("%s are on other machines than their lost disks were, have rebooted, or can't show that those disks have stopped. "+
		"If the old machines still run, they go on serving, and the writes that they acknowledge are lost. "+
		"Switch them off, and then give --old-machines-off. Give it for a rehearsal on a copy too",
		strings.Join(c.replaced, ", "))
}

// countMachines takes each node's answer, and what is left of each shard.
func countMachines(names map[cluster.NodeID]string, held map[cluster.NodeID]*feed.Held, remains [][]shard.Remains,
	losses []Loss,
) machineCount {
	// A lost shard can't change its members, so it still lists the disks that the nodes had before the disaster.
	former := map[cluster.NodeID][]cluster.DiskID{}
	for _, loss := range losses {
		for _, replica := range remains[loss.Shard] {
			if replica.Replica.Node() == loss.node {
				addVoters(former, replica)
			}
		}
	}
	// Other shards may have taken in a node's new disk since, so a node of no lost shard also goes by its first disk.
	others := map[cluster.NodeID][]cluster.DiskID{}
	for _, replica := range slices.Concat(remains...) {
		addVoters(others, replica)
	}
	for node, h := range held {
		if h.FoundingDisk != 0 {
			others[node] = append(others[node], h.FoundingDisk)
		}
		if former[node] == nil && others[node] != nil {
			former[node] = others[node]
		}
	}

	count := machineCount{nodes: len(former)}
	for _, node := range slices.Sorted(maps.Keys(former)) {
		switch h := held[node]; {
		case h == nil:
			count.replaced = append(count.replaced, fmt.Sprint("the removed node ", node))
		case slices.ContainsFunc(former[node], func(disk cluster.DiskID) bool { return mayRunElsewhere(h, disk, held) }):
			count.replaced = append(count.replaced, names[node])
		}
	}
	return count
}

func addVoters(disks map[cluster.NodeID][]cluster.DiskID, replica shard.Remains) {
	for _, m := range replica.Group.Members {
		if node := m.ID.Node(); m.Votes() && !slices.Contains(disks[node], m.Disk) {
			disks[node] = append(disks[node], m.Disk)
		}
	}
}

// mayRunElsewhere reports whether a node's disk may still run. It does not if the node runs on that disk itself, or if the
// node's machine has seen the end of the latest run that any node has met of it. See journal/bugs/guard-forgets-a-moved-disk.md.
func mayRunElsewhere(h *feed.Held, disk cluster.DiskID, all map[cluster.NodeID]*feed.Held) bool {
	runsOnIt := func(r shard.Remains) bool {
		self, _ := r.Group.Member(r.Replica)
		return self.Disk == disk
	}
	if h.Disk == disk || slices.ContainsFunc(h.Replicas, runsOnIt) {
		return false
	}
	var latest uint64
	for _, witness := range all {
		latest = max(latest, witness.PeerRuns[disk].Count)
	}
	for _, witness := range all {
		if run := witness.PeerRuns[disk]; run.Count == latest && !slices.Contains(h.EndedRuns, run.Nonce) {
			return true
		}
	}
	return latest == 0
}
