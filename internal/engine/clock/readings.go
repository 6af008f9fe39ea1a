package clock

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

const (
	// fresh is the oldest that a reading should be when it arrives. Its age is an error, and must be within the tolerance.
	fresh = 300 * time.Millisecond
	// usualLead, in µs, is what a sound node's lead comes to between heartbeats.
	usualLead = 150_000
	// sampleLife is how long a peer's reading counts.
	sampleLife = 2 * time.Second
	// panelSize is the fewest nodes whose majority may stand for that of a larger cluster, where not all hear all.
	panelSize = 9
	// linksPerTurn is about how many links a cluster opens at a time, to find the time.
	linksPerTurn = 2048
)

// Reading is what a node's clocks show, in microseconds since 1970.
type Reading struct {
	Wall uint64
	// Cluster is 0 from a node that does not know cluster time yet.
	Cluster uint64
	// Logged is the latest time that the node knows to be in some log.
	Logged uint64
	Caveats
}

// Caveats say how far a reading can be trusted. As a rule they are zero, and take no room.
type Caveats struct {
	// Unsure means that the sender's clocks may have leapt or stood still.
	Unsure bool
	// Lead is how far its cluster time may be ahead, in milliseconds, if that is more than between any two heartbeats.
	// Paused is the part of that which came of pauses that nobody has borne out. It is rounded up, or peers would wear it down between them.
	Lead, Paused uint64
	// From a node that is not sure of the time, Gap has only Saved's Tied, and with a shared skip the Length that it had.
	Gap Gap
	// Believed is Saved's. It comes from a node that has a gap, or is not sure of the time.
	Believed uint64
	// Skip and Behind are Saved's too.
	Skip   Skip
	Behind Jump
	// Shared means that the sender has heard most nodes allow for that skip, or that it ended a tie, which most were in.
	Shared bool
	// These come from a node that is not sure of the time. Nodes is how many are in its map.
	Nodes     int
	Witnessed uint64
}

// Append appends the caveats' encoding to buf.
func (c *Caveats) Append(buf []byte) []byte {
	buf = codec.AppendBool(codec.AppendBool(codec.AppendBool(buf, c.Unsure), c.Gap.Tied), c.Shared)
	for _, n := range [...]uint64{
		uint64(c.Nodes), c.Lead, c.Paused, c.Witnessed, c.Believed,
		uint64(c.Gap.Length), uint64(c.Gap.End), uint64(c.Gap.Believed),
		uint64(c.Skip.Length), uint64(c.Skip.Start), uint64(c.Skip.End), uint64(c.Behind.Length), uint64(c.Behind.Start), uint64(c.Behind.End),
		uint64(c.Skip.Earlier.Length), uint64(c.Skip.Earlier.Start), uint64(c.Skip.Earlier.End),
		uint64(c.Behind.Undated), uint64(c.Skip.Undated), uint64(c.Skip.Earlier.Undated),
	} {
		buf = codec.AppendUint(buf, n)
	}
	return buf
}

// ReadCaveats reads what Append wrote.
func ReadCaveats(r *codec.Reader) (c Caveats) {
	c.Unsure, c.Gap.Tied, c.Shared = r.Bool(), r.Bool(), r.Bool()
	c.Nodes, c.Lead, c.Paused = int(cluster.NodeID(r.Uint())), r.Uint(), r.Uint()
	c.Witnessed, c.Believed = r.Uint(), r.Uint()
	c.Gap.Length, c.Gap.End, c.Gap.Believed = int64(r.Uint()), int64(r.Uint()), int64(r.Uint())
	c.Skip.Length, c.Skip.Start, c.Skip.End = int64(r.Uint()), int64(r.Uint()), int64(r.Uint())
	c.Behind.Length, c.Behind.Start, c.Behind.End = int64(r.Uint()), int64(r.Uint()), int64(r.Uint())
	c.Skip.Earlier = Jump{Length: int64(r.Uint()), Start: int64(r.Uint()), End: int64(r.Uint())}
	c.Behind.Undated, c.Skip.Undated, c.Skip.Earlier.Undated = int64(r.Uint()), int64(r.Uint()), int64(r.Uint())
	return c
}

