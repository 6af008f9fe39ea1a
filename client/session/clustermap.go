package session

import (
	"slices"
	"time"

	"github.com/kamstrup/intmap"

	"github.com/parcelwise/waybill/api"
)

// After manyHints, many more shards have probably moved. To learn of them one by one would take a forward each.
// A map of very many shards is dear, and takes a hint for every shardsPerHint.
const manyHints, shardsPerHint = 16, 128

// node is an address that the client may dial.
type node struct {
	addr      string
	zone      string
	seed      bool   // from Config.Addrs, and so kept even if no map lists it
	listed    bool   // in the latest map
	wasListed bool   // in any map
	cluster   string // that it has named since the client's own last answered. It is taken for that until a dial ends.

	place *place

	link       *Link
	extra      []*Link // as in wide.go, which dials no more before widenAt
	widenAt    time.Duration
	dialling   bool
	failures   uint8         // lost and failed connections since it last answered
	dialAt     time.Duration // the earliest next dial of it as an owner
	troubledTo time.Duration // when its last trouble is forgotten
	refusedTo  time.Duration // the same, for sending calls elsewhere, which a ping does not show
	darkTo     time.Duration // a while after it last sent one elsewhere and had no time
}

func (n *node) gone() bool { return !n.listed && !n.seed }

// clusterMap is what the client knows of the cluster.
type clusterMap struct {
	direct bool
	id     string // or "" until a node has told it
	first  string // the id of the first cluster that it has had
	source string // what was last told in api.SourceHeader, or ""
	shards int    // fixed by the first map
	nodes  []*node

	// unheard means that the program has named the cluster, and that has not answered yet.
	unheard bool

	// Only a direct client has these.
	byID   intmap.Map[uint32, *node]
	owners []uint32
	terms  []uint64
	hints  int // taken since the last map
}

func newClusterMap(seeds []string, direct bool) clusterMap {
	m := clusterMap{direct: direct, byID: newTable[uint32, *node]()}
	for _, addr := range seeds {
		m.nodeAt(addr).seed = true
	}
	return m
}

func (m *clusterMap) nodeAt(addr string) *node {
	for _, n := range m.nodes {
		if n.addr == addr {
			return n
		}
	}
	n := &node{addr: addr, place: new(place)}
	m.nodes = append(m.nodes, n)
	return n
}

// takeNodes returns the connections to the nodes that are gone.
func (m *clusterMap) takeNodes(addresses []*api.NodeAddress) (orphans []*Link) {
	if len(addresses) == 0 {
		return nil
	}
	for _, n := range m.nodes {
		n.listed = false
	}
	m.byID.Clear()
	for _, address := range addresses {
		n := m.nodeAt(address.Address)
		if !n.wasListed || n.zone != address.Zone {
			m.settle(n, address.Zone)
		}
		n.listed, n.wasListed = true, true
		if m.direct {
			m.byID.Put(address.Id, n)
		}
	}
	m.nodes = slices.DeleteFunc(m.nodes, func(n *node) bool {
		if n.gone() && n.link != nil {
			orphans = append(append(orphans, n.link), n.extra...)
		}
		return n.gone()
	})
	return orphans
}

// settle has n share the place of its zone's other nodes.
func (m *clusterMap) settle(n *node, zone string) {
	shared := new(place)
	if i := slices.IndexFunc(m.nodes, func(other *node) bool { return other.wasListed && other.zone == zone }); i >= 0 {
		shared = m.nodes[i].place
	}
	if !n.wasListed && n.place.distance != 0 {
		shared.note(n.place.distance)
	}
	n.zone, n.place = zone, shared
}

func (m *clusterMap) takeOwners(got *api.ShardMap) {
	if !m.direct || len(got.Owners) != m.shards || len(got.Terms) != m.shards {
		return
	}
	if m.owners == nil {
		m.owners, m.terms = make([]uint32, m.shards), make([]uint64, m.shards)
	}
	m.hints = 0
	for shard, term := range got.Terms {
		// A guess may replace another guess.
		if term > m.terms[shard] || m.terms[shard] == 0 {
			m.owners[shard], m.terms[shard] = got.Owners[shard], term
		}
	}
}

// learn takes a hint only from a later term, so that former owners cannot send a client back and forth.
func (m *clusterMap) learn(hint *api.Hint) (taken bool) {
	if hint == nil || int(hint.Shard) >= len(m.terms) || hint.Term <= m.terms[hint.Shard] {
		return false
	}
	m.owners[hint.Shard], m.terms[hint.Shard] = hint.Node, hint.Term
	return true
}

// takeHint learns from the reply to a forwarded call. If the map seems stale, it returns how soon to ask for another.
func (m *clusterMap) takeHint(hint *api.Hint) (limit time.Duration, stale bool) {
	if !m.learn(hint) {
		return 0, false
	}
	m.hints++
	if m.hints >= max(manyHints, m.shards/shardsPerHint) {
		m.hints = 0
		return refreshAfterHints, true
	}
	return refreshAfterTrouble, !m.byID.Has(hint.Node)
}

// owner returns the node that is thought to own shard, or nil.
func (m *clusterMap) owner(shard uint32) *node {
	if m.owners == nil {
		return nil
	}
	owner, _ := m.byID.Get(m.owners[shard])
	return owner
}
