package cluster

import (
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

// NextKeepers returns the keepers for the map's next revision, given the reports of the nodes that have answered.
// It returns false if they should stay as they are.
//
// A change begins only while every node that is not gone answers, and ends once all of those have saved its
// beginning. So a disk that is put back to an older map learns of the change from any voter that it asks. If a node
// falls silent in between, the old list returns, which is always safe.
func (m *Map) NextKeepers(reports map[NodeID]Report) (next Keepers, changed bool) {
	k := m.Keepers
	next = Keepers{Revision: m.Revision + 1, List: k.List}
	silent := func(n Node) bool { return reports[n.ID].Disk == 0 }
	if !m.Formats.Uses(Format9) || slices.ContainsFunc(m.Present(0), silent) {
		return next, k.Changing
	}
	runs := func(keeper Keeper) bool { return reports[keeper.Node].Disk == keeper.Disk }
	lags := func(n Node) bool { return reports[n.ID].Revision < k.Revision }
	saved := func(keeper Keeper) bool { return runs(keeper) && reports[keeper.Node].Revision >= k.Revision }

	switch wanted := chooseKeepers(m.staying(), func(n Node) DiskID { return reports[n.ID].Disk }); {
	case slices.Equal(wanted, k.List) || !k.List.Half(runs):
		return next, k.Changing
	case !k.Changing || !slices.Equal(wanted, k.Next):
		next.Changing, next.Next = true, wanted
		return next, true
	default:
		next.List = wanted
		return next, !slices.ContainsFunc(m.Present(0), lags) && k.List.Half(saved)
	}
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