// Read returns what to tell peers.
func (c *Clock) Read() Reading {
	r := Reading{Wall: c.wall, Logged: c.logged}
	if c.known {
		r.Cluster = uint64(c.time())
	}
	if !c.sure {
		r.Caveats = Caveats{Unsure: c.known, Nodes: c.nodes, Witnessed: c.saved.Witnessed, Believed: c.believed, Skip: c.saved.Skip, Behind: c.saved.Behind, Shared: c.saved.Shared}
		if r.Gap.Tied = c.saved.Tied; r.Shared {
			r.Gap.Length = int64(c.saved.Reached - c.saved.Witnessed)
		}
		return r
	}
	r.Skip, r.Behind, r.Shared = c.skip, c.behind, c.isShared()
	if r.Gap = c.gap; c.gap.Length != 0 {
		r.Believed = c.believed
	}
	if c.lead() > usualLead {
		r.Lead, r.Paused = c.lead()/1000, uint64(c.paused+999)/1000
	}
	return r
}

// sample is what a peer has lately read.
type sample struct {
	// The latest fresh reading came at this time, or 0 if none has. Its times are also here as offsets from our monotonic clock.
	at time.Duration
	// sentAt is the earliest that it may have been read.
	sentAt time.Duration
	Reading
	wall, cluster int64
	// reached is its latest cluster time, however late that came. Our own clock has no part in it.
	reached   int64
	reachedAt time.Duration
	// skippedTo is where its skip ends.
	skippedTo int64
}

// Observe takes a peer's reading, which is at most so old. An age of 0 is not known.
func (c *Clock) Observe(peer cluster.NodeID, r Reading, age time.Duration) {
	if age <= 0 {
		return
	}
	s, mono := c.samples[peer], c.mono.Microseconds()
	s.reached, s.reachedAt, s.skippedTo = int64(r.Cluster), c.mono, max(s.skippedTo, r.Skip.End)
	// Our pauses have put our time no further ahead than the peer's have put its own, plus what ours is ahead of that.
	if c.known && r.Lead != 0 {
		c.paused = min(c.paused, max(int64(r.Paused)*1000+c.time()-s.reached, 0))
	}
	if age < c.maxAge() && (c.sure || age <= c.Lost()) {
		c.Logged(r.Logged)
		s.sentAt = c.mono - age
		s.at, s.Reading, s.wall, s.cluster = c.mono, r, int64(r.Wall)-mono, int64(r.Cluster)-mono
	}
	c.samples[peer] = s
}

// maxAge lets a node that has had no fresh reading settle for less, as it would never serve
// among overloaded peers. Its time may then be behind, by under half the window's grace.
func (c *Clock) maxAge() time.Duration {
	if c.Lost() < timeout.Contact {
		return fresh
	}
	return max(fresh, min(timeout.Contact, c.window/30))
}

func (c *Clock) within(at, life time.Duration) bool { return at != 0 && c.mono-at <= life }

// hearing is what the samples come to at one moment.
type hearing struct {
	// all are the members' samples, and sure those with a time that they stand by, earliest first.
	all, sure []sample
	// walls has the offsets of their wall clocks and of ours, and reached the times of all that have one.
	walls, reached []int64
	// checking are those of reached that have come since the first unchecked gap.
	checking []int64
	// skippedTo is the latest of theirs.
	skippedTo int64
	// nodes is the size of the largest map that anyone has. Ours may be from before the cluster grew.
	nodes int
	// median is that of so many wall clocks.
	median bounds
}

func (c *Clock) hear(nodes []cluster.Node) *hearing {
	h, recent := &hearing{nodes: len(nodes), walls: []int64{c.ownWall()}}, 1
	for peer, s := range c.samples {
		if !c.within(s.reachedAt, sampleLife) {
			delete(c.samples, peer)
		}
	}
	for _, node := range nodes {
		s := c.samples[node.ID]
		if s.reached != 0 {
			h.reached, h.skippedTo = append(h.reached, s.reached), max(h.skippedTo, s.skippedTo)
			if s.reachedAt >= c.uncheckedAt {
				h.checking = append(h.checking, s.reached)
			}
		}
		if c.within(s.reachedAt, sampleLife/2) {
			recent++
		}
		if !c.within(s.at, sampleLife) {
			continue
		}
		h.all, h.walls, h.nodes = append(h.all, s), append(h.walls, s.wall), max(h.nodes, s.Nodes)
		// Nodes that leap by a little at a time lose the time in turns, and must not keep giving it back to each other.
		if s.isSure() && (c.sure || c.mayGoOn(int64(s.Paused)*1000)) {
			h.sure = append(h.sure, s)
		}
	}
	slices.SortStableFunc(h.sure, func(a, b sample) int { return cmp.Compare(a.cluster, b.cluster) })
	h.median, c.few = medianBounds(h.walls, h.nodes), recent < min(len(nodes), panelSize)
	return h
}

