package node

import (
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/recycle"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/model/call"
)

// inbox gathers the next round's input from all goroutines.
type inbox struct {
	// wake holds a token while there may be input.
	wake chan struct{}
	// maxPacketBytes is where peers' connections stop being read.
	maxPacketBytes int

	mu struct {
		sync.Mutex
		next        core.Input
		callsSince  time.Time
		packetBytes int
		closed      bool
	}
	roomForPackets sync.Cond
}

func (b *inbox) init(maxPacketBytes int) {
	b.wake, b.maxPacketBytes = make(chan struct{}, 1), maxPacketBytes
	b.roomForPackets.L = &b.mu
}

func (b *inbox) signal() {
	select {
	case b.wake <- struct{}{}:
	default:
	}
}

// add changes the next round's input, and asks for that round.
func (b *inbox) add(change func(*core.Input)) {
	b.mu.Lock()
	change(&b.mu.next)
	b.mu.Unlock()
	b.signal()
}

func (b *inbox) addDone(done func()) {
	b.add(func(in *core.Input) { in.Done = append(in.Done, done) })
}

// addCalls needs no bound, as the port has one on the calls that are open.
func (b *inbox) addCalls(calls []*call.Call) {
	b.add(func(in *core.Input) {
		if len(in.Calls) == 0 {
			b.mu.callsSince = time.Now()
		}
		in.Calls = append(in.Calls, calls...)
	})
}

// addPacket waits for room.
func (b *inbox) addPacket(from cluster.NodeID, data []byte) {
	b.add(func(in *core.Input) {
		for b.mu.packetBytes > b.maxPacketBytes && !b.mu.closed {
			b.roomForPackets.Wait()
		}
		b.mu.packetBytes += len(data)
		in.Packets = append(in.Packets, core.Packet{From: from, Data: data})
	})
}

// addCollected is for the rounds' own goroutine, which would wait for room for ever.
func (b *inbox) addCollected(from cluster.NodeID, data []byte) {
	b.add(func(in *core.Input) { in.Packets = append(in.Packets, core.Packet{From: from, Data: data}) })
}

// swap takes the gathered input, in exchange for the last round's, whose memory it reuses.
// That includes the packets' bytes, so the core must have kept none of them.
func (b *inbox) swap(in *core.Input) {
	for _, packet := range in.Packets {
		recycle.Put(packet.Data)
	}
	clear(in.Calls)
	clear(in.Packets)
	clear(in.Done)
	empty := core.Input{Calls: in.Calls[:0], Packets: in.Packets[:0], Done: in.Done[:0]}

	b.mu.Lock()
	*in, b.mu.next = b.mu.next, empty
	b.mu.packetBytes = 0
	b.roomForPackets.Broadcast()
	since := b.mu.callsSince
	b.mu.Unlock()

	// The core counts a call's time from its first round, and would take those that lay here through a pause for new ones.
	if len(in.Calls) > 0 && time.Since(since) >= timeout.Call {
		for _, c := range in.Calls {
			c.Refuse(api.Cause_TIMED_OUT, "this node was held up: retry the same id")
		}
		clear(in.Calls)
		in.Calls = in.Calls[:0]
	}
}

// depth returns what waits for a round.
func (b *inbox) depth() (calls, packetBytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.mu.next.Calls), b.mu.packetBytes
}

func (b *inbox) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.mu.closed = true
	b.roomForPackets.Broadcast()
}
