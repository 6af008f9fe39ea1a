package sim

import (
	"slices"
	"time"
)

// zombieTime is how long a zombie owner sleeps.
const zombieTime = 20 * time.Second

// fault is one kind of trouble. It strikes a machine, and most kinds mend by themselves.
type fault struct {
	name   string
	weight int
	strike func(*world, *machine)
}

var faults []fault

func init() {
	// Some faults lead to others, so this cannot be the variable's initializer.
	faults = []fault{
		{"crash", 6, (*world).crash},
		{"crash-all", 2, (*world).crashAll},
		{"planned-stop", 2, (*world).stopAsPlanned},
		{"pause", 3, (*world).pause},
		{"zombie", 1, (*world).makeZombie},

		{"cut-one-way", 3, (*world).cutOneWay},
		{"cut-link", 2, (*world).cutLink},
		{"isolate", 3, func(w *world, m *machine) { w.isolate(m, w.outage()) }},
		{"split", 2, (*world).split},
		{"block-in-turn", 2, (*world).blockInTurn},

		{"stall", 2, func(w *world, m *machine) { m.stall(w.outage()) }},
		{"slow-store", 2, (*world).slowStore},
		{"disk-error", 4, (*world).lightFuse},
		{"empty-disk", 2, (*world).emptyDisk},
		{"old-copy", 3, (*world).restoreCopy},
		{"old-blocks", 3, (*world).restoreBlocks},
		{"lone-holder", 3, (*world).leaveLoneHolder},
		{"bad-file", 2, (*world).spoilFile},
		{"bad-identity", 1, (*world).spoilIdentity},

		{"clock-step", 2, func(w *world, m *machine) { m.setClock(w.anyStep()) }},
		{"clock-step-all", 1, (*world).stepAllClocks},

		{"move", 8, (*world).moveShard},
		{"join", 3, (*world).joinNext},
		{"drain", 2, (*world).drainIfRoom},
		{"destroy", 1, (*world).destroyIfRoom},

		// Every third seed below CrowdedSeeds has this one.
		{"wrong-clock", 0, (*world).spoilClock},
		// Only ClockSeeds have these.
		{"any-clocks", 0, (*world).spoilSomeClocks},
		{"outage", 0, (*world).restartOnAnyClocks},
		// Only CrowdedSeeds have this one.
		{"crowd", 0, (*world).crowd},
		// Only RealStoreSeeds have these.
		{"cut-in-store", 0, (*world).cutInStore},
		{"bad-table", 0, (*world).spoilTable},
		// Only seeds with Darkness have this one.
		{"go-dark", 0, (*world).goDark},
		// And only TightSeeds this one.
		{"bad-tail", 0, (*world).spoilLoneTail},
	}
}

func (w *world) startFaults() {
	w.every(time.Second, w.backUp)
	var next func()
	next = func() {
		if w.now < w.shape.faultTime {
			w.strike(w.victim())
			w.after(w.dice.between(0, w.shape.faultGap), next)
		}
	}
	w.after(w.dice.upTo(4*time.Second), next)
}

func (w *world) strike(m *machine) {
	if w.now >= w.shape.faultTime || len(w.shape.faults) == 0 || !m.member {
		return
	}
	name := pick(w.dice, w.shape.faults...)
	w.logf("fault: %s at %v", name, m)
	faults[slices.IndexFunc(faults, func(f fault) bool { return f.name == name })].strike(w, m)
}

// victim is as often an owner as not.
func (w *world) victim() *machine {
	if owner := w.owner(uint32(w.dice.IntN(w.shape.shards))); owner != nil && w.dice.chance(0.4) {
		return owner
	}
	return w.anyMember()
}

// ambush may strike just after a machine has won an election, changed its
// shard's members or taken a snapshot. Faults at random times seldom hit those moments.
func (w *world) ambush(m *machine) {
	if w.dice.chance(w.shape.ambush) {
		w.after(w.dice.upTo(50*time.Millisecond), func() { w.strike(pick(w.dice, m, m, w.anyMember())) })
	}
}

// outage is how long a fault lasts.
func (w *world) outage() time.Duration {
	return pick(w.dice, w.dice.upTo(2*time.Second), w.dice.between(time.Second, 6*time.Second))
}

func (w *world) crash(m *machine) { m.restart(w.anyEnding(), w.outage()) }

func (w *world) crashAll(*machine) {
	w.reach(AllCrashed)
	for _, m := range w.machines {
		m.restart(powerCut, w.dice.upTo(3*time.Second))
	}
}

