package node

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/cores"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/transport/pace"
)

// loaders bounds the threads that read the store for calls. Idle workers
// keep their grown stacks, which reading the store needs.
const loaders = 32

// host does the core's waiting.
type host struct {
	node       *Node
	lanes      int
	syncWanted chan struct{}
	synced     atomic.Uint64
	disk       pace.Disk
	// awaitsSync is set while the end of a sync should cut short the rounds' sleep.
	awaitsSync atomic.Pointer[sleep.Alarm]

	loads   chan func()
	working sync.WaitGroup
	workers *workers
	// lastTurn is the last that the workers have been run for.
	lastTurn time.Duration
	// inLanes is how long the present round's lanes have run, without the waits for a worker to start.
	inLanes time.Duration
	cold    coldSpells

	outgoing []outgoing
	// senders are the workers' goroutines again, with their own memory of how long a run takes.
	senders workers

	snapshots snapshotLimits
	copies    copies
}

func (h *host) init(n *Node) {
	h.node, h.lanes = n, lanesFor(cores.Count())
	h.syncWanted = make(chan struct{}, 1)
	h.snapshots = newSnapshotLimits(n.config.Memory)
	h.initCopies()
	h.loads, h.workers = make(chan func()), newWorkers(min(cores.Count(), h.lanes)-1)
	h.senders.jobs = h.workers.jobs
	for range loaders {
		go runAll(h.loads)
	}
}

func runAll(work <-chan func()) {
	for do := range work {
		do()
	}
}

// close waits for the work in progress. The rounds must have ended.
func (h *host) close() {
	h.working.Wait()
	close(h.loads)
	h.workers.close()
}

type outgoing struct {
	to     cluster.NodeID
	packet []byte
}

// Send keeps the packet until the round ends. A round has at most one for each node.
func (h *host) Send(to cluster.NodeID, packet []byte) {
	h.outgoing = append(h.outgoing, outgoing{to, packet})
}

// sendPackets writes the round's packets to their sockets. A node with very many peers gets help.
func (h *host) sendPackets() {
	h.senders.run(len(h.outgoing), pace.MinRound/2, func(i int) { h.node.links.Send(h.outgoing[i].to, h.outgoing[i].packet) })
	clear(h.outgoing)
	h.outgoing = h.outgoing[:0]
}

func (h *host) Sync() {
	select {
	case h.syncWanted <- struct{}{}:
	default:
	}
}

func (h *host) Synced() uint64 { return h.synced.Load() }

// runSyncs is the one goroutine that syncs the log. All that is appended during a sync shares the next.
func (h *host) runSyncs() {
	n := h.node
	for {
		select {
		case <-h.syncWanted:
		case <-n.failed.Done():
			return
		}
		began := time.Now()
		synced, err := n.core.Log().Sync()
		if err != nil {
			n.fail(fmt.Errorf("sync the log: %w", err))
			return
		}
		h.synced.Store(synced)
		n.inbox.add(func(in *core.Input) { in.Synced = synced })
		if alarm := h.awaitsSync.Load(); alarm != nil {
			alarm.Wake()
		}
		h.disk.Wrote(n.mono(), synced)
		h.disk.Synced(n.mono(), time.Since(began), n.pacer.Pacing())
		n.timings.syncs.Observe(time.Since(began).Seconds())
	}
}

func (n *Node) diskIsShort() bool { return n.host.disk.Short(n.mono(), n.pacer.Pacing()) }

func (h *host) Go(work func() error, done func()) {
	h.working.Go(func() { h.do(work, done) })
}

func (h *host) Load(read func() error, done func()) {
	h.working.Add(1)
	job := func() {
		defer h.working.Done()
		defer h.cold.noteLoad(time.Now())
		h.do(read, done)
	}
	select {
	case h.loads <- job:
	default:
		// Every job stands for a call in progress, and those are bounded.
		go func() { h.loads <- job }()
	}
}

func (h *host) do(work func() error, done func()) {
	if err := work(); err != nil {
		h.node.fail(err)
		return
	}
	h.node.inbox.addDone(done)
}

// Parallel calls for help once a round would not end before the next is due. While there are turns it calls sooner, as few
// rounds are then long, and a write waits for three of those. A turn is then like the last turn, and other rounds like no other.
func (h *host) Parallel(n int, work func(i int)) {
	began, pool, share := h.node.mono(), h.workers, pace.MinRound/2
	switch turn, lap := h.node.core.Turn(); {
	case lap == 0:
		share = max(h.node.pacer.Pacing().Round, pace.MinRound)
	case turn != h.lastTurn:
		h.lastTurn = turn
	default:
		pool = &workers{jobs: h.workers.jobs}
	}
	pool.run(n, share, work)
	h.inLanes += min(h.node.mono()-began, pool.last)
}
