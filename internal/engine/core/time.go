package core

import (
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/clock"
)

const (
	// saveTimeInterval is how often a node logs the time. A start of all counts from there.
	saveTimeInterval = time.Second
	// timeNote starts such a note. One with marks starts with a node's id, which is never 0.
	timeNote = 0
	// findTime is how long a node may have lost the time and keep its shards. Peers usually bear it out within a heartbeat.
	findTime = timeout.Contact / 2
)

func (c *Core) adjustClock() {
	nodes := c.layout.Present(c.config.Self)
	if c.takesPart() == nil && !c.standing.health.leftOver {
		c.clock.Rejoined()
	}
	c.clock.CallRoll(c.config.Self, nodes)
	if c.layout.Restore != nil {
		c.clock.Inherit(c.layout.Restore.Skip, c.layout.Restore.Fence)
	}
	tied := c.clock.MostTied()
	c.clock.Adjust(nodes)
	if !tied && c.clock.MostTied() {
		c.saveTimeAt = 0 // The disk must know of the tie no later than of a deadline that is set in it.
	}
	c.now = c.clock.Now()
	c.clock.ToAsk(c.config.Self, nodes, c.peers.Suspect)
}

// submitInTime is submit for calls that have just arrived. While the node has lost the time they wait, though not for long.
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
	if max(c.clock.Lost(), c.now.Mono-l.untimelySince) >= timeout.Contact {
		for _, a := range l.untimely {
			a.call.Refuse(api.Cause_NOT_SERVING, errNoTime.Error())
		}
		l.untimely = nil
	}
}

// timeIsDue holds as soon as the node has found the time. A crash before that is on the disk would leave a start of all nothing to count from.
func (c *Core) timeIsDue() bool {
	return c.now.Sure() && c.now.Mono >= c.saveTimeAt
}

// noteTime adds the time to what the node logs next.
func (c *Core) noteTime() {
	if c.timeIsDue() {
		c.saveTimeAt = c.now.Mono + saveTimeInterval
	}
	c.batch.Note(c.clock.Save().Append([]byte{timeNote}))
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

// Witnessed returns a time that has surely passed, or 0.
func (c *Core) Witnessed() uint64 { return c.clock.Witnessed() }

// CheckFence returns nil if the node knows a time that has surely not passed. WasAhead is as for Recover.
func (c *Core) CheckFence(wasAhead *time.Duration) error {
	_, err := c.clock.Latest(wasAhead)
	return err
}
