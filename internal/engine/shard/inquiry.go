package shard

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/statement"
)

// A replica in doubt needs the word of every other voter. All but one would not do: that one may be
// the leader, which still counts an acknowledgement that the disk has forgotten. No time-out ends the wait.

// inquiry weighs the words that a replica in doubt has had.
type inquiry struct {
	roster
	words map[cluster.NodeID]Word
	// group is the latest that anybody has applied. The replica's own may be as old as its disk.
	group   membership.Group
	groupAt raftlog.EntryID
	asking  bool
	// logged is the last group in the replica's own log. It is set only while group has a promise about a refill.
	logged *membership.Group
}

func (d *doubt) inquiry() inquiry {
	q, at := inquiry{roster: d.roster, words: d.words, group: d.state.Group, asking: d.asking}, d.state.Applied
	for _, w := range d.words {
		if w.Holds && at.Before(w.Applied) {
			q.group, at = w.Group, w.Applied
		}
	}
	if q.groupAt = at; q.group.Refill.Successor != 0 {
		q.logged = d.lastLogged()
	}
	return q
}

type verdict struct {
	// enough means that the words cover all that the replica may have done, and excused that a lost voter's is not among them.
	enough, excused bool
	// awaited are the nodes that it takes, or an operator's leave to do without.
	awaited []cluster.NodeID
	// early means that some words came before their nodes had weighed all voters.
	early bool
	// stated has the absent voters' nodes, if statements stand in for their words: see statement.go.
	stated map[cluster.NodeID]statement.Position
	// trusted means that no statements were needed for that: see trust.go.
	trusted bool
}

func (q inquiry) verdict() verdict {
	// If a majority knows of no change under way, one that has no vote now has not been given one since.
	// It must not wait for all, or a dead voter could never be replaced.
	self, _ := q.group.Member(q.state.Replica)
	settled := func(m membership.Member) bool { return q.spoke(m) && !q.words[m.ID.Node()].Changing }
	if !self.Votes() && q.group.HasMajority(settled) {
		return verdict{enough: true}
	}

	var absent, gone []cluster.NodeID
	for _, m := range q.group.Members {
		node := m.ID.Node()
		switch {
		case !m.Votes() || q.spoke(m) || !q.needsWordOf(node):
		case q.forgot(m):
			gone = append(gone, node)
		default:
			absent = append(absent, node)
		}
	}
	for _, m := range q.state.Group.Members {
		// The shard may have moved away from the only voter that has run in both histories.
		if node := m.ID.Node(); q.asking && q.estranged(m) && q.needsWordOf(node) && !slices.Contains(absent, node) {
			absent = append(absent, node)
		}
	}
	unheard := slices.Concat(absent, gone)
	if len(gone) > 0 {
		// Those that could have told of a move may not have.
		promise := q.standingRefill()
		for _, node := range q.mayKnowOfAMove() {
			if !promise.Avoids(node) && q.needsWordOf(node) && !q.knowsNoLater(node) && !slices.Contains(absent, node) {
				absent = append(absent, node)
			}
		}
	}

	// A voter whose disk is gone is the one bad disk, unless something tells against ours too, or another's log was cut.
	ours := func(m membership.Member) bool { return m.ID == q.state.Replica }
	sound := func(m membership.Member) bool {
		return q.spoke(m) && !q.words[m.ID.Node()].Cut || q.waived(m.ID.Node()) || ours(m) && !q.env.Identity.Suspect()
	}
	early, cut, stated := q.early(), q.cutWithUs(), q.onTrust(absent)
	trusted := stated != nil
	if !trusted && len(absent) > 0 {
		// A statement about a lost voter shows that it has made no move with us, so no other node needs to be asked.
		if stated = q.statements(unheard); stated != nil {
			gone = nil
		}
	}
	if stated != nil {
		absent = nil
	}
	switch {
	case len(absent) > 0:
		return verdict{awaited: absent}
	case len(early) > 0:
		return verdict{awaited: early, early: true}
	case len(cut) > 0:
		return verdict{awaited: cut}
	case len(gone) == 0 || q.group.HasMajority(sound):
		return verdict{enough: true, excused: len(gone) > 0, stated: stated, trusted: trusted}
	case q.group.HasMajority(func(m membership.Member) bool { return q.spoke(m) || ours(m) }):
		return verdict{awaited: gone}
	}
	return verdict{} // Only a forced recovery can help.
}

