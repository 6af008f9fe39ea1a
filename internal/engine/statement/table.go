package statement

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
)

// Table is one node's part in all three roles: as an author, as a keeper, and as a reader in doubt.
type Table struct {
	self cluster.Keeper
	// nonce is random for each run, and ids count up from it.
	nonce, lastID uint64
	// heeded returns the nonce of a node's last run whose marks and ours have agreed, or 0.
	heeded func(cluster.NodeID) uint64

	keepers cluster.Keepers
	// digest stands for keepers in all mail.
	digest uint64

	// links is indexed by node. Those that it lacks are open if startOpen is set.
	links     []*link
	startOpen bool
	kept      kept
	search    search

	// mail has what waits for the next packet to each node.
	mail map[cluster.NodeID][]byte
}

// New returns the table of a node that has just started.
func New(self cluster.Keeper, nonce uint64, keepers cluster.Keepers, heeded func(cluster.NodeID) uint64) *Table {
	t := &Table{self: self, nonce: nonce, lastID: nonce, heeded: heeded, mail: map[cluster.NodeID][]byte{}}
	t.kept.withdrawals = map[cluster.NodeID]uint64{}
	t.useKeepers(keepers)
	t.Reset()
	return t
}

func (t *Table) newID() uint64 {
	t.lastID++
	return t.lastID
}

func (t *Table) hasKeepers() bool { return len(t.keepers.List)+len(t.keepers.Next) > 0 }

// Reset is for a node whose disk is in doubt anew. It may have forgotten statements of its own, so all links close.
func (t *Table) Reset() {
	t.links, t.startOpen, t.search = nil, !t.hasKeepers(), search{id: t.newID()}
}

// TakeKeepers follows the map. All statements are forgotten if the keepers are new. Open links stay so, unless
// the node may have started on an older map than it once had, and so have withdrawn its statements from the wrong nodes.
func (t *Table) TakeKeepers(keepers cluster.Keepers, mayBeOld bool) {
	if digest(keepers) == t.digest {
		return
	}
	if t.useKeepers(keepers); mayBeOld || !t.hasKeepers() {
		t.Reset()
	}
	for _, l := range t.links {
		if l != nil && l.state != open {
			*l = link{lostAt: l.lostAt}
		} else if l != nil {
			l.endStatement()
		}
	}
}

func (t *Table) useKeepers(keepers cluster.Keepers) {
	t.keepers, t.digest = keepers, digest(keepers)
	t.kept.statements, t.kept.partial, t.search = map[ends]held{}, map[ends]held{}, search{id: t.newID()}
	clear(t.mail)
}

func digest(k cluster.Keepers) uint64 {
	buf := codec.AppendBool(codec.AppendUints(nil, k.Revision, uint64(len(k.List))), k.Changing)
	for _, keeper := range slices.Concat(k.List, k.Next) {
		buf = codec.AppendUints(buf, uint64(keeper.Node), uint64(keeper.Disk))
	}
	return xxhash.Sum64(buf)
}

// isEnd reports whether a keeper is at either end of our link to a peer. Such a keeper holds no statement about it.
func (t *Table) isEnd(k cluster.Keeper, peer cluster.NodeID) bool {
	return k.Node == t.self.Node || k.Node == peer
}

func (t *Table) send(to cluster.NodeID, m message) {
	if t.mail[to] == nil {
		t.mail[to] = codec.AppendFixed(nil, t.digest)
	}
	t.mail[to] = m.append(t.mail[to])
}

// tellKeepers sends a message to all those that may hold a statement about its link.
func (t *Table) tellKeepers(m message) {
	for _, k := range t.keepers.List {
		if !t.isEnd(k, m.peer) {
			t.send(k.Node, m)
		}
	}
}

// Due appends the nodes that have mail waiting, in no order.
func (t *Table) Due(nodes []cluster.NodeID) []cluster.NodeID {
	for node := range t.mail {
		nodes = append(nodes, node)
	}
	return nodes
}

// TakeMail returns what the next packet to a node should carry, or nil. It may be lost, repeated or late.
func (t *Table) TakeMail(to cluster.NodeID) []byte {
	mail := t.mail[to]
	delete(t.mail, to)
	return mail
}

// Receive takes the mail of a packet from a node's disk. If the two nodes' marks do not agree yet, so that the packet
// is not trusted, only withdrawals and their answers count. They depend on nothing that a disk may have forgotten.
func (t *Table) Receive(from cluster.Keeper, trusted bool, mail []byte) error {
	r := codec.NewReader(mail)
	if len(mail) == 0 || r.Fixed() != t.digest {
		return r.Err()
	}
	for r.More() {
		switch m := readMessage(&r); {
		case r.Err() != nil:
		case m.kind == withdraw:
			t.drop(from.Node, m)
		case m.kind == withdrawn:
			t.noteWithdrawn(from, m)
		case !trusted || !t.keepers.InForce():
		case m.kind == want:
			t.deposit(from.Node, m)
		case m.kind == tell:
			t.noteFound(from, m)
		default:
			t.serve(from.Node, m)
		}
	}
	return r.Err()
}
