package core

import (
	"math/bits"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/admission"

	"github.com/parcelwise/waybill/internal/engine/route"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/model/call"
)

// lane is a share of the node's shards that one goroutine works on at a time.
type lane struct {
	core *Core
	// slots points into table. There a shard's slot is found by arithmetic, with no pointer to wait for.
	slots     []*slot
	table     []slot
	shards    shard.Env
	routes    route.Env
	allowance *admission.Allowance

	// The round's input.
	sections []section
	calls    []arrival
	// visitors are the calls from other nodes.
	visitors []arrival
	early    early
	// untimely has the calls of both kinds that wait for the node to find the time.
	untimely      []arrival
	untimelySince time.Duration
	// granted has the slots whose calls the queue has admitted.
	granted  []*slot
	admitted []arrival
	loaded   []load

	// dirty has the slots that must be flushed.
	dirty []*slot
	// restless has the slots with short timers running. Others are polled only when leases change.
	restless []*slot
	// turn is set while one of the slots takes its turn on a full link.
	turn       linkShare
	deliveries deliveries
	// What follows is left for the core.
	served   int
	visited  int
	wishes   []wish
	loads    []load
	removals []shard.Summary
	// unrecorded are the nodes that will be answered once the log has their boots.
	unrecorded []cluster.NodeID
}

type arrival struct {
	slot *slot
	call *call.Call
}

// slot returns that of one of the lane's own shards. The number of lanes is a power of two.
func (l *lane) slot(shard uint32) *slot {
	return &l.table[shard>>bits.TrailingZeros(uint(len(l.core.lanes)))]
}

// laneOf returns the lane of a shard, or of a section.
func (c *Core) laneOf(shard uint32) *lane { return c.lanes[int(shard)&(len(c.lanes)-1)] }

func (l *lane) hasWork() bool {
	queued := len(l.sections) + len(l.calls) + len(l.visitors) + len(l.granted) + len(l.loaded) + len(l.dirty) + l.deliveries.len()
	if !l.core.now.Stale {
		queued += len(l.untimely)
	}
	if due, waits := l.shards.Owners.EarlyUntil(); waits && due <= l.core.now.Mono {
		return true
	}
	return queued > 0 || l.shards.Raft.Due(l.core.syncs.synced) > 0 || l.shards.Owners.CanResume()
}

// run is a lane's part of a round. What frees resources comes before what takes them.
func (l *lane) run() {
	c := l.core
	l.takeConditions()
	l.shards.Raft.Batch.Expect(l.expectedWrites())
	if c.round.beat || c.round.changed {
		l.poll()
	}
	l.shards.Raft.Synced(c.syncs.synced, l.shards.SendRaft, func(shard uint32) { l.slot(shard).touch() })
	l.shards.Owners.ReleaseEarly(func(shard uint32) { l.slot(shard).touch() })
	l.returnDeliveries()
	l.submitGranted()
	l.receive()
	l.submitInTime(l.visitors)
	l.shards.Owners.ResumeWaiting(func(shard uint32) { l.slot(shard).touch() })
	l.finishLoads()
	cold := len(l.dirty)
	l.submitInTime(l.calls)
	l.sections, l.loaded = emptied(l.sections), emptied(l.loaded)
	l.calls, l.visitors = emptied(l.calls), emptied(l.visitors)

	l.flush(cold)
}

// expectedWrites estimates how many the lane will log in this round.
func (l *lane) expectedWrites() int {
	const usualSize = 256
	received := 0
	for _, s := range l.sections {
		received += len(s.data)
	}
	return len(l.calls) + len(l.visitors) + received/usualSize
}

