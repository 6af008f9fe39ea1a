package core

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/shard"
)

// A node that comes back lags on a thousand shards at once. These limits keep
// its catching up from taking over the nodes that stayed.
const (
	// A fetch takes a round, so small ones go together. Otherwise a thousand shards
	// that each lack one entry would wait for hundreds of rounds, perhaps without a majority.
	smallFetch = 256 << 10
	// fetchRate is in bytes a second, and fetchBurst is how much unused time may be saved up.
	fetchRate  = 64 << 20
	fetchBurst = 30 * time.Millisecond
	// The full rate takes a core or two at each end, which a node that has a lost one's shards may not have.
	strainedFetchRate = fetchRate / 4
	// A node whose longest rounds take more than strainedRound has no processors to spare.
	strainedRound = 15 * time.Millisecond
)

// fetches are reads of old entries for lagging followers.
type fetches struct {
	// A replay is from the long log, and no majority waits for it. Those may go on for hours, so all others pass them.
	prompt, replays fetchLine
	pace            replayPace
	// promptTo is the node of the latest prompt fetch.
	promptTo cluster.NodeID
	// replayed counts the bytes that came from the long log.
	replayed uint64
}

type fetchLine struct {
	waiting []*shard.Replica
	running int
	// paidUntil is when the bytes fetched so far will have been within the line's rate.
	paidUntil time.Duration
}

// catchUp is one shard's part of a fetch.
type catchUp struct {
	shard.CatchUp
	slot *slot
}

func (c *Core) startFetches() {
	c.serve(&c.fetches.prompt, c.promptRate())
	c.serve(&c.fetches.replays, c.replayRate())
}

// promptRate is lower while processors are short, unless a node is down. A majority may then be waiting for the entries.
func (c *Core) promptRate() uint64 {
	isDown := func(n cluster.Node) bool { return n.ID != c.config.Self && c.peers.Down(n.ID) }
	if len(c.fetches.prompt.waiting) > 0 && c.lacksProcessors(c.fetches.promptTo) && !slices.ContainsFunc(c.layout.Nodes, isDown) {
		return strainedFetchRate
	}
	return fetchRate
}

// lacksProcessors reports whether this node is short of those, or any of some others.
func (c *Core) lacksProcessors(others ...cluster.NodeID) bool {
	lacks := func(node cluster.NodeID) bool { return c.peers.Pace(node).Round > strainedRound }
	return c.round.overloaded || lacks(c.config.Self) || slices.ContainsFunc(others, lacks)
}

func (c *Core) serve(line *fetchLine, rate uint64) {
	for len(line.waiting) > 0 && line.paidUntil <= c.now.Mono && !c.config.Limits.Reached(limit.Fetches, line.running) {
		if parts, size := c.planFetch(line); len(parts) > 0 {
			line.paidUntil = max(line.paidUntil, c.now.Mono-fetchBurst)
			c.fetch(line, parts, size, rate)
		}
	}
}

func (c *Core) planFetch(line *fetchLine) (parts []catchUp, size int) {
	replays := &c.fetches.replays
	for len(line.waiting) > 0 && size < smallFetch && !c.config.Limits.Reached(limit.FetchShards, len(parts)) {
		replica := line.waiting[0]
		line.waiting = line.waiting[1:]
		if part, waits := replica.PlanFetch(line == replays); waits {
			replays.waiting = append(replays.waiting, replica)
		} else if part.Fetch != nil {
			parts = append(parts, catchUp{CatchUp: part, slot: c.slots[replica.Summary().Shard]})
			if size += part.Size; line == replays {
				c.fetches.pace.note(part.To())
			} else {
				c.fetches.promptTo = part.To()
			}
		}
	}
	return parts, size
}

func (line *fetchLine) pay(size int, rate uint64) {
	line.paidUntil += time.Duration(size) * time.Second / time.Duration(rate)
}

func (c *Core) fetch(line *fetchLine, parts []catchUp, planned int, rate uint64) {
	line.running++
	line.pay(planned, rate)
	read := func() error {
		for _, part := range parts {
			if part.IsOld() {
				part.ReadOld(c.long)
			} else {
				part.Read(c.log)
			}
		}
		return nil
	}
	c.host.Go(read, func() {
		line.running--
		line.pay(-planned, rate)
		for _, part := range parts {
			if line.pay(part.Size, rate); part.IsOld() {
				c.fetches.replayed += uint64(part.Size)
			}
			if err := part.Send(); err != nil {
				part.slot.lane.shards.Err = err
			}
			part.slot.touch()
		}
	})
}
