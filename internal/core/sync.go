package core

import "time"

const (
	// probeInterval is how often an idle node syncs, to show that its disk still does.
	probeInterval = 250 * time.Millisecond
	// stallTime is how long a sync may take before the node tells its peers that it is unfit.
	stallTime = 900 * time.Millisecond
	// maxTracked bounds the requests remembered while the disk is stalled.
	maxTracked = 1024
)

// syncs follows the shared log's progress to the disk.
type syncs struct {
	synced, requested uint64
	lastRequest       time.Duration
	// outstanding has the requests that are not yet synced, oldest first.
	outstanding []syncRequest
	// waiting has what should run once all that is logged by the end of this round is synced.
	waiting []func()
}

type syncRequest struct {
	end  uint64
	at   time.Duration
	then []func()
}

func (s *syncs) stalled(now time.Duration) bool {
	return len(s.outstanding) > 0 && now-s.outstanding[0].at > stallTime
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
		s.outstanding = s.outstanding[1:]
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
	if len(s.outstanding) < maxTracked {
		s.outstanding = append(s.outstanding, syncRequest{at: c.now.Mono})
	}
	last := &s.outstanding[len(s.outstanding)-1]
	last.end, last.then, s.waiting = s.requested, append(last.then, s.waiting...), nil
	c.host.Sync()
}
