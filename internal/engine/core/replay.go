package core

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// Replays go at a multiple of their shards' present load, so that they end however busy the nodes are.
// On top of that they get a spare rate, which grows while nobody is kept waiting.
const (
	replayMultiple, strainedMultiple = 6, 2
	// leastSpare is in bytes a second.
	leastSpare = 1 << 20
	// calmWait is how long work may wait at either end, or on the way.
	calmWait = 20 * time.Millisecond
)

// replayPace settles the rate of replays, in bytes a second, once in each heartbeat.
type replayPace struct {
	rate, spare uint64
	// at and logged are as of the last time. To has the nodes that were replayed to since.
	at     time.Duration
	logged uint64
	to     []cluster.NodeID
	// applied has each shard's index as of then.
	applied []uint64
	// share is the largest that replaying shards have had of the node's entries, since there was nothing to replay.
	share float64
}

func (p *replayPace) note(to cluster.NodeID) {
	if !slices.Contains(p.to, to) {
		p.to = append(p.to, to)
	}
}

// logged counts the shared log's bytes before any coding, as a replay counts its own.
func (c *Core) logged() uint64 { return c.log.End() + c.spared() }

func (c *Core) replayRate() uint64 {
	p, waiting := &c.fetches.pace, len(c.fetches.replays.waiting)
	if elapsed := c.now.Mono - p.at; elapsed >= timeout.Heartbeat {
		if waiting+len(p.to) == 0 {
			*p = replayPace{}
		} else {
			c.reviewReplays(elapsed)
		}
		p.at, p.logged, p.to = c.now.Mono, c.logged(), p.to[:0]
	}
	return min(max(p.rate, leastSpare), cmp.Or(c.layout.CopyRate, math.MaxUint64))
}

func (c *Core) reviewReplays(elapsed time.Duration) {
	p, multiple := &c.fetches.pace, replayMultiple
	if c.lacksProcessors(p.to...) {
		multiple = strainedMultiple
	}
	strained := func(node cluster.NodeID) bool { return c.peers.Wait(node) > calmWait }
	if c.round.overloaded || strained(c.config.Self) || slices.ContainsFunc(p.to, strained) {
		p.spare /= 2
	} else {
		p.spare += p.spare / 4
	}
	p.spare = min(max(p.spare, leastSpare), fetchRate)

	p.share = max(p.share, c.replayingShare())
	load := float64(c.logged()-p.logged) / elapsed.Seconds() * p.share
	p.rate = uint64(load)*uint64(multiple) + p.spare
}

// replayingShare counts the entries that were applied since its last call.
func (c *Core) replayingShare() float64 {
	p := &c.fetches.pace
	if p.applied == nil {
		p.applied = make([]uint64, len(c.slots))
	}
	var all, replaying uint64
	for i, s := range c.slots {
		before := p.applied[i]
		if p.applied[i] = 0; s.replica != nil {
			p.applied[i] = s.replica.Summary().Applied.Index
		}
		if before != 0 && p.applied[i] > before {
			if all += p.applied[i] - before; s.replica.Replays() {
				replaying += p.applied[i] - before
			}
		}
	}
	return float64(replaying) / float64(max(all, 1))
}
