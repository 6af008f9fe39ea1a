package peer

import (
	"slices"
	"time"
)

const (
	// maxQueued is the size at which a queue stops taking packets. The last
	// one may pass it, so a packet of any size has a chance.
	maxQueued = 32 << 20

	// packetOverhead is charged for each packet, to bound their number too.
	packetOverhead = 64
)

type queued struct {
	packet []byte
	since  time.Time
}

// queue holds the packets that wait for one node.
type queue struct {
	packets []queued
	size    int
}

func (q *queue) push(packet []byte, now time.Time) bool {
	if q.size >= maxQueued {
		return false
	}
	q.packets = append(q.packets, queued{packet, now})
	q.size += len(packet) + packetOverhead
	return true
}

// takeAll empties the queue, which goes on in the memory of spent.
func (q *queue) takeAll(spent []queued) []queued {
	taken := q.packets
	q.packets, q.size = spent[:0], 0
	return taken
}

// dropBefore drops the packets queued before limit, and counts them.
func (q *queue) dropBefore(limit time.Time) (dropped int) {
	for dropped < len(q.packets) && q.packets[dropped].since.Before(limit) {
		q.size -= len(q.packets[dropped].packet) + packetOverhead
		dropped++
	}
	q.packets = slices.Delete(q.packets, 0, dropped)
	return dropped
}