// early returns a node for each voter that spoke before it had weighed the marks of another, in the run that we know.
// Those may yet show that it is cut, or that the two have forked and we are to choose between them.
func (q inquiry) early() (nodes []cluster.NodeID) {
	heard := func(id membership.ReplicaID) bool {
		m, _ := q.group.Member(id)
		return q.asking && m.Votes() && q.spoke(m) && q.needsWordOf(id.Node())
	}
	for _, m := range q.group.Members {
		w := q.words[m.ID.Node()]
		for i, other := range w.Group.Members {
			switch node := other.ID.Node(); {
			case !heard(m.ID) || !heard(other.ID) || w.Agreed[i] == q.env.Peers.Agreed(node):
			case q.env.Peers.Live(node):
				nodes = append(nodes, m.ID.Node())
			default:
				nodes = append(nodes, node)
			}
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// unmet returns the disks of the voters that a voter would go on without, and that are not in contact.
func (q inquiry) unmet() (disks []cluster.DiskID) {
	self, _ := q.group.Member(q.state.Replica)
	for _, m := range q.group.Members {
		met := q.env.Peers.Disk(m.ID.Node()) == m.Disk
		if self.Votes() && m.Votes() && (!q.spoke(m) || q.waived(m.ID.Node())) && !met && !slices.Contains(q.env.Identity.Skipped, m.Disk) {
			disks = append(disks, m.Disk)
		}
	}
	return disks
}

// missesVoter reports whether the replica would go on with neither the word of some voter, nor a statement in its place.
// One that has no vote decides nothing before it has applied its promotion, and the ids of terms then show where it has been.
func (q inquiry) missesVoter(v verdict) bool {
	self, _ := q.group.Member(q.state.Replica)
	return self.Votes() && slices.ContainsFunc(q.group.Members, func(m membership.Member) bool {
		node := m.ID.Node()
		_, stated := v.stated[node]
		return m.Votes() && m.ID != q.state.Replica && (!q.spoke(m) || q.waived(node)) && (!stated || v.trusted)
	})
}

// mayKnowOfAMove returns the nodes of the placement. But that may be as old as our disk, and a voter
// that is gone may have been the only other one to know better. The shard may then be on any node, even one that so old a catalog lists as gone.
func (q inquiry) mayKnowOfAMove() []cluster.NodeID {
	nodes := slices.Clone(q.env.Map.Placements[q.state.Shard].Nodes)
	for _, node := range q.env.Map.Nodes {
		nodes = append(nodes, node.ID)
	}
	return nodes
}

// cutWithUs returns the other voters whose logs were cut, if ours was too and together we are a majority.
// A write may then have been in those ends alone, and no word makes up for that. A sole voter names itself.
func (q inquiry) cutWithUs() (nodes []cluster.NodeID) {
	cut := func(m membership.Member) bool {
		return m.Votes() && q.spoke(m) && q.words[m.ID.Node()].Cut && q.needsWordOf(m.ID.Node())
	}
	if !q.env.Identity.Cut || !q.group.HasMajority(func(m membership.Member) bool { return cut(m) || m.ID == q.state.Replica }) {
		return nil
	}
	for _, m := range q.group.Members {
		if cut(m) {
			nodes = append(nodes, m.ID.Node())
		}
	}
	if self := q.state.Replica.Node(); len(nodes) == 0 && !q.waived(self) {
		return []cluster.NodeID{self}
	}
	return nodes
}

// spoke goes by the replica, and not by its node: an empty disk knows nothing of what the lost one held.
func (q inquiry) spoke(m membership.Member) bool {
	w := q.words[m.ID.Node()]
	return w.Holds && w.Replica == m.ID
}

func (q inquiry) waived(node cluster.NodeID) bool { return slices.Contains(q.env.Waived, node) }

func (q inquiry) needsWordOf(node cluster.NodeID) bool {
	return node != q.state.Replica.Node() && !q.waived(node)
}

// forgot reports whether a voter is gone for good: its node was removed, or runs without it. A tombstone shows only that the members have changed.
func (q inquiry) forgot(m membership.Member) bool {
	node := m.ID.Node()
	return q.removed(node) || q.knowsNoLater(node) && q.words[node].Replica != m.ID
}

func (q inquiry) removed(node cluster.NodeID) bool { return !q.listed(node) && !q.newerThanMap(node) }

// newerThanMap reports whether a member's node may have joined since our map was made. Nodes' ids only rise.
func (q inquiry) newerThanMap(node cluster.NodeID) bool {
	m := q.env.Map
	return node > m.Nodes[len(m.Nodes)-1].ID && q.group.Placement.Revision > m.Placements[q.state.Shard].Revision
}

// knowsNoLater reports whether a node has answered with no newer placement, and no replica that the group has not heard of.
func (q inquiry) knowsNoLater(node cluster.NodeID) bool {
	w, heard := q.words[node]
	_, member := q.group.Member(w.Replica)
	return heard && (member || q.group.Removed(w.Replica)) && w.Placed <= q.env.Map.Placements[q.state.Shard].Revision
}

// furthest returns how far the replica may have got.
func (q inquiry) furthest() (term uint64, last raftlog.EntryID) {
	for node, w := range q.words {
		if term = max(term, w.Term); last.Before(q.reached(node)) {
			last = q.reached(node)
		}
	}
	return term, last
}

// reached leaves out what only a learner has logged, as that could never win an election. A lost replica's log counts in full:
// the damage is in its store, and it can win once it has been mended (lost.go).
func (q inquiry) reached(node cluster.NodeID) raftlog.EntryID {
	w := q.words[node]
	switch m, _ := q.group.Member(w.Replica); {
	case q.waived(node) && (w.Lost || !q.isLive(m)): // Its node may be back on an empty disk.
		return raftlog.EntryID{}
	case m.Votes():
		return w.Last
	}
	return w.Applied
}

func (q inquiry) cannotWin(node cluster.NodeID) bool {
	return q.words[node].Lost || !q.env.Peers.Live(node)
}

// outOfTheRace returns the nodes that have answered with more than a log that ends at last, and cannot win an election with it.
func (q inquiry) outOfTheRace(last raftlog.EntryID) (nodes []cluster.NodeID) {
	for node := range q.words {
		if last.Before(q.reached(node)) && q.cannotWin(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
