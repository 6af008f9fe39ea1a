package node

import (
	"fmt"
	"math/bits"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/engine/wire"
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

	loads   chan func()
	working sync.WaitGroup
	helpers chan func()

	snapshots snapshotLimits
}

func (h *host) init(n *Node) {
	h.node, h.lanes = n, lanesFor(runtime.GOMAXPROCS(0))
	h.syncWanted = make(chan struct{}, 1)
	h.snapshots = newSnapshotLimits(n.config.Memory)
	h.loads, h.helpers = make(chan func()), make(chan func(), h.lanes)
	for range loaders {
		go runAll(h.loads)
	}
	for range h.lanes - 1 {
		go runAll(h.helpers)
	}
}

// lanesFor gives a small machine as few lanes as it can use. A larger one gets more than it
// has processors, so that a round's work is shared out evenly among those that happen to be free.
func lanesFor(processors int) int {
	if processors <= 2 {
		return processors
	}
	return min(1<<bits.Len(uint(processors)), wire.Sections)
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
	close(h.helpers)
}

func (h *host) Send(to cluster.NodeID, packet []byte) { h.node.links.Send(to, packet) }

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
		n.timings.syncs.Observe(time.Since(began).Seconds())
	}
}

func (h *host) Go(work func() error, done func()) {
	h.working.Go(func() { h.do(work, done) })
}

func (h *host) Load(read func() error, done func()) {
	h.working.Add(1)
	job := func() {
		defer h.working.Done()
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

// Parallel lets each goroutine take the next item as it becomes free. The
// caller works too, and does not wait for a helper that never got to start.
func (h *host) Parallel(n, width int, work func(i int)) {
	var next atomic.Int32
	var unfinished sync.WaitGroup
	unfinished.Add(n)
	takeItems := func() {
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			work(i)
			unfinished.Done()
		}
	}
	for range min(n, width, runtime.GOMAXPROCS(0)) - 1 {
		select {
		case h.helpers <- takeItems:
		default:
		}
	}
	takeItems()
	unfinished.Wait()
}
