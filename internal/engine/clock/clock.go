// Package clock keeps cluster time: the time that request ids are stamped with
// and the window is measured in.
//
// Cluster time runs on the monotonic clock, and is steered slowly toward the
// median of the nodes' wall clocks. A wall clock that is stepped therefore
// neither shortens the window nor stops writes.
package clock

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

const (
	// steering is the most that cluster time runs fast or slow: one part in a
	// hundred, well inside the window's grace of one in fifteen.
	steering = 100
	// maxSteered is the most time that one step steers for. A node that made up
	// for a long pause would jump, by more than the grace of a short window.
	maxSteered = time.Second
	// tolerance is how far, in µs, a node may stray from most of its peers
	// before it drops its own time for theirs. Of two equal camps, the later gives way.
	tolerance = 500_000
	// sampleLife is how long a peer's reading counts.
	sampleLife = 2 * time.Second
)

// Now is one moment on a node's two clocks.
type Now struct {
	// Mono is the time since the process started. It measures every wait.
	Mono time.Duration
	// Cluster is in microseconds since 1970, or 0 while it is unknown.
	Cluster uint64
}

// Reading is what a node's clocks show, in microseconds since 1970.
type Reading struct {
	Wall uint64
	// Cluster is 0 from a node that does not know cluster time yet.
	Cluster uint64
	// Logged is the latest time that the node knows to be in some shard's log.
	Logged uint64
}

// sample is a peer's reading, as offsets from our monotonic clock.
type sample struct {
	at            time.Duration
	wall, cluster int64
	knows         bool
}

// Clock is one node's cluster time.
type Clock struct {
	logged  uint64
	known   bool
	offset  int64
	steered time.Duration
	// walls is the offset of the median wall clock.
	walls   int64
	samples map[cluster.NodeID]sample
}

// New returns a clock that does not know the time yet. Logged is the latest
// time in the node's log.
func New(logged uint64) *Clock {
	return &Clock{logged: logged, samples: make(map[cluster.NodeID]sample)}
}

// At returns the moment at which the monotonic clock shows mono.
func (c *Clock) At(mono time.Duration) Now {
	if !c.known {
		return Now{Mono: mono}
	}
	return Now{Mono: mono, Cluster: uint64(mono.Microseconds() + c.offset)}
}

// Walls returns what most of the nodes' wall clocks show, or 0 while cluster time is unknown.
// Unlike cluster time it follows a step at once, so it is right as soon as most clocks are.
func (c *Clock) Walls(mono time.Duration) uint64 {
	if !c.known {
		return 0
	}
	return uint64(mono.Microseconds() + c.walls)
}

// Logged notes a time that is in some shard's log. A shard's time never goes
// back, so ids stamped with a much earlier one would be expired from the start.
// Cluster time therefore never stays behind it, whatever the wall clocks say.
func (c *Clock) Logged(time uint64) { c.logged = max(c.logged, time) }

// Read returns what to tell peers.
func (c *Clock) Read(mono time.Duration, wall uint64) Reading {
	return Reading{Wall: wall, Cluster: c.At(mono).Cluster, Logged: c.logged}
}

// Observe takes a reading that a peer made a moment ago.
func (c *Clock) Observe(peer cluster.NodeID, r Reading, mono time.Duration) {
	c.Logged(r.Logged)
	c.samples[peer] = sample{
		at:      mono,
		wall:    int64(r.Wall) - mono.Microseconds(),
		cluster: int64(r.Cluster) - mono.Microseconds(),
		knows:   r.Cluster != 0,
	}
}

// Heard returns the number of peers whose readings count.
func (c *Clock) Heard() int { return len(c.samples) }

// Adjust sets or steers the clock. If no peer knows the time and coldStart is
// set, the wall clocks heard so far are trusted.
func (c *Clock) Adjust(mono time.Duration, wall uint64, coldStart bool) {
	walls := []int64{int64(wall) - mono.Microseconds()}
	var peers []int64
	for peer, s := range c.samples {
		if mono-s.at > sampleLife {
			delete(c.samples, peer)
			continue
		}
		walls = append(walls, s.wall)
		if s.knows {
			peers = append(peers, s.cluster)
		}
	}
	elapsed := min(mono-c.steered, maxSteered)
	c.steered = mono

	switch {
	case c.known:
		if agreed := lowerMedian(append(peers, c.offset)); abs(agreed-c.offset) > tolerance {
			c.offset = agreed
		}
		limit := elapsed.Microseconds() / steering
		gap := nearestMedian(walls, c.offset) - c.offset
		c.offset += min(max(gap, -limit), limit)
	case len(peers) > 0:
		c.known, c.offset = true, lowerMedian(peers)
	case coldStart:
		c.known, c.offset = true, lowerMedian(walls)
	}
	c.offset = max(c.offset, int64(c.logged)-mono.Microseconds())
	c.walls = nearestMedian(walls, c.offset)
}

// lowerMedian settles a tie for the earlier time, which cannot shorten the window.
func lowerMedian(values []int64) int64 {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// nearestMedian settles a tie for staying put: it returns the point between
// the two middle values that is nearest to present.
func nearestMedian(values []int64, present int64) int64 {
	low := lowerMedian(values)
	high := values[len(values)/2]
	return min(max(present, low), high)
}

func abs(n int64) int64 { return max(n, -n) }
