// Package clock keeps cluster time: the time that request ids are stamped with
// and the window is measured in.
//
// Cluster time runs on the monotonic clock, and is steered slowly toward the
// median of the nodes' wall clocks. A wall clock that is stepped therefore
// neither shortens the window nor stops writes.
//
// That is the median of all the cluster's nodes, and not of those that happen to be
// heard. It is only known to lie between two bounds, and only they may set or move the time.
package clock

import (
	"math"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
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
	// Fresh is the oldest that a reading should be when it arrives. Its age is an error, and must be within the tolerance.
	Fresh = 300 * time.Millisecond
	// sampleLife is how long a peer's reading counts.
	sampleLife = 2 * time.Second
	// hearsay is how far, in µs, the wall clocks heard may be off before all the others are wanted too.
	hearsay = tolerance / 5
	// linksPerTurn is about how many links a cluster opens at a time, to find the time.
	linksPerTurn = 2048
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
	// walls is the offset of the median wall clock, or the nearest to ours that it may be.
	walls   int64
	samples map[cluster.NodeID]sample
	// began is when the clock was first adjusted, and minorityAt when it last had no majority of readings.
	began, minorityAt time.Duration
	// unsure is set while the peers' readings are not enough, and sureAt is when the time was last known and they were.
	unsure bool
	sureAt time.Duration
}

// New returns a clock that does not know the time yet. Logged is the latest
// time in the node's log.
func New(logged uint64) *Clock {
	return &Clock{logged: logged, began: -1, samples: make(map[cluster.NodeID]sample)}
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

// Wants reports whether a node should be asked for its reading, even if it is not watched.
func (c *Clock) Wants(peer cluster.NodeID) bool {
	_, heard := c.samples[peer]
	return c.unsure && !heard
}

// Askable returns the nodes that self may ask now, if it Wants their readings.
//
// One node that hears a majority can tell the time to all the rest. If a thousand started together and each
// asked all, their handshakes would keep any from hearing enough. So they take turns, and until then ask one at a time.
func (c *Clock) Askable(mono time.Duration, self cluster.NodeID, nodes []cluster.Node) []cluster.Node {
	turn := int((mono - c.sureAt) / timeout.Contact)
	// Ids are mixed, as neighbours often share a machine or a zone.
	rank := int(uint64(uint32(self)*0x9e3779b1) * uint64(len(nodes)) >> 32)
	if turn >= rank*len(nodes)/linksPerTurn {
		return nodes
	}
	return nodes[(rank+turn)%len(nodes):][:1]
}

// Adjust sets or steers the clock. Nodes are all of the cluster's, this one included.
func (c *Clock) Adjust(mono time.Duration, wall uint64, nodes []cluster.Node) {
	if c.began < 0 {
		c.began, c.minorityAt, c.sureAt = mono, mono, mono
	}
	walls, times := c.offsets(mono, wall, nodes)
	low, high := medianBounds(walls, len(nodes))
	elapsed := min(mono-c.steered, maxSteered)
	c.steered = mono

	switch {
	case c.known:
		if agreed := lowerMedian(append(times, c.offset)); abs(agreed-c.offset) > tolerance {
			c.offset = agreed
		}
		limit := elapsed.Microseconds() / steering
		gap := min(max(c.offset, low), high) - c.offset
		c.offset += min(max(gap, -limit), limit)
	case len(times) > 0:
		c.known, c.offset = true, lowerMedian(times)
	case 2*len(walls) <= len(nodes):
		c.minorityAt = mono
	case len(walls) >= len(nodes) || c.hasWaited(mono, high-low):
		// A time that is too early keeps things for longer. One that is too late erases them for good.
		c.known, c.offset = true, low
		// But readings age on their way, and the most when all nodes start. A clock that they bear out is the better source.
		if own := int64(wall) - mono.Microseconds(); own > low && own-low <= tolerance {
			c.offset = own
		}
	}
	c.offset = max(c.offset, int64(c.logged)-mono.Microseconds())
	c.walls = min(max(c.offset, low), high)

	if c.known {
		c.unsure = abs(lowerMedian(walls)-c.offset) > hearsay
	} else {
		c.unsure = len(c.samples) > 0 || mono-c.began >= timeout.Contact
	}
	if c.known && !c.unsure {
		c.sureAt = mono
	}
}

// offsets returns the members' wall clocks, ours among them, and the peers' cluster times.
func (c *Clock) offsets(mono time.Duration, wall uint64, nodes []cluster.Node) (walls, times []int64) {
	for peer, s := range c.samples {
		if mono-s.at > sampleLife {
			delete(c.samples, peer)
		} else if s.knows {
			times = append(times, s.cluster)
		}
	}
	walls = append(walls, int64(wall)-mono.Microseconds())
	for _, node := range nodes {
		if s, heard := c.samples[node.ID]; heard {
			walls = append(walls, s.wall)
		}
	}
	return walls, times
}

// hasWaited reports whether to start without the nodes that are not heard. One of
// them may be running, and know the time. And if the clocks disagree, theirs would decide.
func (c *Clock) hasWaited(mono time.Duration, disagreement int64) bool {
	if disagreement > tolerance {
		return mono-c.minorityAt >= timeout.Longest
	}
	return mono-c.began >= timeout.Contact
}

// medianBounds returns where the median of so many clocks lies, whatever the unheard ones
// show. A majority of all has reached low, and a majority has not passed high.
func medianBounds(heard []int64, all int) (low, high int64) {
	majority := all/2 + 1
	if len(heard) < majority {
		return math.MinInt64, math.MaxInt64
	}
	slices.Sort(heard)
	return heard[len(heard)-majority], heard[majority-1]
}

// lowerMedian settles a tie for the earlier time, which cannot shorten the window.
func lowerMedian(values []int64) int64 {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

func abs(n int64) int64 { return max(n, -n) }
