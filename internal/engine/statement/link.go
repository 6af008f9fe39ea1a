package statement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/membership"
)

// closeAfter is how long a peer may be out of contact, or unfit, before its link closes.
// A shorter time would make each hiccup cost a withdrawal. Until it has passed, a reboot still has to wait for the peer.
const closeAfter = timeout.Contact

type state uint8

const (
	closed state = iota
	// An opening link is still closed to Raft, but its statement is being withdrawn.
	opening
	open
)

// link is the author's side of its link to one peer.
type link struct {
	state state
	// disk is the one disk of the peer that the link is open or opening to. It is 0 while the link is closed.
	disk cluster.DiskID
	// partly is set if the withdrawal is for that disk alone.
	partly bool
	// lostAt is when the peer was first seen not to be able, or 0 while it is.
	lostAt time.Duration
	// id names the withdrawal while the link is opening, and the latest version of the statement at other times.
	id uint64
	// sendAt is when the withdrawal or the offer is next repeated.
	sendAt time.Duration

	// dropped has the nodes that have answered the withdrawal.
	dropped []cluster.Keeper
	// stated is the statement, which holds for all the peer's other disks. Covered also has what will be added to it once the log is synced.
	stated, covered positions
	// deposited is the last version of it that was sent to a keeper.
	deposited positions
}

func (l *link) endStatement() { l.stated, l.covered, l.deposited = nil, nil, nil }

func (t *Table) lookUp(peer cluster.NodeID) *link {
	if int(peer) < len(t.links) {
		return t.links[peer]
	}
	return nil
}

// Listens reports whether the Raft messages from a node's disk may be heard.
func (t *Table) Listens(peer cluster.NodeID, disk cluster.DiskID) bool {
	if l := t.lookUp(peer); l != nil {
		return l.state == open && l.disk == disk
	}
	return t.startOpen
}

// Tend opens or closes the link to a peer, which is able if it is in contact and fit. It must be called often for
// each node that may share a shard with this one, and only after the Raft messages that Listens let in have been handled.
//
// Disk is the one that the peer was last heard from. Replaces reports whether a replica here has a voter on another disk of that peer.
func (t *Table) Tend(peer cluster.NodeID, disk cluster.DiskID, able bool, now time.Duration, replaces func() bool) {
	if !t.hasKeepers() {
		return
	}
	l := t.lookUp(peer)
	if l == nil {
		if l = new(link); t.startOpen {
			l.state, l.disk = open, disk
		}
		t.links = append(t.links, make([]*link, max(int(peer)+1-len(t.links), 0))...)
		t.links[peer] = l
	}
	if l.lostAt = cmp.Or(l.lostAt, now); able {
		l.lostAt = 0
	}
	switch {
	case able && (l.state == closed || l.disk != disk):
		*l = link{state: opening, disk: disk, partly: replaces(), id: t.newID()}
	case l.isLost(now) && l.state != closed:
		*l = link{lostAt: l.lostAt}
	}
	switch {
	case now < l.sendAt:
	case l.state == opening:
		l.sendAt = now + timeout.Heartbeat
		t.withdraw(peer, l)
	case len(l.stated) > 0:
		l.sendAt = now + timeout.Tick // That refills a keeper that has restarted.
		t.tellKeepers(message{kind: offer, peer: peer, disk: tagOf(l.disk), id: l.id})
	}
}

func (l *link) isLost(now time.Duration) bool { return l.lostAt != 0 && now-l.lostAt >= closeAfter }

func (t *Table) withdraw(peer cluster.NodeID, l *link) {
	var asked []cluster.NodeID
	m := message{kind: withdraw, peer: peer, id: l.id}
	if l.partly {
		m.disk = tagOf(l.disk)
	}
	for _, k := range slices.Concat(t.keepers.List, t.keepers.Next) {
		if !t.isEnd(k, peer) && !slices.Contains(l.dropped, k) && !slices.Contains(asked, k.Node) {
			asked = append(asked, k.Node)
			t.send(k.Node, m)
		}
	}
}

func (t *Table) noteWithdrawn(from cluster.Keeper, m message) {
	l := t.lookUp(m.peer)
	if l == nil || l.state != opening || l.id != m.id || slices.Contains(l.dropped, from) {
		return
	}
	l.dropped = append(l.dropped, from)
	holdsNone := func(k cluster.Keeper) bool { return t.isEnd(k, m.peer) || slices.Contains(l.dropped, k) }
	if t.keepers.List.Half(holdsNone) && t.keepers.Next.Half(holdsNone) {
		*l = link{state: open, disk: l.disk, lostAt: l.lostAt}
	}
}

// Closed reports whether the node may make a statement about its link to a peer.
func (t *Table) Closed(peer cluster.NodeID) bool {
	l := t.lookUp(peer)
	return l != nil && l.state == closed && t.keepers.InForce()
}

// Lost reports whether it should, as the link is not just about to open.
func (t *Table) Lost(peer cluster.NodeID, now time.Duration) bool {
	return t.Closed(peer) && t.links[peer].isLost(now)
}

// Replaced reports whether the node should have a partial statement for the sake of a voter on a peer's disk, as it listens to another.
func (t *Table) Replaced(peer cluster.NodeID, disk cluster.DiskID) bool {
	l := t.lookUp(peer)
	return l != nil && l.state == open && l.disk != disk && t.keepers.InForce()
}

// EndPartial stops offering the partial statements about all peers but some. It is safe for the keepers to hold on to them.
func (t *Table) EndPartial(needed []cluster.NodeID) {
	for peer, l := range t.links {
		if l != nil && l.state == open && !slices.Contains(needed, cluster.NodeID(peer)) {
			l.endStatement()
		}
	}
}

// Covers reports whether the statement about a Closed or Replaced peer has a replica. A position that it has needs no renewal,
// as the link has been closed since.
func (t *Table) Covers(peer cluster.NodeID, shard uint32, replica membership.ReplicaID) bool {
	return t.links[peer].covered[shard].Replica == replica
}

// Has reports whether the keepers have been sent a statement that has a replica, and that holds for another member of its shard.
func (t *Table) Has(other membership.Member, shard uint32, replica membership.ReplicaID) bool {
	l := t.lookUp(other.ID.Node())
	return l != nil && l.disk != other.Disk && l.deposited[shard].Replica == replica
}

// State adds replicas' positions, by shard, to the statement about such a peer. The caller runs the result once all that the
// node has logged is synced. Until then no keeper is told, since a crash could leave it a position that nobody has.
func (t *Table) State(peer cluster.NodeID, added map[uint32]Position) (synced func()) {
	l := t.links[peer]
	if l.covered == nil {
		l.stated, l.covered = positions{}, positions{}
	}
	maps.Copy(l.covered, added)
	stated := l.stated // If the link or the keepers change meanwhile, this map is no longer the link's.
	return func() {
		maps.Copy(stated, added)
		if l.state != opening {
			l.id, l.sendAt = t.newID(), 0
		}
	}
}

func (t *Table) deposit(keeper cluster.NodeID, wanted message) {
	if l := t.lookUp(wanted.peer); l != nil && len(l.stated) > 0 && wanted.disk == tagOf(l.disk) {
		l.deposited = maps.Clone(l.stated)
		t.send(keeper, message{kind: deposit, peer: wanted.peer, disk: wanted.disk, id: l.id, ticket: wanted.ticket, own: l.stated})
	}
}