// stopAsPlanned hands the node's shards over first, as package node does.
func (w *world) stopAsPlanned(m *machine) {
	p, giveUp := m.process, w.now+2*time.Second
	if p == nil {
		return
	}
	var ask func()
	ask = func() {
		p.core.Leave()
		if p.core.Left() || w.now > giveUp {
			p.after(w.dice.upTo(100*time.Millisecond), func() { m.restart(killed, w.outage()) })
		} else {
			p.after(10*time.Millisecond, func() { p.between(ask) })
		}
	}
	p.between(ask)
}

func (w *world) pause(m *machine) {
	if m.process != nil {
		m.process.pause(w.outage())
	}
}

// makeZombie pauses one node a run for so long that the run must wait for it.
func (w *world) makeZombie(m *machine) {
	if m.process != nil && w.zombieUntil == 0 && w.now < w.shape.faultTime/2 {
		w.reach(Zombie)
		w.zombieUntil = w.now + zombieTime + time.Second
		m.process.pause(zombieTime)
	}
}

// cutOneWay leaves a machine deaf or mute, toward one peer or all.
func (w *world) cutOneWay(m *machine) {
	d, deaf := w.outage(), w.dice.chance(0.5)
	for _, other := range pick(w.dice, w.machines, []*machine{w.anyMember()}) {
		if deaf {
			w.cut(other, m, d)
		} else {
			w.cut(m, other, d)
		}
	}
}

func (w *world) cutLink(m *machine) {
	other, d := w.anyMember(), w.outage()
	w.cut(m, other, d)
	w.cut(other, m, d)
}

func (w *world) split(*machine) {
	sides, d := w.dice.Uint64(), w.outage()
	for _, from := range w.machines {
		for _, to := range w.machines {
			if sides>>from.id&1 != sides>>to.id&1 {
				w.cut(from, to, d)
			}
		}
	}
}

// crowd takes a machine away, and leaves the others links that carry little more than heartbeats.
func (w *world) crowd(m *machine) {
	d, rate := w.dice.between(3*time.Second, 8*time.Second), pick(w.dice, 1500, 3000, 8000)
	w.isolate(m, d)
	for _, from := range w.machines {
		for _, to := range w.machines {
			w.slow(from, to, rate, min(d, w.shape.faultTime-w.now))
		}
	}
}

// blockInTurn isolates nodes one by one, and lets them back in another order.
func (w *world) blockInTurn(*machine) {
	nodes := w.shuffledNodes()
	span := w.dice.between(time.Second/2, 3*time.Second)
	for _, id := range nodes[:1+w.dice.IntN(len(nodes))] {
		from := w.dice.between(0, span)
		w.after(from, func() {
			if !w.calm {
				w.isolate(w.machine(id), span-from+w.dice.between(0, span))
			}
		})
	}
}

func (m *machine) stall(d time.Duration) {
	m.stalledUntil = max(m.stalledUntil, m.world.now+d)
}

// slowStore holds up reads and checkpoints for a while. The log still syncs, so the node keeps its shards.
func (w *world) slowStore(m *machine) {
	m.workDelay = w.outage()
	w.after(w.dice.upTo(2*time.Second), func() { m.workDelay = 0 })
}

// lightFuse makes the disk fail a few changes from now, perhaps during recovery.
func (w *world) lightFuse(m *machine) {
	if w.dice.chance(0.3) {
		w.crash(m)
	}
	m.disk.fuse = w.dice.IntN(12)
	if m.process == nil {
		m.disk.fuse += w.dice.IntN(24) // A start has its directory to open first.
	}
}

// moveShard places a shard anew, and may change its mind half-way.
func (w *world) moveShard(*machine) {
	shard := uint32(w.dice.IntN(w.shape.shards))
	before := w.layout().Placements[shard].Nodes
	w.place(shard, w.drawPlacement()...)
	if w.dice.chance(0.3) {
		w.after(w.dice.upTo(3*time.Second), func() {
			destroyed := slices.ContainsFunc(w.machines, func(m *machine) bool { return m.destroyed })
			if !w.calm && !destroyed && len(before) == w.layout().Replicas {
				w.reach(MoveUndone)
				w.place(shard, before...)
			}
		})
	}
}

func (w *world) joinNext(*machine) {
	if i := slices.IndexFunc(w.machines, func(m *machine) bool { return !m.member && !m.destroyed }); i >= 0 {
		w.reach(Joined)
		w.join(w.machines[i])
		w.moveShard(nil)
	}
}

func (w *world) hasSpareNode() bool { return len(w.layout().Nodes) > w.layout().Replicas }

func (w *world) drainIfRoom(m *machine) {
	if w.hasSpareNode() {
		w.reach(Drained)
		w.drain(m)
	}
}

func (w *world) destroyIfRoom(m *machine) {
	if w.hasSpareNode() && w.mayHarmDisk(m.disk) {
		w.reach(Destroyed)
		w.destroy(m)
	}
}
