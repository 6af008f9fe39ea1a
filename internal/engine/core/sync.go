package core

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/limit"
)

const (
	// probeInterval is how often an idle node syncs, to show that its disk still does.
	probeInterval = 250 * time.Millisecond
	// stallTime is how long a request may wait for a sync before the node tells its peers that it is unfit. If they could
	// not do without it, giving up its shards would only add elections. It then waits until no sync has ended for longStallTime.
	stallTime, longStallTime = 900 * time.Millisecond, 4 * time.Second
	// A disk counts as slow for slowMemory after a request has waited slowSync. That is
	// well before it stalls, so disks that turn slow together learn of each other in time.
	slowSync, slowMemory = 300 * time.Millisecond, 3 * time.Second
)

// syncs follows the shared log's progress to the disk.
type syncs struct {
	synced, requested uint64
	lastRequest       time.Duration
	// outstanding has the requests that are not yet synced, oldest first.
	outstanding []syncRequest
	// waiting has what should run once all that is logged by the end of this round is synced.
	waiting []func()

	// endedAt is when the latest sync ended.
	endedAt   time.Duration
	slowUntil time.Duration
	stalled   bool
}

type syncRequest struct {
	end  uint64
	at   time.Duration
	then []func()
}

// judgeDisk settles whether the disk is slow, and whether it has stalled.
func (c *Core) judgeDisk() {
	s := &c.syncs
	var waited time.Duration
	if len(s.outstanding) > 0 {
		waited = c.now.Mono - s.outstanding[0].at
	}
	if waited > slowSync {
		s.slowUntil = c.now.Mono + slowMemory
	}
	stuck := min(waited, c.now.Mono-s.endedAt) > longStallTime
	s.stalled = stuck || waited > stallTime && c.peers.MostCouldTakeOver()
}

// afterSync runs then, between rounds, once all that has been logged is durable.
func (c *Core) afterSync(then func()) {
	c.syncs.waiting = append(c.syncs.waiting, then)
}

func (c *Core) noteSynced(position uint64) {
	s := &c.syncs
	s.synced = max(s.synced, position)
	for len(s.outstanding) > 0 && s.outstanding[0].end <= s.synced {
		for _, then := range s.outstanding[0].then {
			then()
		}
		s.outstanding, s.endedAt = s.outstanding[1:], c.now.Mono
	}
}

// requestSync asks for the one sync that covers this round's writes to all shards.
func (c *Core) requestSync() {
	s := &c.syncs
	probe := c.round.beat && len(s.outstanding) == 0 && c.now.Mono-s.lastRequest >= probeInterval
	if c.log.End() == s.requested && len(s.waiting) == 0 && !probe {
		return
	}
	c.batch.Note(c.peers.AppendMarks(nil, false))
	c.batch.Flush(c.log)

	s.requested, s.lastRequest = c.log.End(), c.now.Mono
	if !c.config.Limits.Reached(limit.TrackedSyncs, len(s.outstanding)) {
		s.outstanding = append(s.outstanding, syncRequest{at: c.now.Mono})
	}
	last := &s.outstanding[len(s.outstanding)-1]
	last.end, last.then, s.waiting = s.requested, append(last.then, s.waiting...), nil
	c.host.Sync()
}
