package cluster

import (
	"cmp"
	"maps"
	"slices"
)

const (
	// FewestKeepers is the smallest number with which a statement can be of use. Over half of the keepers
	// must hold it, and the two nodes that it is about do not count. A smaller cluster has no keepers.
	FewestKeepers = 5
	// MostKeepers bounds the nodes that each node must talk to.
	MostKeepers = 127
)

// Keeper is one disk of one node. The same node on another disk is no keeper, as the old one may still be running.
type Keeper struct {
	Node NodeID `json:"node"`
	Disk DiskID `json:"disk"`
}

// KeeperList is sorted by node.
type KeeperList []Keeper

// Keepers are the nodes that hold each other's statements in memory, so that a machine can reboot
// while one of its peers is down. Package statement has the rules. The zero value has no keepers, as in format 8.
type Keepers struct {
	// Revision is that of the first map that had this value.
	Revision uint64     `json:"revision"`
	List     KeeperList `json:"list,omitempty"`
	// Changing is set between the two edits that replace List with Next. No statement is made or used meanwhile.
	Changing bool       `json:"changing,omitempty"`
	Next     KeeperList `json:"next,omitempty"`
}

// InForce reports whether statements may be made and used.
func (k *Keepers) InForce() bool { return len(k.List) > 0 && !k.Changing }

// Half reports whether at least half of the list pass a test. That holds for an empty list.
func (l KeeperList) Half(test func(Keeper) bool) bool {
	passed := 0
	for _, keeper := range l {
		if test(keeper) {
			passed++
		}
	}
	return 2*passed >= len(l)
}

// OutlastAReboot reports whether over half of the keepers would be up, if one more went down.
func OutlastAReboot(up, keepers int) bool { return 2*(up-1) > keepers }

// Most reports whether over half of the list pass a test. So many must hold a statement before it may be used.
func (l KeeperList) Most(test func(Keeper) bool) bool {
	return !l.Half(func(k Keeper) bool { return !test(k) })
}

// diskOf returns 0 for a node that is no keeper.
func (l KeeperList) diskOf(id NodeID) DiskID {
	if i := slices.IndexFunc(l, func(k Keeper) bool { return k.Node == id }); i >= 0 {
		return l[i].Disk
	}
	return 0
}

// chooseKeepers takes nodes from each zone in turn, so that the loss of a zone takes no more than its share.
func chooseKeepers(nodes []Node, diskOf func(Node) DiskID) (chosen KeeperList) {
	byZone := map[string]KeeperList{}
	for _, n := range nodes {
		byZone[n.Zone] = append(byZone[n.Zone], Keeper{n.ID, diskOf(n)})
	}
	zones := slices.Sorted(maps.Keys(byZone))
	for turn := range nodes {
		for _, zone := range zones {
			if turn < len(byZone[zone]) && len(chosen) < MostKeepers {
				chosen = append(chosen, byZone[zone][turn])
			}
		}
	}
	if len(chosen) < FewestKeepers {
		return nil
	}
	slices.SortFunc(chosen, func(a, b Keeper) int { return int(a.Node) - int(b.Node) })
	return chosen
}

// FoundKeepers gives a new cluster's first map its keepers. No disk can have an earlier map, so one step is enough.
func (m *Map) FoundKeepers() {
	list := chooseKeepers(m.Nodes, func(n Node) DiskID { return n.FoundingDisk })
	if m.Formats.Uses(Format9) && len(list) > 0 {
		m.Keepers = Keepers{Revision: m.Revision, List: list}
	}
}

// Voters returns the nodes that vote in a shard, or false if that is not known. A placement only says who should.
type Voters func(shard int) (nodes []NodeID, known bool)

