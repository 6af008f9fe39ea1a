package sim

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/engine/core"
)

const maxNodes = 11

// network is the links between machines, by the ids of sender and receiver.
type network [maxNodes + 1][maxNodes + 1]link

// link is one direction between two machines.
type link struct {
	// cuts counts the faults that block it.
	cuts int
	// last is the latest packet that was sent on it, even if it was lost.
	last []byte
	// Until slowUntil it carries only rate bytes a second, and those so far take it until busyUntil.
	rate                 int
	slowUntil, busyUntil time.Duration
	// behind, if set, is another link whose rate and queue this one shares. Only runs under load heed it.
	behind *link
	// late is added to each packet's way.
	late time.Duration
}

func (n *network) isCut(from, to *machine) bool { return n[from.id][to.id].cuts > 0 }

// cut blocks one direction for a while.
func (w *world) cut(from, to *machine, d time.Duration) {
	if from == to {
		return
	}
	w.logf("%v to %v is cut for %v", from, to, d)
	l := &w.network[from.id][to.id]
	l.cuts++
	w.after(d, func() { l.cuts = max(l.cuts-1, 0) })
}

// slow lets one direction carry only so many bytes a second for a while. The rest queue without bound.
func (w *world) slow(from, to *machine, rate int, d time.Duration) {
	w.logf("%v to %v carries %d bytes a second for %v", from, to, rate, d)
	l := &w.network[from.id][to.id]
	l.rate, l.slowUntil, l.busyUntil = rate, w.now+d, min(l.busyUntil, l.slowUntil)
}

// isolate cuts a machine off from all the others, both ways.
func (w *world) isolate(m *machine, d time.Duration) {
	for _, other := range w.machines {
		w.cut(m, other, d)
		w.cut(other, m, d)
	}
}

// delay returns how long a packet takes. Each draws its own, so packets overtake each other.
func (w *world) delay() time.Duration {
	delay := w.dice.between(w.shape.latency/10, w.shape.latency)
	if !w.calm && w.dice.chance(w.shape.lateness) {
		delay += w.dice.upTo(15 * time.Second)
	}
	return delay
}

// carry calls arrive for each copy of a message that gets through.
func (w *world) carry(arrive func()) {
	if w.calm || !w.dice.chance(w.shape.loss) {
		w.after(w.delay(), arrive)
	}
	if !w.calm && w.dice.chance(w.shape.copying) {
		w.after(w.delay()+w.dice.upTo(2*time.Second), arrive)
	}
}

func (w *world) send(from, to *machine, packet []byte) {
	w.addToDigest(packet)
	w.inspectPacket(from, to, packet)
	w.network[from.id][to.id].last = packet
	if w.network.isCut(from, to) {
		return
	}
	var told news
	if from.process != nil {
		told = from.process.heard
	}
	told[from.id] = w.now
	arrive := func() {
		p := to.process
		if p == nil {
			return
		}
		p.heard.add(&told)
		p.input.Packets = append(p.input.Packets, core.Packet{From: from.id, Data: slices.Clone(packet)})
		p.wake()
	}
	if l := &w.network[from.id][to.id]; w.now < l.slowUntil {
		l.busyUntil = max(l.busyUntil, w.now) + time.Duration(len(packet))*time.Second/time.Duration(l.rate)
		w.after(min(l.busyUntil, l.slowUntil)-w.now, func() { w.carry(arrive) })
	} else if l.late != 0 {
		w.after(l.late, func() { w.carry(arrive) })
	} else {
		w.carry(arrive)
	}
}
