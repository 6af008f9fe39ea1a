package core

import (
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/clock"
)

const (
	// saveTimeInterval is how often a node logs the time. A start of all on slow clocks goes on from there.
	saveTimeInterval = time.Second
	// timeNote starts such a note. One with marks starts with a node's id, which is never 0.
	timeNote = 0
	// findTime is how long a node may have lost the time and keep its shards. Peers usually bear it out within a heartbeat.
	findTime = timeout.Contact / 2
)

// settleTime follows the round's packets. What runs before it has the last round's cluster time.
func (c *Core) settleTime() {
	if c.round.beat && c.takesPart() == nil && !c.standing.health.leftOver {
		c.clock.Rejoined()
	}
	c.clock.Settle(c.round.beat, c.peers.Patience())
	c.now = c.clock.Now()
}

// legacy returns what shards whose times are from below format 5 start their odometers from.
func (c *Core) legacy() clock.Legacy {
	legacy := c.clock.Legacy()
	if restore := c.layout.Restore; restore != nil {
		legacy.Owed += restore.Skip.Most()
	}
	return legacy
}

// submitInTime is submit for calls that have just arrived. A node that has lost the time refuses them.
// If it has only been paused, its peers' rows are on their way, and so they wait a little first.
func (l *lane) submitInTime(arrivals []arrival) {
	c := l.core
	if !c.now.Stale {
		l.submit(l.untimely)
		l.untimely = nil
		l.submit(arrivals)
		return
	}
	if len(l.untimely) == 0 {
		l.untimelySince = c.now.Mono
	}
	l.untimely = append(l.untimely, arrivals...)
	if max(c.clock.Lost(), c.now.Mono-min(l.untimelySince, c.standing.lateAt)) >= timeout.Contact {
		for _, a := range l.untimely {
			a.call.Refuse(api.Cause_NOT_SERVING, errNoTime.Error())
		}
		l.untimely = nil
	}
}

// timeIsDue holds as soon as the node has found the time.
func (c *Core) timeIsDue() bool {
	return c.now.Sure() && c.now.Mono >= c.saveTimeAt
}

// noteTime adds the time to what the node logs next.
func (c *Core) noteTime() {
	if c.timeIsDue() {
		c.saveTimeAt = c.now.Mono + saveTimeInterval
	}
	saved := c.clock.Save()
	if !c.layout.Formats.Uses(cluster.Format10) {
		saved.BootedAt = 0
	}
	c.batch.Note(saved.Append([]byte{timeNote}))
}

// replayNotes gives the notes of the time to saved, and all others to rest.
func replayNotes(saved *clock.Saved, rest func([]byte) error) func([]byte) error {
	return func(note []byte) error {
		if len(note) > 0 && note[0] == timeNote {
			return saved.Replay(note[1:])
		}
		return rest(note)
	}
}

// Now returns the time of the last round.
func (c *Core) Now() clock.Now { return c.now }

// Walls returns what most of the nodes' wall clocks showed at the last round, or 0.
func (c *Core) Walls() uint64 { return c.clock.Walls() }

// Witnessed returns the time up to which tokens have ended for good, or 0.
func (c *Core) Witnessed() uint64 { return c.clock.Witnessed() }

// Reckoned is Witnessed, run on by this machine alone.
func (c *Core) Reckoned() uint64 { return c.clock.Reckoned() }

// Rebooted reports whether Reckoned lacks the time for which the node was stopped, and no peers have made up for that.
func (c *Core) Rebooted() bool { return c.clock.Rebooted() }

// CheckFence returns nil if the node knows a time that has surely not passed. WasAhead is as for Recover.
func (c *Core) CheckFence(wasAhead *time.Duration) error {
	_, err := c.clock.Latest(wasAhead)
	return err
}