// mayVote returns the nodes that vote in a shard or soon will. That is any node but a gone one, if the voters are not known.
func (m *Map) mayVote(shard int, voters Voters) []NodeID {
	nodes, known := voters(shard)
	nodes = slices.Concat(nodes, m.Placements[shard].Nodes)
	for _, n := range m.Nodes {
		if !known && !n.Gone {
			nodes = append(nodes, n.ID)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// wantedKeepers chooses among the nodes that stay. If those are too few for any list, a draining node counts for as long as it may vote.
// A silent keeper stays one, and no other silent node becomes one. Nor do joining nodes, if they are too many.
func (m *Map) wantedKeepers(reports map[NodeID]Report, voters Voters) KeeperList {
	established := slices.DeleteFunc(m.staying(), func(n Node) bool { return n.Joining })
	// Half of the keepers must be left if all joiners die, and one more node.
	tooManyJoin := 2*(len(established)-1) < len(m.staying())
	diskOf := func(n Node) DiskID {
		kept := m.Keepers.List.diskOf(n.ID)
		if n.Joining && tooManyJoin && kept == 0 {
			return 0
		}
		return cmp.Or(reports[n.ID].Disk, kept)
	}
	choose := func(nodes []Node) KeeperList {
		return chooseKeepers(slices.DeleteFunc(nodes, func(n Node) bool { return diskOf(n) == 0 }), diskOf)
	}
	if wanted := choose(m.staying()); wanted != nil {
		return wanted
	}
	votes := map[NodeID]bool{}
	for shard := range m.Placements {
		for _, id := range m.mayVote(shard, voters) {
			votes[id] = true
		}
	}
	return choose(slices.DeleteFunc(slices.Clone(m.Present(0)), func(n Node) bool { return n.Draining && !votes[n.ID] }))
}

// NextKeepers returns the keepers for the map's next revision, given the reports of the nodes that have answered.
// It returns false if they should stay as they are. It goes only by what is safe: package survey also holds
// a change back while the statements that it would erase are needed.
//
// The first edit of a change names both lists, and the second follows once enough nodes have saved the first. If those
// fall silent in between, the old list returns, which is always safe. While a node is silent, no change is made only
// to add a keeper: every change forgets all statements, and a silent node can't repeat its own.
func (m *Map) NextKeepers(reports map[NodeID]Report, voters Voters) (next Keepers, changed bool) {
	k := m.Keepers
	if !m.Formats.Uses(Format9) {
		return k, false
	}
	answers := func(id NodeID) bool { return reports[id].Disk != 0 }
	saved := func(id NodeID) bool { return answers(id) && reports[id].Revision >= k.Revision }
	runs := func(keeper Keeper) bool { return reports[keeper.Node].Disk == keeper.Disk }
	allAnswer := !slices.ContainsFunc(m.Present(0), func(n Node) bool { return !answers(n.ID) })

	wanted := m.wantedKeepers(reports, voters)
	dropsOne := slices.ContainsFunc(k.List, func(keeper Keeper) bool { return !slices.Contains(wanted, keeper) })

	next = Keepers{Revision: m.Revision + 1, List: k.List}
	switch {
	case slices.Equal(wanted, k.List), !allAnswer && !dropsOne, !wanted.Half(runs), !m.outlivesOldMaps(answers, runs, voters):
		return next, k.Changing
	case !k.Changing || !slices.Equal(wanted, k.Next):
		next.Changing, next.Next = true, wanted
		return next, true
	default:
		next.List = wanted
		lags := func(n Node) bool { return answers(n.ID) && !saved(n.ID) }
		return next, !slices.ContainsFunc(m.Present(0), lags) && m.outlivesOldMaps(saved, runs, voters)
	}
}

// outlivesOldMaps reports whether the old keepers may be given up, once the nodes that pass a test know of the change.
//
// Half of the old keepers must know, or the rest could still bear out a statement that was withdrawn only from the
// new ones. And a disk that is put back to an older map must not be able to open a link by the old keepers. It can't
// if every node knows, since any voter that it asks then tells it of the change. Otherwise each shard must have such
// a voter, and the keepers that do not know must be fewer than half even with that disk.
func (m *Map) outlivesOldMaps(knows func(NodeID) bool, runs func(Keeper) bool, voters Voters) bool {
	list := m.Keepers.List
	told := func(k Keeper) bool { return runs(k) && knows(k.Node) }
	if !slices.ContainsFunc(m.Present(0), func(n Node) bool { return !knows(n.ID) }) {
		return list.Half(told)
	}
	for shard := range m.Placements {
		if len(slices.DeleteFunc(m.mayVote(shard, voters), knows)) > 1 {
			return false
		}
	}
	untold := len(slices.DeleteFunc(slices.Clone(list), told))
	return 2*(untold+1) < len(list)
}

// KeepersAreLost reports whether over half of the keepers have been removed, or have reported another disk.
// No closed link can then open, and the keepers can't be changed, until an operator gives them up.
func (m *Map) KeepersAreLost(reports map[NodeID]Report) bool {
	return !m.Keepers.List.Half(func(k Keeper) bool {
		_, listed := m.Node(k.Node)
		report, answered := reports[k.Node]
		return listed && (!answered || report.Disk == k.Disk)
	})
}
