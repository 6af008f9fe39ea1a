package sim

import (
	"time"

	"github.com/parcelwise/waybill/internal/engine/changes"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/storage/directory"
)

// process is one run of a node. It drives the core's rounds, and is its Host.
type process struct {
	world     *world
	machine   *machine
	core      *core.Core
	directory *directory.Directory
	// store is nil unless the seed runs the real one.
	store   *realStore
	started time.Duration
	// origin is what the machine's crystal showed then.
	origin time.Duration
	ended  bool
	// halted is set once it has met a rival lineage.
	halted bool

	// owners is made when a consumer of changes first asks here.
	owners changes.Owners

	input core.Input
	// roundAt is when the next round runs. It is never before earliest.
	roundAt, earliest time.Duration
	// pausedUntil is the end of the latest pause.
	pausedUntil time.Duration

	syncing, syncWanted bool
	synced              uint64
	// atEnd has what must happen if the process ends.
	atEnd []func()

	laps laps

	contacts
	// These are what the checkers saw of the last round, which was at roundWas. The last one that told the time was at toldAt.
	roundWas, toldAt time.Duration
	// mark is the time by which it ended tokens.
	mark     uint64
	toldTime bool
	seen     []sighting
}

func newProcess(m *machine) *process {
	w := m.world
	return &process{world: w, machine: m, started: w.now, origin: m.elapsed(), roundAt: w.now, seen: make([]sighting, w.shape.shards)}
}

// after runs do once delay has passed, unless the process has ended by then.
func (p *process) after(delay time.Duration, do func()) {
	p.world.after(delay, func() {
		if !p.ended {
			do()
		}
	})
}

func (p *process) end() {
	p.ended = true
	for _, do := range p.atEnd {
		do()
	}
	if p.core != nil {
		p.world.reachByStats(p.core.Stats())
	}
}

func (p *process) mono() time.Duration {
	return time.Millisecond + p.machine.elapsed() - p.origin
}

// clusterTime returns what a client would make of the last time that the node has told, or 0.
func (p *process) clusterTime() uint64 {
	now, at := p.core.Now(), p.toldAt
	if now.Cluster == 0 {
		return 0
	} else if now.Sure() {
		at = p.roundWas
	}
	return now.Cluster + uint64((p.world.now - at).Microseconds())
}

// wake asks for a round, as there is new input.
func (p *process) wake() {
	p.roundAt = min(p.roundAt, max(p.world.now, p.earliest))
}

// between runs do between two rounds.
func (p *process) between(do func()) {
	p.input.Done = append(p.input.Done, do)
	p.wake()
}

// pause stops the rounds. Input piles up meanwhile, as it would in sockets.
func (p *process) pause(d time.Duration) {
	w := p.world
	w.logf("%v pauses for %v", p.machine, d)
	p.pausedUntil = max(p.pausedUntil, w.now+d)
	p.earliest = max(p.earliest, p.pausedUntil)
	p.roundAt = p.earliest
}

func (p *process) round() {
	w, in := p.world, p.input
	if w.load != nil {
		w.load.nodes[p.machine.id].round()
		return
	}
	p.input = core.Input{}
	if w.now == p.pausedUntil && w.dice.chance(0.5) {
		// A process that wakes may read its clients' sockets before its peers'.
		p.input.Packets, in.Packets = in.Packets, nil
	}
	w.beginRound(p)
	in.Mono, in.Wall, in.ReadWait = p.mono(), p.machine.wall(), p.machine.readWait
	in.Space, in.Lap = p.machine.space, p.lap()
	in.Boot = p.origin + in.Mono + p.machine.slept() - p.machine.booted
	if err := p.core.Round(&in); err != nil {
		p.machine.fail(err)
		return
	}
	for _, packet := range in.Packets {
		clear(packet.Data) // A node uses that memory again.
	}
	due := time.Duration(float64(p.core.NextRound()-in.Mono)/p.machine.rate) + time.Microsecond
	p.earliest = w.now + w.shape.pace
	p.roundAt = max(w.now+due, p.earliest)
	if len(p.input.Packets) > 0 {
		p.wake()
	}
	w.inspect(p)
	w.checkTurns(p, in.Mono)
}
