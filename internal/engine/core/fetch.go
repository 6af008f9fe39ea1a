package core

import (
	"time"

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
)

// fetches are reads of old entries for lagging followers.
type fetches struct {
	waiting []*shard.Replica
	running int
	// paidUntil is when the bytes fetched so far will have been within fetchRate.
	paidUntil time.Duration
}

// catchUp is one shard's part of a fetch.
type catchUp struct {
	shard.CatchUp
	slot *slot
}

func (c *Core) startFetches() {
	f := &c.fetches
	for len(f.waiting) > 0 && f.paidUntil <= c.now.Mono && !c.config.Limits.Reached(limit.Fetches, f.running) {
		if parts, size := c.planFetch(); len(parts) > 0 {
			f.paidUntil = max(f.paidUntil, c.now.Mono-fetchBurst) + time.Duration(size)*time.Second/fetchRate
			c.fetch(parts)
		}
	}
}

func (c *Core) planFetch() (parts []catchUp, size int) {
	f := &c.fetches
	for len(f.waiting) > 0 && size < smallFetch && !c.config.Limits.Reached(limit.FetchShards, len(parts)) {
		replica := f.waiting[0]
		f.waiting = f.waiting[1:]
		if part, needed := replica.PlanFetch(); needed {
			parts = append(parts, catchUp{CatchUp: part, slot: c.slots[replica.Summary().Shard]})
			size += part.Size
		}
	}
	return parts, size
}

func (c *Core) fetch(parts []catchUp) {
	c.fetches.running++
	read := func() error {
		for _, part := range parts {
			part.Read(c.log)
		}
		return nil
	}
	c.host.Go(read, func() {
		c.fetches.running--
		for _, part := range parts {
			if err := part.Send(); err != nil {
				part.slot.lane.shards.Err = err
			}
			part.slot.touch()
		}
	})
}
