package clock

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// In a large cluster a panel stands for a majority. But a few that are cut off can fill one, and their clocks may run fast together.
// So such a cluster calls the roll: each node that has reached the time called adds itself, and passes the roll on.
// Once most of all are on it, that time is borne out, and the next is called. A panel proves nothing much beyond it.

const (
	// rollStep, in µs, has nodes that call the next time at about once call the same.
	rollStep = 250_000
	// rollSlack, in µs, is how far a panel may prove beyond the roll, which takes some heartbeats to go round.
	rollSlack = 1_000_000
	// rollOverdue is when the nodes that watch each other seem not to link most of all, and others are asked.
	rollOverdue = timeout.Longest
)

// Roll is how far a roll call has got. Its times are cluster times.
type Roll struct {
	// Borne has been reached by a majority of all nodes, and Called by those whose ids are set in Present.
	Borne, Called int64
	Present       []byte
}

// Append appends the encoding to buf.
func (r *Roll) Append(buf []byte) []byte {
	return codec.AppendBytes(codec.AppendUint(codec.AppendUint(buf, r.Borne), r.Called), r.Present)
}

// ReadRoll reads what Append wrote. The result shares the reader's memory.
func ReadRoll(r *codec.Reader) Roll {
	return Roll{Borne: int64(r.Uint()), Called: int64(r.Uint()), Present: r.Bytes()}
}

func (r *Roll) call(time int64) { r.Called, r.Present = time, r.Present[:0] }

func (r *Roll) add(at int, bits byte) {
	for len(r.Present) <= at {
		r.Present = append(r.Present, 0)
	}
	r.Present[at] |= bits
}

func (r *Roll) hasMost(nodes []cluster.Node) bool {
	count := 0
	for _, node := range nodes {
		if at := int(node.ID / 8); at < len(r.Present) {
			count += int(r.Present[at] >> (node.ID % 8) & 1)
		}
	}
	return 2*count > len(nodes)
}

// rollCall is a node's part in that.
type rollCall struct {
	Roll
	on bool
	// borneAt is when Borne last moved on, and told when each peer was last given the roll.
	borneAt time.Duration
	told    map[cluster.NodeID]time.Duration
}

// CallRoll takes the roll a step further, if the cluster needs one. It is for when all nodes can read it.
func (c *Clock) CallRoll(self cluster.NodeID, nodes []cluster.Node) {
	r, now := &c.roll, c.time()
	if len(nodes) <= panelSize || !c.known {
		*r = rollCall{}
		return
	}
	if !r.on {
		r.on, r.borneAt, r.told = true, c.mono, make(map[cluster.NodeID]time.Duration)
	}
	if r.hasMost(nodes) {
		c.bear(r.Called)
	}
	// The node's time may have been put back.
	r.Borne = min(r.Borne, now+tolerance)
	if r.Called <= r.Borne || r.Called > now+tolerance {
		r.call(now - now%rollStep)
	}
	if now >= r.Called {
		r.add(int(self/8), 1<<(self%8))
	}
}

func (c *Clock) bear(time int64) {
	if time > c.roll.Borne {
		c.roll.Borne, c.roll.borneAt = time, c.mono
	}
}

// RollFor returns the roll if a peer is due to be given it, which is far less often than it may get a packet. It is good until the next round.
func (c *Clock) RollFor(peer cluster.NodeID) Roll {
	if r := &c.roll; r.on && !c.within(r.told[peer], timeout.Heartbeat/2) {
		r.told[peer] = c.mono
		return r.Roll
	}
	return Roll{}
}

// TakeRoll adds a peer's roll to the node's own.
func (c *Clock) TakeRoll(theirs Roll) {
	r := &c.roll
	if !r.on {
		return
	}
	c.bear(theirs.Borne)
	if theirs.Called < r.Called || theirs.Called > c.time()+tolerance {
		return
	}
	if theirs.Called > r.Called {
		r.call(theirs.Called)
	}
	for at, bits := range theirs.Present {
		r.add(at, bits)
	}
}

// rollStalled reports whether there is a roll, and it has borne nothing out for so long.
func (c *Clock) rollStalled(d time.Duration) bool { return c.roll.on && c.mono-c.roll.borneAt > d }
