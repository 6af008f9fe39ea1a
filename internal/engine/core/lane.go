package core

import (
	"math/bits"
	"slices"

	"github.com/parcelwise/waybill/internal/engine/admission"

	"github.com/parcelwise/waybill/internal/engine/consensus"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/engine/owner"
	"github.com/parcelwise/waybill/internal/engine/route"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/engine/wire"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// lane is a share of the node's shards that one goroutine works on at a time.
type lane struct {
	core *Core
	// slots points into table, where a shard's slot is found with no look at memory.
	slots     []*slot
	table     []slot
	shards    shard.Env
	routes    route.Env
	allowance *admission.Allowance

	// The round's input.
	sections []section
	calls    []arrival
	// visitors are the calls in the sections.
	visitors []arrival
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
	wishes   []wish
	loads    []load
	removals []shard.Summary
}

type arrival struct {
	slot *slot
	call *call.Call
}

// load is an owner's read of the store.
type load struct {
	slot *slot
	read func(state.Reader) error
	done func()
}

func (c *Core) makeLanes() {
	c.queue = admission.New(&c.now, c.config.Limits)
	c.lanes, c.outboxes = make([]*lane, c.config.Lanes), make([]wire.Outbox, c.config.Lanes)
	for i := range c.lanes {
		l := &lane{core: c, allowance: c.queue.NewAllowance()}
		l.table = make([]slot, (c.layout.Shards+len(c.lanes)-1-i)/len(c.lanes))
		c.outboxes[i].Limits = c.config.Limits
		l.shards = shard.Env{
			Owners: owner.Env{
				Now:     &c.now,
				Policy:  once.Policy{Window: c.layout.Window, KeepOutcomes: c.layout.KeepOutcomes},
				Cache:   c.config.Cache(i),
				Records: once.NewRecords(c.config.RecordMemory / len(c.lanes)),
				WarmUp:  c.config.WarmUp,
				Limits:  c.config.Limits,
				Load:    l.queueLoad,
				Lacks:   c.config.Store.Lacks,
				Route:   c.route,

				Shards:     c.layout.Shards,
				Deliver:    l.queueDelivery,
				Superseded: c.superseded,
			},
			Raft:    consensus.Env{Limits: c.config.Limits},
			Peers:   c.peers,
			Map:     c.layout,
			Store:   c.config.Store,
			Doubted: c.config.Identity.InDoubt,
			Nonce:   c.config.Nonce,
			Outbox:  &c.outboxes[i],

			HasSpareRoom: l.hasRoom,
			MayReplicate: l.mayUse,
		}
		l.routes = route.Env{
			Self:    c.config.Self,
			Now:     &c.now,
			Peers:   c.peers,
			Map:     c.layout,
			Outbox:  &c.outboxes[i],
			FirstID: c.config.Nonce,
			Limits:  c.config.Limits,

			MayForward: l.mayUse,
			HasRoom:    l.hasRoom,
		}
		c.lanes[i] = l
	}
	for id := range uint32(c.layout.Shards) {
		l := c.laneOf(id)
		s := l.slot(id)
		s.lane, s.shard, s.router = l, id, route.New(&l.routes, id)
		s.queue.ID = id
		c.queue.Add(&s.queue)
		l.slots = append(l.slots, s)
		c.slots = append(c.slots, s)
	}
}

func (l *lane) slot(shard uint32) *slot {
	return &l.table[shard>>bits.TrailingZeros(uint(len(l.core.lanes)))]
}

// laneOf returns the lane of a shard, or of a section.
func (c *Core) laneOf(shard uint32) *lane { return c.lanes[int(shard)&(len(c.lanes)-1)] }

func (l *lane) hasWork() bool {
	return len(l.sections)+len(l.calls)+len(l.granted)+len(l.loaded)+len(l.dirty)+l.deliveries.len() > 0 || l.shards.Raft.Due(l.core.syncs.synced) > 0 ||
		l.shards.Owners.CanResume()
}

// run is a lane's part of a round. What frees resources comes before what takes them.
func (l *lane) run() {
	c := l.core
	l.shards.Map, l.routes.Map = c.layout, c.layout
	l.shards.Owners.Closed = c.layout.Restoring()
	l.shards.Caution = c.standing.caution
	l.shards.Owners.Congested, l.shards.Leaving = c.standing.congested, c.standing.leaving
	l.shards.Owners.Overloaded, l.routes.ParkingFull = c.round.overloaded, c.round.parkingFull

	if c.round.beat || c.round.changed {
		l.poll()
	}
	l.shards.Raft.Synced(c.syncs.synced, l.shards.SendRaft, func(shard uint32) { l.slot(shard).touch() })
	l.returnDeliveries()
	l.submitGranted()
	l.receive()
	l.submit(l.visitors)
	l.shards.Owners.ResumeWaiting(func(shard uint32) { l.slot(shard).touch() })
	for _, load := range l.loaded {
		load.slot.loading--
		load.done()
		load.slot.touch()
	}
	cold := len(l.dirty)
	l.submit(l.calls)
	l.sections, l.loaded = emptied(l.sections), emptied(l.loaded)
	l.calls, l.visitors = emptied(l.calls), emptied(l.visitors)

	l.flush(cold)
}

func (l *lane) submit(arrivals []arrival) {
	for calls := range slices.Chunk(arrivals, readAhead) {
		l.prefetchCalls(calls)
		for _, a := range calls {
			a.slot.router.Submit(a.call)
			a.slot.touch()
		}
	}
}

// flush has the touched slots act, and adds what they logged to the shared log.
// The first so many are cold, and calls have just fetched the others.
func (l *lane) flush(cold int) {
	c := l.core
	// Flushing one slot may touch it again.
	for i := 0; i < len(l.dirty); i++ {
		if i%readAhead == 0 && i < cold {
			prefetchFlushes(l.dirty[i:min(i+readAhead, cold)])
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

func (l *lane) queueLoad(shard uint32, read func(state.Reader) error, done func()) {
	s := l.core.slots[shard]
	s.loading++
	l.loads = append(l.loads, load{slot: s, read: read, done: done})
}

// startLoads joins a few reads into each job. One each would cost more than most
// reads do, and one for all would have them wait for the disk in turn.
func (l *lane) startLoads() {
	const loadsPerJob = 8
	for loads := range slices.Chunk(l.loads, loadsPerJob) {
		readAll := func() error {
			for _, load := range loads {
				if err := load.read(l.core.config.Store); err != nil {
					return err
				}
			}
			return nil
		}
		l.core.host.Load(readAll, func() { l.loaded = append(l.loaded, loads...) })
	}
	l.loads = nil
}

// collect hands what a run left behind to the core. It runs between lanes' runs.
func (l *lane) collect() error {
	c := l.core
	l.startLoads()
	l.collectDeliveries()
	c.queue.Collect(l.allowance)
	l.collectWishes()
	c.round.served, l.served = c.round.served+l.served, 0
	for _, tombstone := range l.removals {
		c.queueReplacement(replacement{summary: tombstone})
	}
	for _, node := range l.routes.Suspects {
		c.peers.Suspect(node)
	}
	l.routes.Suspects = l.routes.Suspects[:0]
	c.clock.Logged(l.shards.Time)
	c.snapshots.add(l.shards.Wishes)
	c.standing.rewatch = c.standing.rewatch || l.shards.Regrouped
	l.removals, l.shards.Wishes, l.shards.Regrouped = nil, nil, false
	c.fetches.waiting = append(c.fetches.waiting, l.shards.Fetchers...)
	l.shards.Fetchers = emptied(l.shards.Fetchers)
	return l.shards.Err
}

// emptied returns s with no elements, and nothing kept alive by its array.
func emptied[T any](s []T) []T {
	clear(s)
	return s[:0]
}
