package membership

import (
	"cmp"
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// Situation is what an owner knows when it plans its shard's next step.
type Situation struct {
	Group *Group
	Owner ReplicaID
	// Placement is the catalog's, as this node last heard it.
	Placement cluster.Placement
	// Disk returns the disk that a node runs on now, or 0 if the node is not live.
	Disk func(cluster.NodeID) cluster.DiskID
	// CaughtUp reports whether a member is live and has nearly all of the log.
	CaughtUp func(Member) bool
	// Zone returns the zone that a node is in.
	Zone func(cluster.NodeID) string
	// GoneNodes returns a new list of the map's nodes that are not expected back. AvoidsGoneNodes is set in format 10: see refill.go.
	GoneNodes       func() []cluster.NodeID
	AvoidsGoneNodes bool
	// HasLoggedGroup reports whether a member's disk has the entry that made Group.
	HasLoggedGroup func(Member) bool
	// Unstated are the learners that have not had the time to leave their statements with the keepers.
	Unstated []ReplicaID
}

// Step is what the owner should do next. The zero Step is to wait.
type Step struct {
	// Change is the group to propose.
	Change *Group
	// StepAside asks for another owner, because this one is next to leave.
	StepAside bool
	// Settled says that the shard is where it should be.
	Settled bool
}

// Target returns the placement that the shard is heading for.
func (s *Situation) Target() cluster.Placement {
	if s.Placement.Revision < s.Group.Placement.Revision || len(s.Placement.Nodes) == 0 {
		return s.Group.Placement
	}
	return s.Placement
}

// Wanted reports whether a member belongs to the target. One on a node that is
// merely out of reach does: only a different disk shows that it is lost.
func (s *Situation) Wanted(m Member) bool {
	disk := s.Disk(m.ID.Node())
	return slices.Contains(s.Target().Nodes, m.ID.Node()) && (disk == 0 || disk == m.Disk)
}

// Plan returns the next step. It depends only on the present situation, so any
// owner can resume a move, or undo it if the placement has changed back.
//
// A replica joins as a learner, and takes a voter's seat only once it has caught up.
func (s *Situation) Plan() Step {
	if s.Group.Joint() {
		return s.leaveJoint()
	}
	var surplus []Member
	learning := false
	for _, m := range s.Group.Members {
		switch {
		case m.Votes() && !s.Wanted(m):
			surplus = append(surplus, m)
		case !m.Votes() && !s.Wanted(m):
			return s.change(func(g *Group) { g.remove(m.ID) })
		case !m.Votes():
			learning = true
		}
	}
	if step := s.tendRefill(); step.Change != nil {
		return step
	}
	if lost, early := s.leavesEarly(surplus); early {
		return s.change(func(g *Group) { g.remove(lost) })
	}
	for _, m := range s.Group.Members {
		if !m.Votes() && s.CaughtUp(m) {
			step := s.promote(m, surplus)
			if step.Change != nil && slices.Contains(s.Unstated, m.ID) && s.keepsAnAbsentVoter(step.Change) {
				return Step{} // If the new voter rebooted now, it would wait for that one, and the shard with it.
			}
			return step
		}
	}

	missing := false
	for _, node := range s.Target().Nodes {
		seated := func(m Member) bool { return m.ID.Node() == node && s.Wanted(m) }
		if slices.ContainsFunc(s.Group.Members, seated) {
			continue
		}
		missing = true
		if disk := s.Disk(node); disk != 0 && !s.Group.Refill.Avoids(node) {
			return s.change(func(g *Group) { g.addLearner(node, disk) })
		}
	}

	switch {
	case missing || learning:
		return Step{}
	case len(surplus) == 0:
		return Step{Settled: true}
	case s.firstToGo(s.Group, surplus) == s.Owner:
		return Step{StepAside: true}
	default:
		return s.change(func(g *Group) { g.setRole(s.firstToGo(g, surplus), Outgoing) })
	}
}

// leavesEarly returns a voter whose node is to be refilled on another disk, if it should be removed before its successor has caught up.
// While such a voter is a member, a replica that reboots waits for every node, and would wait for a gone one for good.
// One voter of an odd number can go without making a majority any smaller. The price is that its disk can never
// count again, so this is done only beside a gone node, and only before format 10. See journal/bugs/long-dead-node-stops-a-refill.md.
func (s *Situation) leavesEarly(surplus []Member) (ReplicaID, bool) {
	for _, m := range surplus {
		if slices.Contains(s.Target().Nodes, m.ID.Node()) && s.Group.voters()%2 == 1 && !s.AvoidsGoneNodes && len(s.GoneNodes()) > 0 {
			return m.ID, true
		}
	}
	return 0, false
}

func (s *Situation) keepsAnAbsentVoter(g *Group) bool {
	return slices.ContainsFunc(g.Members, func(m Member) bool { return m.Role == Voter && s.Disk(m.ID.Node()) != m.Disk })
}

func (s *Situation) leaveJoint() Step {
	if owner, _ := s.Group.Member(s.Owner); owner.Role == Outgoing {
		return Step{StepAside: true}
	}
	return s.change(func(g *Group) {
		for _, m := range s.Group.Members {
			switch m.Role {
			case Incoming:
				g.setRole(m.ID, Voter)
			case Outgoing:
				g.remove(m.ID)
			}
			if m.Role == Incoming && m.ID == g.Refill.Successor {
				g.Refill = Refill{} // From here on, each majority has a member that a rebooted one asks.
			}
		}
	})
}

// promote swaps a learner for a surplus voter, if there is one. If that is the
// owner, it steps aside when the group is joint. But the place of a voter that has left early is filled first.
func (s *Situation) promote(learner Member, surplus []Member) Step {
	voters := s.Group.voters()
	// The promise about a refill ends with this step, so the replaced disk must then have no part in any majority.
	if i := slices.IndexFunc(surplus, func(m Member) bool { return m.ID.Node() == learner.ID.Node() }); i >= 0 && learner.ID == s.Group.Refill.Successor {
		surplus = surplus[i : i+1]
	}
	vacant := voters%2 == 0 && voters < len(s.Target().Nodes)
	return s.change(func(g *Group) {
		g.setRole(learner.ID, Incoming)
		if len(surplus) > 0 && !vacant {
			g.setRole(s.firstToGo(g, surplus), Outgoing)
		}
	})
}

// firstToGo prefers a voter that is down, and then one of the zone with the most votes in g. So a move of
// several replicas crowds no zone on its way. Among equals it prefers one that lags, and takes the owner last.
func (s *Situation) firstToGo(g *Group, surplus []Member) ReplicaID {
	up := func(m Member) int {
		if m.ID == s.Owner || s.Disk(m.ID.Node()) == m.Disk {
			return 1
		}
		return 0
	}
	votesInZone := func(m Member) (votes int) {
		for _, other := range g.Members {
			if other.Votes() && s.Zone(other.ID.Node()) == s.Zone(m.ID.Node()) {
				votes++
			}
		}
		return votes
	}
	worth := func(m Member) int {
		switch {
		case m.ID == s.Owner:
			return 2
		case s.CaughtUp(m):
			return 1
		default:
			return 0
		}
	}
	return slices.MinFunc(surplus, func(a, b Member) int {
		return cmp.Or(up(a)-up(b), votesInZone(b)-votesInZone(a), worth(a)-worth(b))
	}).ID
}

// change returns the step to an edited copy of the group, unless the members
// that are up could not then decide alone.
func (s *Situation) change(edit func(*Group)) Step {
	next := &Group{Members: slices.Clone(s.Group.Members), LastSerial: s.Group.LastSerial, Placement: s.Target(), Refill: s.Group.Refill}
	edit(next)
	next.Refill = s.refillFor(next)
	if !next.HasMajority(func(m Member) bool { return s.Disk(m.ID.Node()) == m.Disk }) {
		return Step{}
	}
	return Step{Change: next}
}

func (g *Group) voters() (count int) {
	for _, m := range g.Members {
		if m.Votes() {
			count++
		}
	}
	return count
}

func (g *Group) addLearner(node cluster.NodeID, disk cluster.DiskID) {
	g.LastSerial++
	g.Members = append(g.Members, Member{ID: newReplicaID(g.LastSerial, node), Disk: disk, Role: Learner})
}

func (g *Group) remove(id ReplicaID) {
	g.Members = slices.DeleteFunc(g.Members, func(m Member) bool { return m.ID == id })
}

func (g *Group) setRole(id ReplicaID, role Role) {
	i := slices.IndexFunc(g.Members, func(m Member) bool { return m.ID == id })
	g.Members[i].Role = role
}
