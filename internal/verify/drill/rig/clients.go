package rig

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"time"
)

// Clients is the regions as a load sees them.
type Clients struct {
	*Regions
	Routes Routes
	// awayUntil is in nanoseconds since 1970.
	awayUntil [RegionCount]atomic.Int64
}

var allRegions = []int{0, 1, 2}

// Homes returns the regions that have clients.
func (c *Clients) Homes() []int {
	if c.Routes.Spread {
		return allRegions
	}
	return allRegions[c.Routes.Home:][:1]
}

// Of returns the region of a node's address.
func (c *Clients) Of(addr string) int {
	return slices.IndexFunc(allRegions, func(region int) bool { return netip.MustParseAddrPort(addr).Addr() == RegionAddr(region) })
}

// Need returns the round trip from a client to an owner, and that from there to the nearest other region.
func (c *Clients) Need(from, owner int) time.Duration {
	need := 2 * min(c.Routes.delay(owner, (owner+1)%RegionCount), c.Routes.delay(owner, (owner+2)%RegionCount))
	if from != owner {
		need += 2 * c.Routes.delay(from, owner)
	}
	return need
}

// SetAway says until when a region's own clients feel its loss.
func (c *Clients) SetAway(region int, until time.Time) { c.awayUntil[region].Store(until.UnixNano()) }

// Away reports whether they did so at some time, or have since.
func (c *Clients) Away(region int, at time.Time) bool {
	return at.UnixNano() < c.awayUntil[region].Load()
}
