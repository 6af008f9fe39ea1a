// Package liveness tracks which nodes are live, from heartbeats between pairs of nodes.
//
// An owner holds its lease while it and a majority of its shard are
// live. The lease says who may accept work and when a successor may stand. It
// decides no answer: the Raft term is the fence, so a wrong guess here only costs time.
package liveness

import (
	"cmp"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

const (
	// promptAck is the oldest acknowledgement that shows a peer to be keeping up, and its clock reading to be fresh.
	promptAck = 300 * time.Millisecond
	// A node that has not been live for lostTime is lost. If the fault were in
	// our own links, our other leases would have lapsed by then too.
	lostTime = timeout.Contact
	// maxLateness is how old acknowledgements may get, while nodes are missing, before contact ends all the same.
	maxLateness = 4 * timeout.Contact
	// A suspect that acknowledges nothing for suspectTime is down.
	suspectTime = timeout.Silence
)

type peer struct {
	id cluster.NodeID

	// witnessed is the peer's latest mark. It moves to another boot only when
	// that boot has seen it and lives up to it.
	witnessed identity.Mark
	unlogged  bool
	// cleared is the peer's memory of us, once we have checked it.
	cleared  identity.Mark
	answered bool

	// theirSent is the latest Sent from the witnessed boot, and ack their latest Ack.
	theirSent, ack time.Duration
	// ackedAt is when ack last moved on.
	ackedAt   time.Duration
	condition Condition
	// excused is how much of the time since ack this node did not run for.
	excused time.Duration
	// Only an acknowledgement of something sent after goneAt is contact. Until endedUntil its process is known to have ended.
	goneAt, endedUntil time.Duration
	relinkedAt         time.Duration

	watched      bool
	watchesUntil time.Duration
	lastSent     time.Duration
	// suspectedAt is set while we watch the peer only because an answer is overdue.
	suspectedAt, suspectedUntil time.Duration
	// owed is set when the peer needs to hear from us before the next heartbeat is due.
	owed bool

	inContact, live bool
	// liveSince and liveUntil span the latest time that it was live.
	liveSince, liveUntil time.Duration

	window window
}

// Table is one node's view of its peers, and of itself.
type Table struct {
	identity *identity.Identity
	self     *peer
	peers    []*peer
	byID     []*peer // with gaps
	now      time.Duration
	// wokeAt is the end of the latest long gap between our rounds.
	wokeAt time.Duration
	// alone is set while no watched node is in contact, and isolated if the fault may well be ours.
	alone, isolated bool
	anyLost         bool
	// anyBehind is set while this node or a watched one has yet to catch up.
	anyBehind bool
}

// New returns the table of a node that has heard from nobody.
func New(self cluster.NodeID, id *identity.Identity) *Table {
	own := &peer{id: self, witnessed: id.Mark(0), answered: true, inContact: true}
	return &Table{identity: id, self: own, byID: append(make([]*peer, self), own)}
}

func (t *Table) peer(id cluster.NodeID) *peer {
	for len(t.byID) <= int(id) {
		t.byID = append(t.byID, nil)
	}
	p := t.byID[id]
	if p == nil {
		p = &peer{id: id, window: newWindow()}
		t.byID[id] = p
		i, _ := slices.BinarySearchFunc(t.peers, id, func(p *peer, id cluster.NodeID) int { return cmp.Compare(p.id, id) })
		t.peers = slices.Insert(t.peers, i, p)
	}
	return p
}

// Watch sets the nodes that we exchange heartbeats with even when idle.
func (t *Table) Watch(nodes []cluster.NodeID) {
	for _, p := range t.peers {
		p.watched = false
	}
	for _, id := range nodes {
		t.peer(id).watched = true
	}
}

// Suspect watches a node until it acknowledges something sent from now on. Most nodes
// that we forward to share no shard with us, and are not watched otherwise.
func (t *Table) Suspect(id cluster.NodeID) {
	p := t.peer(id)
	if p.suspectedAt == 0 {
		p.suspectedAt = t.now
	}
	p.suspectedUntil = t.now + timeout.Memory
}

// Receipt says how far a packet may be believed.
type Receipt struct {
	// Trusted means that its sender's disk is not known to be stale, so its Raft messages count.
	Trusted bool
	// Prompt means that it was sent a moment ago.
	Prompt bool
	// Age is the most that it may be old, or 0 if that is not known.
	Age time.Duration
}

// Receive takes a packet's heartbeat. An error proves that our own disk is stale.
func (t *Table) Receive(from cluster.NodeID, h *Heartbeat, now time.Duration) (Receipt, error) {
	if err := t.identity.Check(h.Witnessed); err != nil {
		return Receipt{}, err
	}
	p := t.peer(from)
	knowsUs := h.Witnessed.SameBoot(t.self.witnessed)
	if !knowsUs && (h.Witnessed != p.cleared || !p.answered) {
		p.cleared, p.owed = h.Witnessed, true
	}
	p.answered = true
	if h.Watching {
		p.watchesUntil = now + timeout.Contact
	}

	if !h.Mark.SameBoot(p.witnessed) {
		p.owed = p.owed || now-p.lastSent >= timeout.Heartbeat/10 || h.Cleared == p.witnessed
		if h.Cleared != p.witnessed {
			return Receipt{}, nil
		}
		p.witnessed, p.unlogged = h.Mark, true
		p.theirSent, p.ack, p.window = 0, 0, newWindow()
	}
	if h.Mark.Position > p.witnessed.Position {
		p.witnessed.Position, p.unlogged = h.Mark.Position, true
	}
	if h.Sent > p.theirSent {
		p.theirSent, p.condition = h.Sent, h.Condition
	}
	if !knowsUs || h.Ack == 0 {
		return Receipt{Trusted: true}, nil
	}
	if p.ack == 0 {
		// The peer is waiting for the same proof.
		p.owed = true
	}
	if h.Ack > p.ack {
		p.ack, p.ackedAt, p.excused = h.Ack, now, min(p.excused, max(t.wokeAt-h.Ack, 0))
	}
	p.window.heard(h.Sent, h.Ack, now)
	age := now - h.Ack
	return Receipt{Trusted: true, Prompt: age < promptAck, Age: age}, nil
}

// Silent ends contact with a node whose machine has fallen silent, or whose link has.
// Only an acknowledgement of something sent after now brings it back.
func (t *Table) Silent(id cluster.NodeID, now time.Duration) {
	t.peer(id).goneAt = now
}

// Gone ends contact with a node whose process has ended. Its machine said so, which shows that our own links work.
func (t *Table) Gone(id cluster.NodeID, now time.Duration) {
	p := t.peer(id)
	p.goneAt, p.endedUntil = now, now+timeout.Memory
}

func (p *peer) ended(now time.Duration) bool { return p.ack <= p.goneAt && now < p.endedUntil }

// Relinked notes that earlier packets, to or from a node, may have been lost with their connection.
func (t *Table) Relinked(id cluster.NodeID, now time.Duration) {
	t.peer(id).relinkedAt = now
}

// Advance moves to a new moment, with our own condition. It reports whether any
// node's standing changed.
func (t *Table) Advance(now time.Duration, own Condition) (changed bool) {
	// A node that does not run hears nothing. So no peer loses contact in fewer than Multiple of our rounds.
	absence := max(now-t.now-timeout.Contact/timeout.Multiple, 0)
	t.now = now
	if absence > 0 {
		t.wokeAt = now
	}
	if own != t.self.condition {
		t.self.condition, changed = own, true
		for _, p := range t.peers {
			p.owed = p.owed || now < p.watchesUntil
		}
	}
	t.self.setLive(own.Fit, now)

	watched, heard, silent := 0, 0, 0
	bearWith := t.anyLost || t.anyBehind
	t.anyLost, t.anyBehind = false, !own.Ready
	for _, p := range t.peers {
		if p.ack >= p.suspectedAt || now >= p.suspectedUntil {
			p.suspectedAt = 0
		}
		p.excused = min(p.excused+absence, now-p.ack)
		inContact := p.ack > p.goneAt && (now < p.ack+p.excused+timeout.Contact && p.inContact || now < p.ack+timeout.Contact || bearWith && p.onlyLate(now))
		live := inContact && p.condition.Fit
		changed = changed || inContact != p.inContact || live != p.live
		p.inContact = inContact
		p.setLive(live, now)
		p.window.roundBegins(now)
		if p.watched {
			watched++
			if inContact {
				heard++
			} else if !p.ended(now) {
				silent++
			}
		}
		t.anyLost = t.anyLost || p.watched && p.lost(now)
		t.anyBehind = t.anyBehind || p.watched && !p.condition.Ready
	}
	t.alone = watched > 0 && heard == 0
	t.isolated = t.alone && 2*silent > watched+1
	return changed
}

func (p *peer) setLive(live bool, now time.Duration) {
	if live && !p.live {
		p.liveSince = now
	}
	if live || p.live {
		p.liveUntil = now
	}
	p.live = live
}

// onlyLate reports whether a peer's acknowledgements are old, and yet have never stopped coming. It is
// overloaded then, or its link is. While another is lost or catching up, nobody is likely to do better in its place.
func (p *peer) onlyLate(now time.Duration) bool {
	return p.inContact && now < p.ackedAt+timeout.Contact && now < p.ack+maxLateness
}

func (p *peer) lost(now time.Duration) bool { return now >= p.liveUntil+lostTime }

// Due appends the peers that must be sent a packet now, even an empty one.
func (t *Table) Due(nodes []cluster.NodeID) []cluster.NodeID {
	for _, p := range t.peers {
		regular := p.watched || p.suspectedAt != 0 || t.now < p.watchesUntil
		if p.owed || regular && (p.lastSent == 0 || t.now.Truncate(timeout.Heartbeat) > p.lastSent) {
			nodes = append(nodes, p.id)
		}
	}
	return nodes
}

// Heartbeat returns the heartbeat for a packet sent now, less its clock reading.
func (t *Table) Heartbeat(to cluster.NodeID, synced uint64) Heartbeat {
	p := t.peer(to)
	p.lastSent, p.owed = t.now, false
	return Heartbeat{
		Mark:      t.identity.Mark(synced),
		Witnessed: p.witnessed,
		Cleared:   p.cleared,
		Sent:      t.now,
		Ack:       p.theirSent,
		Watching:  p.watched || p.suspectedAt != 0,
		Condition: t.self.condition,
	}
}