// lastHeardAll returns when all nodes last said what is in their logs, or 0.
// One may be missing. It can commit nothing alone, and what its clock put ahead unnoticed has passed after maxStray.
func (c *Clock) lastHeardAll(h *hearing) time.Duration {
	at := c.mono
	for _, s := range h.all {
		at = min(at, s.sentAt)
	}
	switch h.nodes - len(h.walls) {
	case 0:
		return at
	case 1:
		return min(at, c.mono-time.Duration(maxStray)*time.Microsecond)
	}
	return 0
}

func (r *Reading) isSure() bool { return r.Cluster != 0 && !r.Unsure }

func (c *Clock) ownWall() int64 { return int64(c.wall) - c.mono.Microseconds() }

func offsetsOf(samples []sample) (offsets []int64) {
	for _, s := range samples {
		offsets = append(offsets, s.cluster)
	}
	return offsets
}

func closest(samples []sample, offset int64) sample {
	return slices.MinFunc(samples, func(a, b sample) int { return cmp.Compare(abs(a.cluster-offset), abs(b.cluster-offset)) })
}

// ToAsk calls ask with the nodes whose readings are wanted, even if they are not watched.
func (c *Clock) ToAsk(self cluster.NodeID, nodes []cluster.Node, ask func(cluster.NodeID)) {
	if c.asking {
		for _, node := range c.askable(self, nodes) {
			if node.ID != self && !c.within(c.samples[node.ID].at, sampleLife) {
				ask(node.ID)
			}
		}
	}
	// The panel is spread over the map, as neighbours often share a machine or a zone.
	for i, seats := 0, min(len(nodes), panelSize); c.few && c.sure && i < seats; i++ {
		node := nodes[(int(self)+i*len(nodes)/seats)%len(nodes)]
		if node.ID != self && !c.within(c.samples[node.ID].reachedAt, sampleLife/4) {
			ask(node.ID)
		}
	}
}

// askable returns the nodes that self may ask now.
//
// One node that hears a majority can tell the time to all the rest. If a thousand started together and each
// asked all, their handshakes would keep any from hearing enough. So they take turns, and until then ask one at a time.
func (c *Clock) askable(self cluster.NodeID, nodes []cluster.Node) []cluster.Node {
	turn := int((c.mono - c.contentAt) / timeout.Contact)
	// Ids are mixed, as neighbours often share a machine or a zone.
	rank := int(uint64(uint32(self)*0x9e3779b1) * uint64(len(nodes)) >> 32)
	if turn >= rank*len(nodes)/linksPerTurn {
		return nodes
	}
	return nodes[(rank+turn)%len(nodes):][:1]
}

// bounds are where a median lies, whatever the unheard clocks show. A majority has reached low, and a majority has not passed high.
type bounds struct{ low, high int64 }

var unbounded = bounds{math.MinInt64, math.MaxInt64}

func medianBounds(heard []int64, all int) bounds {
	majority := all/2 + 1
	if len(heard) < majority {
		return unbounded
	}
	slices.Sort(heard)
	return bounds{heard[len(heard)-majority], heard[majority-1]}
}

// panel returns the bounds of the median of all nodes, or in a large cluster of those that are heard, if they are not too few.
func (c *Clock) panel(heard []int64) bounds {
	return medianBounds(heard, max(len(heard), min(c.nodes, panelSize)))
}

// bearOut is panel for the node's own time and its peers', of which some are sure. Peers that have lost the
// time may have leapt with this node, so they bear out its leap only as part of a majority of all.
func (c *Clock) bearOut(own int64, peers, sure []int64) bounds {
	if c.sure || !c.leapt {
		return c.panel(append(peers, own))
	}
	if ofAll := medianBounds(append(peers, own), c.nodes); ofAll.exist() {
		return ofAll
	}
	return c.panel(append(sure, own))
}

func (b bounds) exist() bool { return b != unbounded }

// tight reports whether a majority agrees.
func (b bounds) tight() bool { return b.exist() && b.high-b.low <= tolerance }

func (b bounds) nearest(n int64) int64 { return min(max(n, b.low), b.high) }

// lowerMedian settles a tie for the earlier time, which cannot shorten the window.
func lowerMedian(values []int64) int64 {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
