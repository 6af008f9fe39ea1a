package sim

import (
	"time"

	"github.com/parcelwise/waybill/internal/model/call"
)

// WithTurns is added to a seed of any family. Its nodes then have laps, and calls wait for the owners' turn.
const WithTurns = WithParts / 50

func hasTurns(seed uint64) bool { return seed%WithParts%InFormat9/WithTurns == 1 }

// The promises about turns.
const (
	TurnsKeepOrder Property = "no call passes an earlier one of its shard that waits for the turn"
	TurnsCome      Property = "a call waits for the turn for less than a lap"
)

// TurnMarks are what only the seeds with turns reach.
var TurnMarks = []Mark{CallHeld, VisitorHeld, HeldAcrossOwners, HeldBehindAnother, LapEnded}

// These are the TurnMarks.
const (
	CallHeld          Mark = "a call waited for the turn"
	VisitorHeld       Mark = "a forwarded call waited for the turn"
	HeldAcrossOwners  Mark = "a node lost a shard while a call to it waited for the turn"
	HeldBehindAnother Mark = "a call waited behind an earlier one, at a node that had lost the shard"
	LapEnded          Mark = "turns ended while a call waited for one"
)

// laps has a process's lap, which changes at until, and what the checks know of its turns.
type laps struct {
	lap, until time.Duration
	// held has the calls that waited after the last round, and arrived the attempts that have come since.
	held    map[*call.Call]heldCall
	arrived []*attempt
}

type heldCall struct {
	// since is by the node's monotonic clock.
	since time.Duration
	// owned is set if the node owned the shard after the last round.
	owned bool
}

// lap plays the pacer. Most of its laps are longer than real ones, so that much happens while a call waits.
func (p *process) lap() time.Duration {
	const ms = time.Millisecond
	if w := p.world; w.shape.turns && w.now >= p.laps.until {
		p.laps.lap, p.laps.until = pick(w.dice, 0, 9*ms, 40*ms, 150*ms, 150*ms), w.now+w.dice.upTo(3*time.Second)
	}
	return p.laps.lap
}

// checkTurns sees the calls that wait after a round, which began at mono.
func (w *world) checkTurns(p *process, mono time.Duration) {
	if !w.shape.turns {
		return
	}
	before, held := p.laps.held, make(map[*call.Call]heldCall)
	// blocked has the shards for which a call of this node's own still waits from an earlier round.
	blocked := make(map[uint32]bool)
	p.core.EachHeld(func(shard uint32, c *call.Call, visitor bool) {
		was, waited := before[c]
		replica := p.core.Replica(shard)
		is := heldCall{since: mono, owned: replica != nil && replica.Owns()}
		switch {
		case waited:
			is.since, blocked[shard] = was.since, blocked[shard] || !visitor
			if was.owned && !is.owned {
				w.reach(HeldAcrossOwners)
			}
		case visitor:
			w.reach(VisitorHeld)
		case blocked[shard] && !is.owned:
			w.reach(HeldBehindAnother)
		default:
			w.reach(CallHeld)
		}
		held[c] = is
		if due := is.since + p.laps.lap; mono >= due || p.core.NextRound() > due {
			w.violate(TurnsCome, "%v has held a call to shard %d for %v of a lap of %v, and wants its next round in %v",
				p.machine, shard, mono-is.since, p.laps.lap, p.core.NextRound()-mono)
		}
	})
	for _, a := range p.laps.arrived {
		// One that has its answer already may have been refused before it was queued.
		if a.response != nil || !blocked[w.ledgerOf(a.request.Key()).shard] {
			continue
		}
		if _, waits := held[&a.call.Call]; !waits {
			w.violate(TurnsKeepOrder, "%v has not held the %v", p.machine, a)
		}
	}
	if len(before) > 0 && p.laps.lap == 0 {
		w.reach(LapEnded)
	}
	p.laps.held, p.laps.arrived = held, nil
}
