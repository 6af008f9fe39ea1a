package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/engine/owner"
	"github.com/parcelwise/waybill/internal/storage/state"
)

const (
	// maxQueued is the most that waits for a link, as in package peer.
	maxQueued = 32 << 20
	// roundPace is the least time between rounds that package pace chooses for a busy node.
	roundPace = 3 * time.Millisecond
)

// health is what the triggers have done to a machine.
type health struct {
	speed float64
	// slowSync is added to each sync.
	slowSync time.Duration
	// dark means that the machine answers nothing, not even with a reset.
	dark bool
}

// chargedNode is a process whose work takes time. It is the core's Host in place of the process.
//
// A round runs in an instant, as ever. But nothing that it sends, answers or asks
// of the disk leaves before the processors have paid for it, and no other round starts.
type chargedNode struct {
	*process
	run    *loadRun
	costs  *costs
	health *health
	cpu    cpu
	port   port
	// started is set once it has paid for its start-up.
	started bool
	// took is the last round's time, and longestRound the most since the node was last described.
	took, longestRound time.Duration
	// forwards is the core's count of them at that time.
	forwards uint64

	// paidFor is the core's figures after the last round.
	paidFor core.Stats
	// applied is the bytes that the present round has stored, and checkpointed those that the next background job writes.
	applied, checkpointed int
	// stored is the bytes that this process has stored of each shard.
	stored []int
	// held has what leaves at the end of the present round, of which packets go to peers.
	held    []func()
	packets int

	// written is how far the log has been given to the disk. writers counts the background jobs that share it.
	written uint64
	writers int
	// sendingUntil is when the network will have taken all that was sent, and arrivals when each peer gets the last of it.
	sendingUntil time.Duration
	arrivals     [maxNodes + 1]time.Duration
}

// charge makes a process that is about to open its core pay for its work.
func (r *loadRun) charge(p *process, config *core.Config) {
	id := p.machine.id
	n := &chargedNode{process: p, run: r, costs: &r.costs, health: &r.health[id], stored: make([]int, r.shape.shards)}
	n.cpu = cpu{process: p, speed: n.health.speed, at: r.now}
	n.port.start(n)
	r.nodes[id] = n
	p.atEnd = append(p.atEnd, n.port.close)

	config.Host, config.Store = n, chargedStore{Store: config.Store, node: n}
	config.WarmUp = owner.WarmUp{After: 16, Size: 256 << 10}
	n.cpu.run(roundThread, r.costs[costStartUp], n.listen)
}

// listen ends the start-up.
func (n *chargedNode) listen() {
	n.started, n.paidFor = true, n.core.Stats()
	n.written = n.paidFor.LogBytes
	n.earliest = n.world.now
	n.wake()
}

func (n *chargedNode) round() {
	w := n.world
	n.roundAt, n.earliest = never, never
	if n.cpu.busy(roundThread) {
		return
	}
	in, began := n.input, w.now
	n.input = core.Input{}
	h := &n.run.scenario.hardware
	in.Took, in.Unread = n.took, n.port.behind
	if !n.run.scenario.throttled {
		in.Taken = uint64(100 * (1 - n.health.speed*(1-n.run.scenario.kernelShare)))
	}
	w.beginRound(n.process)
	in.Mono, in.Wall = n.mono(), n.machine.wall()
	n.packets = 0
	for _, packet := range in.Packets {
		n.packets += h.packets(len(packet.Data))
	}
	if err := n.core.Round(&in); err != nil {
		n.machine.fail(err)
		return
	}
	w.inspect(n.process)
	n.cpu.run(roundThread, n.bill(), func() {
		n.took, n.port.overloaded = w.now-began, n.core.Pressure().Overloaded
		n.port.room = n.core.Pressure().Room
		n.longestRound = max(n.longestRound, w.now-max(began, n.pausedUntil))
		n.run.figures.LongestRound = max(n.run.figures.LongestRound, n.longestRound)
		n.release()
		n.earliest = max(began+roundPace, n.pausedUntil)
		n.roundAt = max(w.now+n.core.NextRound()-n.mono(), w.now, n.earliest)
		if n.core.Gathers() {
			n.earliest = n.roundAt
		}
		if hasInput(&n.input) {
			n.wake()
		}
	})
}

func hasInput(in *core.Input) bool {
	return len(in.Calls)+len(in.Packets)+len(in.Gone)+len(in.Silent)+len(in.Done) > 0 || in.Synced != 0 || in.Map != nil
}

// bill returns the work that the last round did.
func (n *chargedNode) bill() time.Duration {
	c, was, is := n.costs, n.paidFor, n.core.Stats()
	logged := int(is.LogBytes - was.LogBytes)
	work := c[costRound] +
		c.of(costPacket, uint64(n.packets)) +
		c.of(costDecide, is.Decided-was.Decided+is.Duplicates-was.Duplicates) +
		c.of(costForward, is.Forwards-was.Forwards+is.Bounces-was.Bounces) +
		c.of(costEntry, is.EntriesApplied-was.EntriesApplied) +
		c.of(costFallBack, is.Fallbacks-was.Fallbacks+is.Elections-was.Elections) +
		c.ofBytes(logged+n.applied)/3 // The last third is the checkpoint's.
	n.paidFor, n.applied = is, 0
	return work
}

func (n *chargedNode) hold(do func()) { n.held = append(n.held, do) }

