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

// A disk that a recovery gives up may still run out of reach, also if it has stopped on its node's machine: it may have been moved.
// So the operator has to say that the old machines are off. The one exception is a cluster that is all on one machine, which has seen
// its disks stop. See journal/bugs/guard-forgets-a-moved-disk.md.

// CheckOldMachines fails if the machines that a recovery of these losses gives up may go on serving.
func CheckOldMachines(losses []Loss) error {
	if len(losses) == 0 {
		return nil
	}
	return losses[0].machines.check()
}

// A machineCount says which nodes may also be running somewhere else.
type machineCount struct {
	// givenUp names the nodes that had a disk which they don't run on, and replaced those whose last run of it is not known to have ended.
	givenUp, replaced []string
	// shared is set if all the nodes are on one machine.
	shared bool
	// nodes counts those that are known to have had a disk. A joiner that never held a replica is not one of them.
	nodes int
}

func (c machineCount) check() error {
	// Fewer than half of the nodes stop serving by themselves.
	if len(c.givenUp) == 0 || c.shared && 2*len(c.replaced) < c.nodes {
		return nil
	}
	return fmt.Errorf("nothing shows that the lost disks of %s have stopped for good. "+
		"If the old machines still run, they go on serving, and the writes that they acknowledge are lost. "+
		"Switch them off, and then give --old-machines-off. Give it for a rehearsal on a copy too",
		strings.Join(c.givenUp, ", "))
}

// shareAMachine reports whether all the nodes have seen the end of some one run, which only that run's machine can have.
func shareAMachine(held map[cluster.NodeID]*feed.Held) bool {
	seenBy := map[uint64]int{}
	for _, h := range held {
		for _, run := range slices.Compact(slices.Sorted(slices.Values(h.EndedRuns))) {
			if seenBy[run]++; run != 0 && seenBy[run] == len(held) {
				return true
			}
		}
	}
	return false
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

	count := machineCount{nodes: len(former), shared: shareAMachine(held)}
	for _, node := range slices.Sorted(maps.Keys(former)) {
		h := held[node]
		if h == nil {
			name := fmt.Sprint("the removed node ", node)
			count.givenUp, count.replaced = append(count.givenUp, name), append(count.replaced, name)
			continue
		}
		left := slices.DeleteFunc(former[node], func(disk cluster.DiskID) bool { return runsOn(h, disk) })
		if len(left) > 0 {
			count.givenUp = append(count.givenUp, names[node])
		}
		if slices.ContainsFunc(left, func(disk cluster.DiskID) bool { return !sawEnd(h, disk, held) }) {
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

func runsOn(h *feed.Held, disk cluster.DiskID) bool {
	return h.Disk == disk || slices.ContainsFunc(h.Replicas, func(r shard.Remains) bool {
		self, _ := r.Group.Member(r.Replica)
		return self.Disk == disk
	})
}

// sawEnd reports whether a node's machine has seen the end of the latest run that any node has met of a disk.
func sawEnd(h *feed.Held, disk cluster.DiskID, all map[cluster.NodeID]*feed.Held) bool {
	var latest uint64
	for _, witness := range all {
		latest = max(latest, witness.PeerRuns[disk].Count)
	}
	for _, witness := range all {
		if run := witness.PeerRuns[disk]; run.Count == latest && !slices.Contains(h.EndedRuns, run.Nonce) {
			return false
		}
	}
	return latest != 0
}
