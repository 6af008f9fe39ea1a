package liveness

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// The methods in this file only read, so many goroutines may call them between
// changes to the table.

var stranger = peer{window: newWindow()}

func (t *Table) lookUp(id cluster.NodeID) *peer {
	if int(id) < len(t.byID) && t.byID[id] != nil {
		return t.byID[id]
	}
	return &stranger
}

// InContact reports whether packets flow both ways between us and a node.
func (t *Table) InContact(id cluster.NodeID) bool { return t.lookUp(id).inContact }

// Live reports whether a node is in contact and fit to own shards.
func (t *Table) Live(id cluster.NodeID) bool { return t.lookUp(id).live }

// LiveFor reports whether a node has been live for at least d without a break.
func (t *Table) LiveFor(id cluster.NodeID, d time.Duration) bool {
	p := t.lookUp(id)
	return p.live && t.now-p.liveSince >= d
}

// Prompt reports whether a peer has acknowledged something that we sent only a moment ago.
func (t *Table) Prompt(id cluster.NodeID) bool { return t.now-t.lookUp(id).ack < promptAck }

// Acked reports whether a peer has had all that we sent it before a time.
func (t *Table) Acked(id cluster.NodeID, sent time.Duration) bool { return t.lookUp(id).ack >= sent }

// Down reports whether a node is known not to be live. Of a node that we do not
// watch or suspect, silence tells nothing.
func (t *Table) Down(id cluster.NodeID) bool {
	p := t.lookUp(id)
	return !p.live && (p.watched || p.ended(t.now) || p.suspectedAt != 0 && t.now-p.suspectedAt >= suspectTime)
}

// RelinkedSince reports whether something sent to a node at that time, or its
// answer, may have been lost with a connection that has since been replaced.
func (t *Table) RelinkedSince(id cluster.NodeID, sent time.Duration) bool {
	return t.lookUp(id).relinkedAt > sent
}

// Condition returns what a node last said of itself.
func (t *Table) Condition(id cluster.NodeID) Condition { return t.lookUp(id).condition }

// Disk returns the disk that a node in contact runs on, or else 0.
func (t *Table) Disk(id cluster.NodeID) cluster.DiskID {
	if p := t.lookUp(id); p.inContact {
		return p.witnessed.Disk
	}
	return 0
}

// Answered reports whether a node has shown us, since we started, the mark that it remembers.
func (t *Table) Answered(id cluster.NodeID) bool { return t.lookUp(id).answered }

// AllAnswered reports whether every watched node has answered.
func (t *Table) AllAnswered() bool {
	for _, p := range t.peers {
		if p.watched && !p.answered {
			return false
		}
	}
	return true
}

// Alone reports whether we watch some nodes and are in contact with none.
func (t *Table) Alone() bool { return t.alone }

// Isolated reports whether we are alone, and the others may be going on without us. They
// cannot if too many of them are known to have ended, and a client then has nowhere better to go.
func (t *Table) Isolated() bool { return t.isolated }

// MostCouldTakeOver reports whether over half of the nodes that we watch are live, with disks
// that are not slow. If not, our shards are likely to need us for their majorities.
func (t *Table) MostCouldTakeOver() bool {
	watched, able := 0, 0
	for _, p := range t.peers {
		if !p.watched {
			continue
		}
		watched++
		if p.live && !p.condition.Slow {
			able++
		}
	}
	return 2*able > watched
}

// Lost reports whether a node has been away or unfit for long enough that its shards must do without it.
func (t *Table) Lost(id cluster.NodeID) bool { return t.lookUp(id).lost(t.now) }

// AnyLost reports whether any node that we watch is lost. Only then are links spared. With
// replicas to spare, a full link may end a lease, so that nodes with better links take over.
func (t *Table) AnyLost() bool { return t.anyLost }
