package placement

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// repair moves replicas off leaving nodes and out of crowded zones, adds
// those that are missing, and drops those that are too many. It reports whether there was any such work.
func (l *layout) repair() (work bool) {
	for i := range l.Shards {
		s := &l.Shards[i]
		if len(s.Nodes) > l.Replicas {
			work = l.shrink(i) || work
			continue
		}
		from, needed := l.defect(s)
		if !needed || work && l.node(s.Owner).busy >= l.MovesPerNode {
			continue
		}
		to := l.destination(s, from)
		if s.turnedAway(from) && l.node(from).Status == Up {
			to = l.insteadOf(s, from, to)
		}
		if to == nil {
			continue
		}
		work = true
		if l.hasRoom(s, to) {
			l.move(i, l.makesWay(s, from, to), to)
		}
	}
	return work
}

// makesWay picks, of several leaving nodes, one in the newcomer's zone. It would otherwise share that
// with the newcomer until its own turn came. A replica that does not count still goes first.
func (l *layout) makesWay(s *Shard, from cluster.NodeID, to *holder) cluster.NodeID {
	if from == 0 || l.node(from).Status != Leaving || slices.Contains(s.Missing, from) {
		return from
	}
	for _, id := range s.Nodes {
		if h := l.node(id); h.Status == Leaving && h.Zone == to.Zone {
			return id
		}
	}
	return from
}

// defect says whether a shard needs a new replica, and in whose place.
func (l *layout) defect(s *Shard) (from cluster.NodeID, needed bool) {
	if s.Owner == 0 {
		return 0, false
	}
	for _, id := range s.Nodes {
		// A move under way is left to finish, unless it is itself to a leaving node.
		if l.node(id).Status == Leaving && (!s.Moving || !l.copying(s)) {
			return id, true
		}
	}
	if i := slices.IndexFunc(s.Nodes, s.turnedAway); i >= 0 {
		return s.Nodes[i], true
	}
	if s.Moving {
		return 0, false
	}
	if len(s.Nodes) < l.replicas {
		return 0, true
	}
	if s.Pinned {
		return 0, false
	}
	stranded := l.strands(s, 0) && !slices.ContainsFunc(s.Nodes, func(id cluster.NodeID) bool { return l.crowded(s, id) })
	for _, id := range s.Nodes {
		h := l.node(id)
		misplaced := l.crowded(s, id) || stranded
		if misplaced && (from == 0 || h.excess() > l.node(from).excess()) {
			from = id
		}
	}
	return from, from != 0
}

func (l *layout) crowded(s *Shard, id cluster.NodeID) bool {
	return l.inZone(s, l.node(id).Zone, 0) > l.perZone
}

// copying reports whether a shard is being copied to a node that will keep it.
func (l *layout) copying(s *Shard) bool {
	return slices.ContainsFunc(s.Arriving, func(id cluster.NodeID) bool { return l.node(id).Status == Up && !s.turnedAway(id) })
}

// insteadOf calls off a move that does not fit, or else sends it to the next best node. It returns nil if the move may as well wait.
func (l *layout) insteadOf(s *Shard, full cluster.NodeID, next *holder) *holder {
	for _, id := range s.Departing {
		if back := l.node(id); l.fits(s, full, back) || s.Pinned && back.Status == Up {
			return back
		}
	}
	if next != nil && l.Full[next.ID] {
		return nil
	}
	return next
}

// destination picks the node to take the place of from. It may be a busy one:
// waiting costs less than a replica that has to move twice.
func (l *layout) destination(s *Shard, from cluster.NodeID) *holder {
	var best *holder
	var bestCost [7]float64
	// A node with a full disk fails with all its shards. That is worse than to wait for one that may yet come back.
	mayWait := from != 0 && !l.Dismissed[from]
	strands := l.strands(s, from)
	// Only for the sake of an owner zone is a replica moved that is otherwise well placed.
	onlyHome := strands && from != 0 && l.node(from).Status != Leaving && !s.turnedAway(from) && !l.crowded(s, from)
	for _, to := range l.nodes {
		tight := !l.takes(to, mustShed)
		if !l.fits(s, from, to) || tight && mayWait || onlyHome && (!to.mayOwn || l.Full[to.ID]) {
			continue
		}
		cost := [7]float64{
			bit(l.Full[to.ID]),
			bit(tight),
			bit(strands && !to.mayOwn),
			float64(max(0, to.held+1-to.ceiling())),
			bit(to.busy >= l.MovesPerNode),
			float64(l.newPeers(s, from, to.ID)),
			to.excess(),
		}
		if best == nil || slices.Compare(cost[:], bestCost[:]) < 0 {
			best, bestCost = to, cost
		}
	}
	return best
}

func bit(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
