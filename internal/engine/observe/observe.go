// Package observe keeps what a node has seen in the last few seconds, for operators: a sample of its clients'
// requests, and how long each place that a write passes has held things up. Nothing in the engine acts on it.
//
// It follows no single write, as a write's commit waits on other nodes, in packets and syncs that thousands share.
// Each wait is measured where it happens. The core learns of its end only in a round, so a wait includes up to
// two rounds of each node that has a part in it. The rounds are measured too, so that the reader can take them off.
package observe

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/model/call"
)

const (
	// Seconds is how far back an Observer remembers.
	Seconds = 10
	// samplesPerSecond finds a key with 1% of the requests about 25 times.
	samplesPerSecond = 256
)

// Observer is one node's. Its zero value is ready, and only the rounds use it.
type Observer struct {
	began, now time.Duration
	seconds    [Seconds]second
	random     rand.PCG
	// quickest is of the seconds that have been forgotten.
	quickest map[cluster.NodeID]time.Duration
}

// second is what was seen in one second of the monotonic clock.
type second struct {
	number   time.Duration
	requests uint64
	samples  []Sample
	// These three are weighted by time, as a write is as likely to come at any moment.
	rounds, queue, sync histogram
	// served is the work that the owners did, for which they made reads.
	served int
	reads  histogram
	trips  map[cluster.NodeID]*histogram
}

// Sample is one client's request.
type Sample struct {
	// Keys are its own, and those of its follow-ups.
	Keys []string
	// Client is empty for a read.
	Client string
	Sender call.Sender
	// Rate is how many requests a second it stands for.
	Rate float64
}

// Round is what a round begins with.
type Round struct {
	Now   time.Duration
	Calls []*call.Call
	// Served is the work that the owners answered in the last round.
	Served int
	// Late is how long input may have waited for this round. Queue and Sync are what a new write would now wait for.
	Late, Queue, Sync time.Duration
}

// Begin must come first in each round.
func (o *Observer) Begin(r Round) {
	elapsed := float32((r.Now - o.now).Seconds())
	if o.now == 0 {
		o.began, elapsed = r.Now, 0 // The start of the process is no slow round.
		o.quickest = map[cluster.NodeID]time.Duration{}
	}
	o.now = r.Now
	s := o.current()
	if number := r.Now / time.Second; s.number != number {
		s.lower(o.quickest)
		*s = second{number: number}
	}
	s.served += r.Served
	s.rounds.add(r.Late, elapsed)
	s.queue.add(r.Queue, elapsed)
	s.sync.add(r.Sync, elapsed)

	// This is reservoir sampling. It looks at no call but the few that it takes.
	for _, c := range r.Calls {
		if s.requests++; len(s.samples) < samplesPerSecond {
			s.samples = append(s.samples, sampleOf(c))
		} else if place := o.random.Uint64() % s.requests; place < samplesPerSecond {
			s.samples[place] = sampleOf(c)
		}
	}
}

func (o *Observer) current() *second { return &o.seconds[o.now/time.Second%Seconds] }

func sampleOf(c *call.Call) Sample {
	brief := c.Brief()
	keys := []string{string(brief.Key())}
	brief.EachOtherKey(func(key []byte) { keys = append(keys, string(key)) })
	return Sample{Keys: keys, Client: string(brief.Client()), Sender: c.Sender}
}

// Read notes reads of the store that calls have waited for since began.
func (o *Observer) Read(count int, began time.Duration) {
	o.current().reads.add(o.now-began, float32(count))
}

// Trip notes a round trip to a peer.
func (o *Observer) Trip(peer cluster.NodeID, took time.Duration) {
	o.current().tripsTo(peer).add(took, 1)
}

func (s *second) tripsTo(peer cluster.NodeID) *histogram {
	h := s.trips[peer]
	if h == nil {
		if s.trips == nil {
			s.trips = map[cluster.NodeID]*histogram{}
		}
		h = new(histogram)
		s.trips[peer] = h
	}
	return h
}

// lower brings each peer's quickest trip down to this second's.
func (s *second) lower(quickest map[cluster.NodeID]time.Duration) {
	for peer, trips := range s.trips {
		trip := trips.least()
		quickest[peer] = min(cmp.Or(quickest[peer], trip), trip)
	}
}

// Waits are those of one node.
type Waits struct {
	// Rounds is taken at rarer shares than the rest, so that it covers what rounds have added to those.
	Rounds Wait `json:"rounds"`
	Queue  Wait `json:"queue"`
	// Read counts a request that needed no read as one that waited for no time.
	Read  Wait                    `json:"read"`
	Sync  Wait                    `json:"sync"`
	Trips map[cluster.NodeID]Wait `json:"trips"`
}

// Seen is what an Observer remembers. Another goroutine may read it.
type Seen struct {
	Samples []Sample
	Waits   Waits
	// Quickest has the shortest round trip to each peer since the node started.
	Quickest map[cluster.NodeID]time.Duration
}

// Seen sums up the last Seconds.
func (o *Observer) Seen() Seen {
	oldest := o.now/time.Second - (Seconds - 1)
	span := max(o.now-max(oldest*time.Second, o.began), time.Second)
	var all second
	quickest := maps.Clone(o.quickest)
	for i := range o.seconds {
		s := &o.seconds[i]
		if s.lower(quickest); s.number < oldest {
			continue
		}
		for _, sample := range s.samples {
			sample.Rate = float64(s.requests) / float64(len(s.samples)) / span.Seconds()
			all.samples = append(all.samples, sample)
		}
		all.served += s.served
		all.rounds.merge(&s.rounds)
		all.queue.merge(&s.queue)
		all.sync.merge(&s.sync)
		all.reads.merge(&s.reads)
		for peer, trips := range s.trips {
			all.tripsTo(peer).merge(trips)
		}
	}
	all.reads.add(0, max(float32(all.served)-all.reads.total(), 0))

	// One or two events are chance, whatever share of a quiet node's they are.
	const chance = 2
	waits := Waits{
		Rounds: all.rounds.wait(roundShares, 0), Queue: all.queue.wait(shares, 0), Sync: all.sync.wait(shares, 0),
		Read: all.reads.wait(shares, chance), Trips: map[cluster.NodeID]Wait{},
	}
	for peer, trips := range all.trips {
		waits.Trips[peer] = trips.wait(shares, chance)
	}
	return Seen{Samples: all.samples, Waits: waits, Quickest: quickest}
}
