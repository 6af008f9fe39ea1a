package wire

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/base/prefetch"
	"github.com/parcelwise/waybill/internal/base/recycle"
	"github.com/parcelwise/waybill/internal/engine/liveness"
)

// A packet begins with the format in use, whatever it holds. So a program that is too old for its cluster
// hears nothing, and can't own a shard or take an entry that it would misread.
// The rarer parts of a heartbeat go in notes, which are numbered after the sections, and left out if they have nothing to say.
const (
	takenNote = Sections + iota
	tableNote
	retiredNote
	lineageNote
	drawnNote
	linkNote
	reachNote
	keepersNote
	mailNote
	closedNote
)

// Sections is the number of parts that a packet's messages are sorted into, by their shards. It is the same on all
// nodes, and each of a node's lanes has whole sections, so a section goes to its lane unread.
const Sections = 16

// SectionOf returns the section of a shard.
func SectionOf(shard uint32) int { return int(shard % Sections) }

const (
	// maxKeptSize bounds the buffer that an outbox keeps for a peer between rounds.
	maxKeptSize = 128 << 10
	// prefetchSize is how much is fetched for a section's next message.
	prefetchSize = 256
	// headerRoom is enough for the format and a heartbeat.
	headerRoom = 256
)

// Outbox gathers one lane's messages during a round.
type Outbox struct {
	Limits *limit.Table
	nodes  []unpacked
	// To lists the nodes that have messages waiting. The caller resets it once it has packed them.
	To []cluster.NodeID
	// Dropped lists those that a message was left out for, as their sections were full. The caller resets it too.
	Dropped []cluster.NodeID
}

// unpacked is what waits for one node.
type unpacked struct {
	size     int
	sections [Sections][]byte
}

// Send adds a message for a node.
func (o *Outbox) Send(to cluster.NodeID, m *Message) {
	if u, i := o.open(to, m.Shard); u != nil {
		u.set(i, appendMessage(u.sections[i], m))
	}
}

// SendAlong is Send for a node whose packet is about to be packed, so it does not list the node in To.
func (o *Outbox) SendAlong(to cluster.NodeID, m *Message) {
	listed := len(o.To)
	o.Send(to, m)
	o.To = o.To[:listed]
}

// SendRaft is Send for a message between replicas.
func (o *Outbox) SendRaft(to cluster.NodeID, shard uint32, m *RaftMessage) {
	if u, i := o.open(to, shard); u != nil {
		u.set(i, appendRaft(codec.AppendUint(append(u.sections[i], byte(Raft)), shard), m))
	}
}

// open returns where a shard's next message goes, or nil if its section is full.
func (o *Outbox) open(to cluster.NodeID, shard uint32) (u *unpacked, section int) {
	for len(o.nodes) <= int(to) {
		o.nodes = append(o.nodes, unpacked{})
	}
	u, section = &o.nodes[to], SectionOf(shard)
	if u.size == 0 {
		o.To = append(o.To, to)
	}
	if !o.Limits.Reached(limit.SectionBytes, len(u.sections[section])) {
		return u, section
	}
	if !slices.Contains(o.Dropped, to) {
		o.Dropped = append(o.Dropped, to)
	}
	return nil, 0
}

func (u *unpacked) set(section int, messages []byte) {
	u.size += len(messages) - len(u.sections[section])
	u.sections[section] = messages
	prefetch.After(messages, prefetchSize)
}

// Size returns the bytes that wait for a node.
func (o *Outbox) Size(to cluster.NodeID) int {
	if int(to) >= len(o.nodes) {
		return 0
	}
	return o.nodes[to].size
}

// Pack returns a packet for a node, in memory from package recycle, and takes its messages out of the outboxes.
// No two of those may have messages of one section.
func Pack(to cluster.NodeID, heartbeat *liveness.Heartbeat, outboxes []Outbox) []byte {
	size := headerRoom + len(heartbeat.Clock.Table) + len(heartbeat.Mail) + Sections*(1+binary.MaxVarintLen32)
	for i := range outboxes {
		size += outboxes[i].Size(to)
	}
	packet := appendHeader(recycle.Get(size)[:0], heartbeat)
	for i := range outboxes {
		if outboxes[i].Size(to) > 0 {
			packet = outboxes[i].nodes[to].moveTo(packet)
		}
	}
	return packet
}

func appendHeader(buf []byte, h *liveness.Heartbeat) []byte {
	buf = h.Append(codec.AppendUint(buf, max(h.Format, cluster.BaseFormat)))
	if h.Pace.Taken != 0 {
		buf = codec.AppendUint(append(buf, takenNote), h.Pace.Taken)
	}
	if h.Pace.Link != 0 {
		buf = codec.AppendUint(append(buf, linkNote), h.Pace.Link)
	}
	if len(h.Reach.Clogged) > 0 {
		buf = h.Reach.Append(append(buf, reachNote))
	}
	if g := h.Lineage; g.Last != 0 {
		buf = codec.AppendFixed(codec.AppendFixed(append(buf, lineageNote), g.Last), g.Welcome)
	}
	if h.Retired {
		buf = append(buf, retiredNote)
	}
	if len(h.Clock.Table) > 0 {
		buf = codec.AppendBytes(append(buf, tableNote), h.Clock.Table)
	}
	if h.Clock.Drawn {
		buf = append(buf, drawnNote)
	}
	if h.Keepers != 0 {
		buf = codec.AppendUint(append(buf, keepersNote), h.Keepers)
	}
	if len(h.Mail) > 0 {
		buf = codec.AppendBytes(append(buf, mailNote), h.Mail)
	}
	if h.Closed {
		buf = append(buf, closedNote)
	}
	return buf
}

func (u *unpacked) moveTo(packet []byte) []byte {
	for i := 0; u.size > 0; i++ {
		section := u.sections[i]
		if len(section) == 0 {
			continue
		}
		packet = codec.AppendBytes(append(packet, byte(i)), section)
		if cap(section) > maxKeptSize {
			section = nil
		}
		u.set(i, section[:0])
	}
	return packet
}

// Packet is a packet taken apart. Its sections share the packet's bytes.
type Packet struct {
	Heartbeat liveness.Heartbeat
	Sections  [Sections][]byte
}

// Unpack reads what Pack wrote.
func Unpack(data []byte) (Packet, error) {
	r := codec.NewReader(data)
	format := cluster.Format(r.Uint())
	if format < cluster.BaseFormat || format > cluster.Format10 {
		return Packet{}, fmt.Errorf("a packet has format %d, and this node reads only %d to %d", format, cluster.BaseFormat, cluster.Format10)
	}
	packet := Packet{Heartbeat: liveness.ReadHeartbeat(&r)}
	h := &packet.Heartbeat
	h.Format = format
	for r.More() {
		switch part := r.Uint(); {
		case part < Sections:
			packet.Sections[part] = r.Bytes()
		case part == takenNote:
			h.Pace.Taken = r.Uint()
		case part == linkNote:
			h.Pace.Link = time.Duration(r.Uint())
		case part == reachNote:
			h.Reach = liveness.ReadReach(&r)
		case part == lineageNote:
			h.Lineage = cluster.Greeting{Last: r.Fixed(), Welcome: r.Fixed()}
		case part == retiredNote:
			h.Retired = true
		case part == tableNote:
			h.Clock.Table = r.Bytes()
		case part == drawnNote:
			h.Clock.Drawn = true
		case part == keepersNote:
			h.Keepers = r.Uint()
		case part == mailNote:
			h.Mail = r.Bytes()
		case part == closedNote:
			h.Closed = true
		default:
			r.Fail()
		}
	}
	return packet, r.Err()
}
