package peer

import "sync/atomic"

// Stats are totals since New, over all nodes. Bytes are those of packets,
// without framing; streams are not counted.
type Stats struct {
	PacketsSent     uint64 // handed to the kernel, which is not to say delivered
	BytesSent       uint64
	PacketsReceived uint64
	BytesReceived   uint64

	DroppedFull        uint64 // packets for which the queue had no room
	DroppedUnreachable uint64 // packets given up for want of a connection

	Flushes    uint64 // groups of packets that were written together
	Connects   uint64 // links that this node dialed and opened
	Strands    uint64 // connections that it added to links that lose packets
	BadPackets uint64 // frames that failed their checks; each breaks its link
}

type counters struct {
	packetsSent, bytesSent          atomic.Uint64
	packetsReceived, bytesReceived  atomic.Uint64
	droppedFull, droppedUnreachable atomic.Uint64
	flushes, connects, badPackets   atomic.Uint64
	strands                         atomic.Uint64
}

// Stats returns the counters.
func (l *Links) Stats() Stats {
	c := &l.counters
	return Stats{
		PacketsSent:        c.packetsSent.Load(),
		BytesSent:          c.bytesSent.Load(),
		PacketsReceived:    c.packetsReceived.Load(),
		BytesReceived:      c.bytesReceived.Load(),
		DroppedFull:        c.droppedFull.Load(),
		DroppedUnreachable: c.droppedUnreachable.Load(),
		Flushes:            c.flushes.Load(),
		Connects:           c.connects.Load(),
		Strands:            c.strands.Load(),
		BadPackets:         c.badPackets.Load(),
	}
}
