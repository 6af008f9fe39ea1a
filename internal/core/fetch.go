package core

import (
	"time"

	"github.com/parcelwise/waybill/internal/shard"
)

// A node that comes back lags on a thousand shards at once. These limits keep
// its catching up from taking over the nodes that stayed.
const (
	maxFetches = 4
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

func (c *Core) startFetches() {
	f, now := &c.fetches, c.now.Mono
	for len(f.waiting) > 0 && f.running < maxFetches && f.paidUntil <= now {
		replica := f.waiting[0]
		f.waiting = f.waiting[1:]
		if catchUp, needed := replica.PlanFetch(); needed {
			f.paidUntil = max(f.paidUntil, now-fetchBurst) + time.Duration(catchUp.Size)*time.Second/fetchRate
			c.fetch(c.slots[replica.Summary().Shard], catchUp)
		}
	}
}

func (c *Core) fetch(s *slot, catchUp shard.CatchUp) {
	c.fetches.running++
	read := func() error {
		catchUp.Read(c.log)
		return nil
	}
	c.host.Go(read, func() {
		c.fetches.running--
		if err := catchUp.Send(); err != nil {
			s.lane.shards.Err = err
		}
		s.touch()
	})
}