// takeConditions copies what the node as a whole has settled for this round to where the shards read it.
func (l *lane) takeConditions() {
	c := l.core
	l.shards.Map, l.routes.Map = c.layout, c.layout
	l.shards.Owners.Policy.KeepOutcomes = c.layout.KeepOutcomes
	l.shards.Owners.Formats = c.layout.Formats
	l.shards.Owners.Delay = c.peers.Delay(c.config.Self)
	l.shards.Owners.Revoked = c.host.Revoked()
	l.shards.Owners.Origins.Use(c.layout)
	l.shards.Owners.Origins.Coming = c.comingRecovery
	l.shards.Owners.Closed = c.layout.Restoring() || c.layout.Retired
	l.shards.Owners.Legacy = c.legacy()
	l.shards.Raft.Batch.Compress = c.round.diskShort
	l.shards.Raft.Batch.Compact = c.layout.Formats.Uses(cluster.Format9)
	l.shards.Caution = c.standing.caution
	l.shards.ProofTime, l.shards.Demand = c.proofClock.Now, c.demand
	l.shards.Owners.Congested, l.shards.Leaving = c.standing.congested, c.standing.leaving
	l.shards.Intake, l.shards.Owners.DiskRoom = c.standing.room.intake, c.standing.room.own
	l.shards.Owners.CheckpointDue = c.standing.checkpointDue
	l.shards.Owners.Overloaded, l.routes.ParkingFull = c.round.overloaded, c.round.parkingFull
}

func (l *lane) submit(arrivals []arrival) {
	for calls := range slices.Chunk(arrivals, prefetchBatch) {
		l.prefetchCalls(calls)
		for _, a := range calls {
			if a.call.MaxStale() == 0 {
				a.slot.router.Submit(a.call)
			} else {
				a.slot.submitStale(a.call)
			}
			a.slot.touch()
		}
	}
}

// flush has the touched slots act, and adds what they logged to the shared log.
// The first cold of them need prefetching. The rest have just had calls, and are in the processor's cache.
func (l *lane) flush(cold int) {
	c := l.core
	// Flushing one slot may touch it again.
	for i := 0; i < len(l.dirty); i++ {
		if i%prefetchBatch == 0 && i < cold {
			prefetchFlushes(l.dirty[i:min(i+prefetchBatch, cold)])
		}
		l.dirty[i].flush()
	}
	l.dirty = l.dirty[:0]
	l.shards.Raft.Flush(c.log)
}

// poll runs the timers. It comes first, so that an owner that has just woken
// from a pause gives up its shards before it looks at what was queued for it.
func (l *lane) poll() {
	r := &l.core.round
	l.routes.SendOwed()
	l.routes.FindLate(func(shard uint32) { l.slot(shard).noteTimers() })
	l.shards.Stale.Poll()
	due := l.restless
	if r.changed {
		due = l.slots
	}
	for _, s := range due {
		s.poll(r.changed)
	}
	l.restless = slices.DeleteFunc(l.restless, func(s *slot) bool {
		s.restless = s.hasTimers()
		return !s.restless
	})
	for n := r.beats.count - r.beats.due; n < r.beats.count; n++ {
		prefetchTicks(l.slots[min(n%beatsPerTick, len(l.slots)):])
		for i := n % beatsPerTick; i < len(l.slots); i += beatsPerTick {
			l.slots[i].tick()
		}
	}
}

// collect hands what a run left behind to the core. It runs between lanes' runs.
func (l *lane) collect() error {
	c := l.core
	l.collectLoads()
	l.collectDeliveries()
	c.queue.Collect(l.allowance)
	l.collectWishes()
	c.round.served, l.served = c.round.served+l.served, 0
	for _, tombstone := range l.removals {
		c.queueReplacement(replacement{summary: tombstone})
	}
	for _, node := range l.unrecorded {
		if done := c.peers.BeginRecord(node); done != nil {
			c.afterSync(done)
		}
	}
	l.unrecorded = nil
	for _, node := range l.routes.Suspects {
		c.peers.Suspect(node)
	}
	c.news.Add(l.routes.Changes...)
	l.routes.Suspects, l.routes.Changes = l.routes.Suspects[:0], nil
	c.clock.Logged(l.shards.Time)
	c.demand.Merge(l.shards.Demand, c.proofClock.Now)
	c.snapshots.add(l.shards.Wishes)
	c.standing.rewatch = c.standing.rewatch || l.shards.Regrouped
	l.removals, l.shards.Wishes, l.shards.Regrouped = nil, nil, false
	c.fetches.prompt.waiting = append(c.fetches.prompt.waiting, l.shards.Fetchers...)
	l.shards.Fetchers = emptied(l.shards.Fetchers)
	return l.shards.Err
}

// emptied returns s with no elements, and nothing kept alive by its array.
func emptied[T any](s []T) []T {
	clear(s)
	return s[:0]
}
