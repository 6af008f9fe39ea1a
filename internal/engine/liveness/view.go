package liveness

import (
	"fmt"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/storage/identity"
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

// Patience returns how long a node may acknowledge nothing and stay in contact. It grows with the load.
func (t *Table) Patience() time.Duration { return t.contact }

// Live reports whether a node is in contact and fit to own shards.
func (t *Table) Live(id cluster.NodeID) bool { return t.lookUp(id).live }

// LiveFor reports whether a node has been live for at least d without a break.
func (t *Table) LiveFor(id cluster.NodeID, d time.Duration) bool {
	p := t.lookUp(id)
	return p.live && t.now-p.liveSince >= d
}

// Recent reports whether a peer has acknowledged something so lately that it can hardly have died since.
func (t *Table) Recent(id cluster.NodeID) bool {
	return t.now-t.lookUp(id).ack < timeout.Heartbeat+t.contact/timeout.Multiple
}

// Trip returns how long a node has lately taken to acknowledge a packet.
func (t *Table) Trip(id cluster.NodeID) time.Duration { return t.lookUp(id).trip }

// Delay returns how long a node has lately taken to log something that we send it, and say so.
func (t *Table) Delay(id cluster.NodeID) time.Duration {
	p := t.lookUp(id)
	return max(p.trip, 2*p.pace.Round) + p.pace.Sync
}

// Wait returns how long work has lately waited at a node or on the way there, whichever is longer.
func (t *Table) Wait(id cluster.NodeID) time.Duration {
	p := t.lookUp(id)
	return max(p.pace.Round+p.pace.Sync, p.trip-p.window.distance)
}

// Pace returns what a node last measured of itself.
func (t *Table) Pace(id cluster.NodeID) Pace { return t.lookUp(id).pace }

// Acked reports whether a peer has had all that we sent it before a time.
func (t *Table) Acked(id cluster.NodeID, sent time.Duration) bool { return t.lookUp(id).ack >= sent }

// Down reports whether a node is known not to be live. Of a node that we do not
// watch or suspect, silence tells nothing.
func (t *Table) Down(id cluster.NodeID) bool {
	p := t.lookUp(id)
	return !p.live && (p.watched || p.ended(t.now) || p.suspectedAt != 0 && t.now-p.suspectedAt >= timeout.Silence)
}

// LostSince reports whether something sent to a node at that time, or its answer, may have been lost.
// A loss shows only by a later packet, so a node that is not watched must be suspected meanwhile.
func (t *Table) LostSince(id cluster.NodeID, sent time.Duration) bool {
	return t.lookUp(id).lostAt > sent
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

// Format returns the one that a node had in use by its last packet.
func (t *Table) Format(id cluster.NodeID) cluster.Format { return t.lookUp(id).format }

// Mark returns the latest that we have believed of a node.
func (t *Table) Mark(id cluster.NodeID) identity.Mark { return t.lookUp(id).witnessed.Mark }

// Agreed returns the nonce of the last run of a node that has passed our marks, and we its, since we started. It is 0 if none has.
func (t *Table) Agreed(id cluster.NodeID) uint64 { return t.lookUp(id).agreed }

// Estranged reports whether a node's last packet came from a run that we have not agreed with.
func (t *Table) Estranged(id cluster.NodeID) bool {
	return t.lookUp(id).claims.Disk != 0 && t.lookUp(id).claims.Boot.Nonce != t.Agreed(id)
}

// Answered reports whether a node has shown us, since we started, the mark that it remembers.
func (t *Table) Answered(id cluster.NodeID) bool { return t.lookUp(id).answered }

// AckedSince reports whether a node has acknowledged something that we sent at or after a time. Its Condition is then no older.
func (t *Table) AckedSince(id cluster.NodeID, at time.Duration) bool { return t.lookUp(id).ack >= at }

// Accepted reports whether a node has believed a packet of this run, or is retired, and may not until the catalog works.
func (t *Table) Accepted(id cluster.NodeID) bool {
	p := t.lookUp(id)
	return p.ack != 0 || p.retired
}

// Alone reports whether we watch some nodes and are in contact with none.
func (t *Table) Alone() bool { return t.alone }

// Isolated reports whether we are alone, and the others may be going on without us. They
// cannot if too many of them are known to have ended, and a client then has nowhere better to go.
func (t *Table) Isolated() bool { return t.isolated }

// Overrun reports whether this node has given its shards away, and is still too slow even to forward calls.
func (t *Table) Overrun() bool {
	return t.outlier.overrun || t.remote.sendsAway(t.now, t.self.pace.Link)
}

// Unwanted reports whether clients that have a choice should stay away. It is true whenever Overrun is, and does not come and go as that may.
func (t *Table) Unwanted() bool {
	return t.outlier.overrun || t.outlier.unwanted(t.now) || t.remote.unwanted(t.now, t.self.pace.Link)
}

// Streams takes whether this node sends snapshots that can wait, and returns whether they should, as they may be what makes its links late.
func (t *Table) Streams(some bool) (hold bool) {
	t.remote.streaming = some
	return t.remote.suspect()
}

// LinksLate reports whether most of this node's links are late or full, whoever is to blame.
func (t *Table) LinksLate() bool { return t.meter.smoothed.Link >= leastLateness }

// Remote reports whether this node has given its shards away because of its links.
func (t *Table) Remote() bool { return t.remote.slow() }

// SlowBecause says why this node has found itself slow, if it has.
func (t *Table) SlowBecause() string {
	if t.outlier.slow() {
		return t.outlier.reason
	} else if t.remote.slow() {
		return fmt.Sprintf("most of its links were full or late, by %v, and its peers' were not", t.remote.lateBy.Round(time.Millisecond))
	}
	return ""
}

// StallTime returns how long our disk may end no sync before we count as unfit. It goes by
// what the others would take without us, since giving up our shards may only add elections.
func (t *Table) StallTime() time.Duration {
	if !t.others.able {
		return timeout.Longest
	}
	return timeout.Scaled(timeout.Contact, t.others.delay())
}