func (n *chargedNode) release() {
	for _, do := range n.held {
		do()
	}
	clear(n.held)
	n.held = n.held[:0]
	n.port.release()
}

// Send implements core.Host.
func (n *chargedNode) Send(to cluster.NodeID, packet []byte) {
	w := n.world
	w.addToDigest(packet)
	w.inspectPacket(n.machine, w.machine(to), packet)
	n.packets += n.run.scenario.hardware.packets(len(packet))
	n.hold(func() { n.transmit(to, packet) })
}

// transmit keeps packets in order, as a connection does.
func (n *chargedNode) transmit(to cluster.NodeID, packet []byte) {
	w, peer, l := n.world, n.run.nodes[to], &n.world.network[n.machine.id][to]
	if peer == nil || !peer.started || l.cuts > 0 || l.queued(w.now) > maxQueued {
		return
	}
	n.run.carried[n.machine.id][to] += len(packet)
	n.sendingUntil = max(n.sendingUntil, w.now) + n.costs.toTransfer(len(packet))
	sent := n.sendingUntil
	if l := cmp.Or(l.behind, l); w.now < l.slowUntil {
		l.busyUntil = max(l.busyUntil, w.now) + time.Duration(len(packet))*time.Second/time.Duration(l.rate)
		sent = max(sent, min(l.busyUntil, l.slowUntil))
	}
	n.arrivals[to] = max(n.arrivals[to], sent+n.costs[costLatency]+l.late)
	peer.after(n.arrivals[to]-w.now, func() {
		peer.input.Packets = append(peer.input.Packets, core.Packet{From: n.machine.id, Data: slices.Clone(packet)})
		peer.wake()
	})
}

// queued returns the bytes that wait for a slow link.
func (l *link) queued(now time.Duration) int {
	if now >= l.slowUntil {
		return 0
	}
	return int(max(l.busyUntil-now, 0).Seconds() * float64(l.rate))
}

// diskTime returns how long the disk takes to write and sync so many bytes.
func (n *chargedNode) diskTime(bytes int) time.Duration {
	sync := n.costs[costSync]
	stall := max(n.machine.stalledUntil-n.world.now, 0)
	return stall + n.world.dice.between(sync/2, 3*sync/2) + n.health.slowSync + time.Duration(1+n.writers)*n.costs.toTransfer(bytes)
}

// Sync implements core.Host.
func (n *chargedNode) Sync() { n.hold(n.sync) }

func (n *chargedNode) sync() {
	if n.syncWanted = n.syncing; n.syncing {
		return
	}
	synced, err := n.core.Log().Sync()
	must(err)
	bytes := int(synced - n.written)
	n.syncing, n.written = true, synced
	n.after(n.diskTime(bytes), func() {
		n.input.Synced, n.syncing = synced, false
		n.wake()
		if n.syncWanted {
			n.sync()
		}
	})
}

// Go implements core.Host.
func (n *chargedNode) Go(work func() error, done func()) {
	bytes := n.checkpointed
	n.checkpointed = 0
	n.cpu.run(backgroundThread, n.costs[costStoreRead]+n.costs.ofBytes(bytes)/3, func() {
		took := n.diskTime(bytes)
		n.writers++
		n.after(took, func() {
			n.writers--
			must(work())
			n.between(done)
		})
	})
}

// Load implements core.Host.
func (n *chargedNode) Load(read func() error, done func()) {
	n.cpu.run(readThread, n.costs[costStoreRead], func() {
		must(read())
		n.between(done)
	})
}

// SendSnapshot implements core.Host. Both ends pay for its bytes, in the background.
func (n *chargedNode) SendSnapshot(to cluster.NodeID, summary state.Summary, snapshot state.Snapshot, _ bool, done func(bool)) core.Stream {
	s := &stream{process: n.process, done: done}
	bytes := n.stored[summary.Shard]
	work := n.costs.ofBytes(bytes) / 3
	n.cpu.run(backgroundThread, work, func() {
		n.sendingUntil = max(n.sendingUntil, n.world.now) + n.costs.toTransfer(bytes)
		n.run.nodes[to].cpu.run(backgroundThread, work, func() {})
		n.after(n.sendingUntil-n.world.now+work, func() { s.send(to, summary, snapshot) })
	})
	return s
}

// memory returns about how much the node holds for work that waits.
func (n *chargedNode) memory() int64 {
	const callMemory = 2 << 10
	if n.ended {
		return 0
	}
	// The port counts its own clients' calls, and the core those for its own shards. Most are both.
	s := n.core.Stats()
	held := max(n.port.open, s.Pressure.Waiting+s.Pressure.InProgress+int(s.Parked)) * callMemory
	for _, packet := range n.input.Packets {
		held += len(packet.Data)
	}
	for _, other := range n.world.machines {
		held += n.world.network[n.machine.id][other.id].queued(n.world.now)
	}
	return int64(held)
}

// chargedStore counts the bytes that a node stores.
type chargedStore struct {
	state.Store
	node *chargedNode
}

func (s chargedStore) Apply(shard uint32, data []byte) {
	s.node.applied += len(data)
	s.node.stored[shard] += len(data)
	s.Store.Apply(shard, data)
}

func (s chargedStore) BeginCheckpoint(c state.Checkpoint) func() error {
	s.node.checkpointed += int(s.Buffered())
	return s.Store.BeginCheckpoint(c)
}
