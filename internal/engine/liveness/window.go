package liveness

import (
	"cmp"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

const (
	// queueTime is how long our packets may queue on a full link. The rest of the
	// lease is left for the way back, for lost packets and for slow rounds.
	queueTime = 100 * time.Millisecond
	// minWindow may be on its way whatever the link has carried lately.
	minWindow = 4 << 10
	// maxWindow is where a window starts, and stays until a link shows that it is full.
	maxWindow = 16 << 20
	// packetsPerWindow keeps a window from going in one packet. The peer's would
	// too, and each link would stand idle while its acknowledgement came by the other.
	packetsPerWindow = 4
	// maxUnacked bounds the packets that are told apart. Later ones are counted together.
	maxUnacked = 1024
	// maxDistance is the longest round trip that is put down to the route. Any more is late.
	maxDistance = timeout.Contact / timeout.Multiple
	// The rates of two clocks differ by less than one part in maxDrift.
	maxDrift = 1000
)

// window is how many bytes may be on their way to a peer without making its acknowledgements late.
//
// It answers to the time that packets spend on the way there. A queue on the way back is the
// peer's to cure. Slow rounds count only as far as the peer is slower than a majority, which can
// do without it. Otherwise processors are short, and holding finished work back would make that worse.
type window struct {
	size int
	// unacked has the packets on their way, oldest first, and inFlight their bytes.
	unacked  []sentPacket
	inFlight int
	// distance is the quickest round trip so far, which no queue is to blame for.
	distance time.Duration
	detour   detour
	// lag turns the peer's clock into ours, plus the quickest way back. It is as of heardAt.
	lag, heardAt time.Duration
}

type sentPacket struct {
	// at is when its round began, and left when the next one did, or 0.
	at, left time.Duration
	// inFlight includes the packet's own size.
	size, inFlight int
}

func newWindow() window { return window{size: maxWindow} }

func (w *window) sent(size int, now time.Duration) {
	w.inFlight += size
	if len(w.unacked) == maxUnacked {
		size += w.unacked[maxUnacked-1].size
		w.unacked = w.unacked[:maxUnacked-1]
	}
	w.unacked = append(w.unacked, sentPacket{at: now, size: size, inFlight: w.inFlight})
}

// roundBegins notes that the last round's packet has left.
func (w *window) roundBegins(now time.Duration) {
	if n := len(w.unacked); n > 0 && w.unacked[n-1].left == 0 {
		w.unacked[n-1].left = now
	}
}

// heard takes a heartbeat's times, and how much later it came than a majority's do.
// Packets up to the acknowledged one have arrived, or never will.
func (w *window) heard(theirSent, ack, held, now, delay time.Duration) {
	if w.heardAt == 0 {
		w.lag = now - theirSent
	}
	w.lag, w.heardAt = min(now-theirSent, w.lag+(now-w.heardAt)/maxDrift), now

	count, size := 0, 0
	for ; count < len(w.unacked) && w.unacked[count].at <= ack; count++ {
		size += w.unacked[count].size
	}
	if count == 0 {
		return
	}
	acked := w.unacked[count-1]
	w.unacked = slices.Delete(w.unacked, 0, count)
	w.inFlight -= size
	if trip := now - acked.at; w.distance == 0 || trip < w.distance {
		w.distance = min(trip, maxDistance)
	}

	// The next packet had been on its way for this long when the peer still lacked it.
	var way time.Duration
	if len(w.unacked) > 0 && w.unacked[0].left != 0 {
		way = theirSent + w.lag - w.unacked[0].left - w.detour.length
	}
	allowed := w.distance + queueTime
	took := theirSent - held + w.lag - cmp.Or(acked.left, acked.at)
	if carried := w.detour.note(acked, now, took-w.distance, way > allowed); carried > 0 {
		w.size = max(w.size, carried)
	} else if delay = max(delay, way); delay > allowed {
		w.size = min(w.size, minWindow+int(float64(acked.inFlight)*float64(allowed)/float64(delay)))
	} else {
		// Other pairs of nodes may share the link, so it grows by only half in a round trip.
		w.size = min(w.size+size/2, maxWindow)
	}
}

// full reports whether it is the window that bounds what is sent.
func (w *window) full() bool { return 2*w.inFlight > w.size }

func (w *window) room() int {
	if w.detour.closedAt != 0 {
		return 0
	}
	return min(w.size-w.inFlight, w.size/packetsPerWindow)
}

// Sent counts a packet that was headed by the latest Heartbeat for a node.
func (t *Table) Sent(to cluster.NodeID, size int) { t.peer(to).window.sent(size, t.now) }

// Room returns how large the next packet to a node should be at most, which may be less than nothing.
func (t *Table) Room(to cluster.NodeID) int { return t.lookUp(to).window.room() }
