package catalog

// Which map to follow. Between two lineages, the runs that a recovery lists decide, or else an operator (dispute.go).
// Within one, a charter's etcd puts its maps in order, but a revision says nothing across charters: any node can make
// a new one, also on an old map or on a copy of the cluster. So a node moves to another charter only when an operator
// says so, by a command (gather.go) or by new addresses in its flags, and only if that map has all the edits of its own.
//
// All here is a function of what the node has seen. rival.go and poll.go do the looking.

import (
	"errors"
	"fmt"
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// sight is what a node has seen of its own map and of another.
type sight struct {
	// name and addr are the node's own, and hints the addresses in its flags.
	name, addr   string
	hints        []string
	ours, theirs *State
	// ran reports whether a run was one of this node's disk, and rehearsals is as in dispute.
	ran        func(cluster.RunID) bool
	rehearsals []uint64
	// The rest is needed only within one lineage.
	// teller is the address of the node that has told this one to follow the other map, if any has.
	teller string
	// These say whether each map's catalog could take an edit.
	oursWorks, theirsWorks bool
	// answers has an entry for each address that was asked.
	answers map[string]answer
}

// answer is who runs at an address, and on which charter. It is empty if nobody there takes part in this cluster.
type answer struct {
	name, charter string
	// refuted means that it runs on a disk which fails our mark.
	refuted bool
}

// judge returns nil if the node is to give up its map for that of another lineage or charter, and errDisputed if it is to stop serving.
// The first row that fits decides.
func (s sight) judge() error {
	ours, theirs := s.ours, s.theirs
	was, _ := ours.NodeNamed(s.name)
	is, listed := theirs.NodeNamed(s.name)
	switch meeting := ours.Meet(&theirs.Map, was.ID, s.ran); {
	case meeting == cluster.Ancestor:
		return errors.New("it is from before a recovery or a restore")
	case slices.Contains(s.rehearsals, ours.partsAt(theirs)):
		return errors.New("an operator has called it a rehearsal's")
	case meeting == cluster.Heir && !theirs.undoes(ours):
		return nil
	case meeting != cluster.SameLineage:
		return errDisputed

	case theirs.undoes(ours):
		return errors.New("it is from before a rebuild, a retirement or an upgrade")
	case theirs.retires(ours) && s.oursRunsOnTheirs():
		// A retirement is a command to all nodes, and those that miss it would serve beside a restored cluster.
		return nil
	case !theirs.includes(ours):
		return errors.New("it lacks edits that ours has")
	case !listed || is.ID != was.ID || was.ClientAddr == s.addr && is.ClientAddr != s.addr:
		return errors.New("it does not have this node at its address")
	case !s.theirsWorks:
		return errors.New("its catalog is down")
	case s.flagsLeadToTheirs() && (s.teller != "" || !s.oursWorks):
		return nil
	case s.teller == "":
		return errors.New("no operator has told it to follow that catalog")
	case !s.isKnown(s.teller) && !s.oursRunsOnTheirs():
		// So it is if the command was given to a copy that has moved off.
		return fmt.Errorf("this node knows none that runs on it. If that catalog is the right one, start this node with --join %s", s.teller)
	}
	return nil
}

// isKnown reports whether both maps have the same node at an address.
func (s sight) isKnown(addr string) bool {
	return slices.ContainsFunc(s.ours.Nodes, func(n cluster.Node) bool {
		same, _ := s.theirs.Node(n.ID)
		return n.ClientAddr == addr && same.ClientAddr == addr
	})
}

// flagsLeadToTheirs reports whether the flags name a node that runs on the other map, and an operator has moved that node or this one.
func (s sight) flagsLeadToTheirs() bool {
	me, _ := s.ours.NodeNamed(s.name)
	return slices.ContainsFunc(s.hints, func(hint string) bool {
		return s.isOn(hint, s.theirs) && (me.ClientAddr != s.addr || s.isNew(hint))
	})
}

// isNew reports whether the other map has a node at an address, and ours does not have it there.
func (s sight) isNew(addr string) bool {
	return !s.isKnown(addr) && slices.ContainsFunc(s.theirs.Nodes, func(n cluster.Node) bool { return n.ClientAddr == addr })
}

// checkEnrolment returns nil if a displaced node may have its catalog record its address. The disk may be from a copy
// of the cluster that still runs. The flags came with the machine, and say which of the two its clients mean.
func (s sight) checkEnrolment() error {
	// Only a catalog that was rebuilt or moved can be that of a copy at other addresses.
	led := s.ours.Charter.Revision == 1 || s.hintOn(s.ours)
	for _, hint := range s.hints {
		if a := s.answers[hint]; a.charter != "" && a.charter != s.ours.Charter.ID {
			return fmt.Errorf("%s, which its flags name, runs on the map of another catalog", a.name)
		}
		led = led || slices.ContainsFunc(s.others(s.ours), func(n cluster.Node) bool { return n.ClientAddr == hint })
	}
	if !led {
		return errors.New("its flags name no other node of that map. If the map is the right one, start it with --join naming one")
	}
	return nil
}

// checkCaller returns nil if a node that has no map may take that of a caller, which its flags need not name. A copy calls the nodes that it has left behind.
func checkCaller(caller offer, hints []string) error {
	if caller.Charter.Revision == 1 || slices.Contains(hints, caller.addr) {
		return nil
	}
	return fmt.Errorf("%s has called with a map that may be that of a copy. If it is the right one, start this node with --join %[1]s", caller.addr)
}

// checkRebuild returns nil unless the node is displaced, and another is not. That one would follow no catalog at an address that it does not know.
func (s sight) checkRebuild() error {
	me, _ := s.ours.NodeNamed(s.name)
	for _, n := range s.others(s.ours) {
		if me.ClientAddr != s.addr && s.runsOn(n, s.ours) {
			return fmt.Errorf("%w, and the others might not follow it: run that on %s, at %s", ErrNewAddress, n.Name, n.ClientAddr)
		}
	}
	return nil
}

// others returns the nodes of a map besides this one.
func (s sight) others(m *State) []cluster.Node {
	return slices.DeleteFunc(slices.Clone(m.Nodes), func(n cluster.Node) bool { return n.Name == s.name })
}

func (s sight) runsOn(node cluster.Node, m *State) bool {
	a := s.answers[node.ClientAddr]
	return a.name == node.Name && a.charter == m.Charter.ID && !a.refuted
}

// oursRunsOnTheirs reports whether a node of our own map, at the address that we know, runs on the other.
func (s sight) oursRunsOnTheirs() bool {
	return slices.ContainsFunc(s.others(s.ours), func(n cluster.Node) bool { return s.runsOn(n, s.theirs) })
}

func (s sight) hintOn(m *State) bool {
	return slices.ContainsFunc(s.hints, func(hint string) bool { return s.isOn(hint, m) })
}

func (s sight) isOn(addr string, m *State) bool {
	return s.answers[addr].charter == m.Charter.ID && !s.answers[addr].refuted
}
