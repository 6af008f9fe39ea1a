package placement

import (
	"maps"
	"math"
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// layout is a View with the sums that planning needs, kept up to date as
// changes are made.
type layout struct {
	View
	nodes []*holder
	byID  []*holder
	// replicas is how many each shard can have, and perZone how many of those
	// one zone may hold.
	replicas, perZone int
	changes           []Change
}

// holder is a node and what it holds.
type holder struct {
	Node
	held, owned int
	mayOwn      bool
	// share is the number of replicas that it would hold in an even layout.
	share float64
	// busy counts the copies that it is sending or receiving, and shrunk the shards of its own that are to lose a replica.
	busy, shrunk int
	// shared counts the shards that it has in common with each of its peers.
	shared map[cluster.NodeID]int
	// movable lists the shards that it could give up for the sake of an even layout.
	movable []int
}

func newLayout(v View) *layout {
	l := &layout{View: v}
	l.Shards = slices.Clone(v.Shards)
	zoneSizes := map[string]int{}
	staying := 0
	for _, n := range v.Nodes {
		h := l.node(n.ID)
		h.Node = n
		l.nodes = append(l.nodes, h)
		if n.Status != Leaving {
			zoneSizes[n.Zone]++
			staying++
		}
	}
	l.markOwnerZones()
	l.replicas = min(v.Replicas, staying)
	l.perZone = zoneLimit(zoneSizes, l.replicas)
	for _, s := range l.Shards {
		l.count(s.Nodes, +1)
		for _, id := range s.Arriving {
			// A copy to a node that is down costs nobody anything.
			if to := l.node(id); to.Status == Up {
				to.busy++
				// One that waits for room must not hold up its sender's others.
				if !s.turnedAway(id) {
					l.node(s.Owner).busy++
				}
			}
		}
	}
	l.setShares(zoneSizes, staying)
	l.fitShares()
	return l
}

// node treats an id that is not in the view as a node that is leaving.
func (l *layout) node(id cluster.NodeID) *holder {
	for int(id) >= len(l.byID) {
		l.byID = append(l.byID, &holder{Node: Node{ID: cluster.NodeID(len(l.byID)), Status: Leaving}, shared: map[cluster.NodeID]int{}})
	}
	return l.byID[id]
}

func (l *layout) count(nodes []cluster.NodeID, by int) {
	l.node(nodes[0]).owned += by
	for i, id := range nodes {
		l.node(id).held += by
		for _, other := range nodes[:i] {
			l.node(id).countShared(other, by)
			l.node(other).countShared(id, by)
		}
	}
}

func (h *holder) countShared(peer cluster.NodeID, by int) {
	if h.shared[peer] += by; h.shared[peer] == 0 {
		delete(h.shared, peer)
	}
}

// setShares gives all nodes the same share, except that a zone can hold only
// perZone replicas of each shard. What the large zones can't take goes to the rest.
func (l *layout) setShares(zoneSizes map[string]int, nodes int) {
	zoneRoom := float64(l.perZone * len(l.Shards))
	left := float64(l.replicas * len(l.Shards))
	largestFirst := slices.SortedFunc(maps.Values(zoneSizes), func(a, b int) int { return b - a })
	for _, size := range largestFirst {
		if size == nodes || left/float64(nodes)*float64(size) <= zoneRoom {
			break
		}
		left, nodes = left-zoneRoom, nodes-size
	}
	for _, h := range l.nodes {
		if h.Status != Leaving {
			h.share = min(left/float64(nodes), zoneRoom/float64(zoneSizes[h.Zone]))
		}
	}
}

// zoneLimit is the fewest replicas of one shard that some zone must hold.
func zoneLimit(zoneSizes map[string]int, replicas int) int {
	for limit := 1; limit < replicas; limit++ {
		room := 0
		for _, size := range zoneSizes {
			room += min(size, limit)
		}
		if room >= replicas {
			return limit
		}
	}
	return replicas
}

// slack is how far a node's count may be from its share before replicas move.
const slack = 0.05

func (h *holder) excess() float64 { return float64(h.held) - h.share }
func (h *holder) ceiling() int    { return int(max(math.Ceil(h.share), h.share*(1+slack))) }
func (h *holder) tooFull() bool   { return h.held > h.ceiling() }
func (h *holder) tooEmpty() bool {
	return float64(h.held) < min(math.Floor(h.share), h.share*(1-slack))
}

// inZone counts a shard's replicas in a zone, other than that on except and
// those that are leaving.
func (l *layout) inZone(s *Shard, zone string, except cluster.NodeID) (count int) {
	for _, id := range s.Nodes {
		if h := l.node(id); id != except && h.Zone == zone && h.Status != Leaving {
			count++
		}
	}
	return count
}

// fits reports whether to may take the place of from, which may be zero.
func (l *layout) fits(s *Shard, from cluster.NodeID, to *holder) bool {
	return to.Status == Up && !slices.Contains(s.Nodes, to.ID) && l.inZone(s, to.Zone, from) < l.perZone
}

// hasRoom reports whether one more copy may start.
func (l *layout) hasRoom(s *Shard, to *holder) bool {
	return to.busy < l.MovesPerNode && l.node(s.Owner).busy < l.MovesPerNode
}

// newPeers counts the nodes that to would share a shard with for the first time.
func (l *layout) newPeers(s *Shard, from, to cluster.NodeID) (count int) {
	for _, id := range s.Nodes {
		if id != from && l.node(to).shared[id] == 0 {
			count++
		}
	}
	return count
}

// move puts to in the place of from, or adds it if from is zero.
func (l *layout) move(shard int, from cluster.NodeID, to *holder) {
	s := &l.Shards[shard]
	nodes := slices.Clone(s.Nodes)
	if i := slices.Index(nodes, from); i >= 0 {
		nodes[i] = to.ID
	} else {
		nodes = append(nodes, to.ID)
	}
	// An owner that was on its way out, and now stays, needs no copy.
	if to.ID != s.Owner {
		to.busy++
		l.node(s.Owner).busy++
	}
	l.place(shard, l.ownerFirst(nodes))
}

func (l *layout) place(shard int, nodes []cluster.NodeID) {
	s := &l.Shards[shard]
	l.count(s.Nodes, -1)
	l.count(nodes, +1)
	s.Nodes, s.Moving = nodes, true
	l.changes = append(l.changes, Change{Shard: uint32(shard), Nodes: nodes})
}

// turnedAway reports whether the shard is on its way to a node that has no room for it.
func (s *Shard) turnedAway(id cluster.NodeID) bool {
	return slices.Contains(s.NoRoom, id) && slices.Contains(s.Arriving, id)
}

// allUp reports whether all of some nodes are up.
func (l *layout) allUp(nodes []cluster.NodeID) bool {
	return !slices.ContainsFunc(nodes, func(id cluster.NodeID) bool { return l.node(id).Status != Up })
}

// free reports whether a shard may be moved for the sake of a better layout.
func (s *Shard) free() bool { return s.Owner != 0 && !s.Moving && !s.Pinned }
