package wire

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/base/recycle"
	"github.com/parcelwise/waybill/internal/engine/liveness"
)

const version = 2

// Lanes is the number of sets that a node's shards are split into, to be worked
// on side by side. It is the same on all nodes, so a section goes to its lane unread.
const Lanes = 16

// LaneOf returns the lane of a shard.
func LaneOf(shard uint32) int { return int(shard % Lanes) }

const (
	// maxKeptSize bounds the buffer that an outbox keeps for a peer between rounds.
	maxKeptSize = 128 << 10
	// headerRoom is enough for the version and a heartbeat.
	headerRoom = 256
)

// Outbox gathers one lane's messages during a round.
type Outbox struct {
	Limits *limit.Table
	// sections is indexed by node.
	sections [][]byte
	// To lists the nodes that have messages waiting. The caller resets it once it has packed them.
	To []cluster.NodeID
	// Dropped lists those that a message was left out for, as their sections were full. The caller resets it too.
	Dropped []cluster.NodeID
}

// Send adds a message for a node.
func (o *Outbox) Send(to cluster.NodeID, m *Message) {
	if o.open(to) {
		o.sections[to] = appendMessage(o.sections[to], m)
	}
}

// SendRaft is Send for a message between replicas.
func (o *Outbox) SendRaft(to cluster.NodeID, shard uint32, m *RaftMessage) {
	if o.open(to) {
		o.sections[to] = appendRaft(codec.AppendUint(append(o.sections[to], byte(Raft)), shard), m)
	}
}

// open reports whether a node's section has room for another message.
func (o *Outbox) open(to cluster.NodeID) bool {
	for len(o.sections) <= int(to) {
		o.sections = append(o.sections, nil)
	}
	section := o.sections[to]
	if len(section) == 0 {
		o.To = append(o.To, to)
	}
	full := o.Limits.Reached(limit.SectionBytes, len(section))
	if full && !slices.Contains(o.Dropped, to) {
		o.Dropped = append(o.Dropped, to)
	}
	return !full
}

// Size returns the bytes that wait for a node.
func (o *Outbox) Size(to cluster.NodeID) int { return len(o.section(to)) }

func (o *Outbox) section(to cluster.NodeID) []byte {
	if int(to) >= len(o.sections) {
		return nil
	}
	return o.sections[to]
}

// Pack returns a new packet for a node, and takes its messages out of the outboxes.
func Pack(to cluster.NodeID, heartbeat *liveness.Heartbeat, outboxes *[Lanes]Outbox) []byte {
	size := headerRoom
	for lane := range outboxes {
		if n := len(outboxes[lane].section(to)); n > 0 {
			size += 1 + binary.MaxVarintLen32 + n
		}
	}
	packet := heartbeat.Append(append(recycle.Get(size)[:0], version))
	for lane := range outboxes {
		outbox := &outboxes[lane]
		section := outbox.section(to)
		if len(section) == 0 {
			continue
		}
		packet = codec.AppendBytes(append(packet, byte(lane)), section)
		outbox.sections[to] = section[:0]
		if cap(section) > maxKeptSize {
			outbox.sections[to] = nil
		}
	}
	return packet
}

// Packet is a packet taken apart. Its sections share the packet's bytes.
type Packet struct {
	Heartbeat liveness.Heartbeat
	Sections  [Lanes][]byte
}

// Unpack reads what Pack wrote.
func Unpack(data []byte) (Packet, error) {
	r := codec.NewReader(data)
	if got := r.Uint(); got != version {
		return Packet{}, fmt.Errorf("a packet has version %d, and this node speaks %d", got, version)
	}
	packet := Packet{Heartbeat: liveness.ReadHeartbeat(&r)}
	for r.More() {
		lane := r.Uint()
		if lane >= Lanes {
			r.Fail()
			break
		}
		packet.Sections[lane] = r.Bytes()
	}
	return packet, r.Err()
}
