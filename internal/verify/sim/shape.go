package sim

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// shape is all that a seed decides before its run starts. Each kind of trouble
// is left out of many runs, as a run with everything in it gets nowhere.
type shape struct {
	// The nodes after the founders may join later.
	nodes, founders, replicas, shards int
	window, keepOutcomes              time.Duration
	// zoned deals the nodes to three zones.
	zoned bool

	segmentSize, checkpointSize int64
	retainedLog                 uint64
	// forgetting is the chance that the cache has lost a head.
	forgetting float64
	// store is nil where state.Memory stands in for the real one.
	store *storeShape
	// fewLanes, if not 0, gives nodes fewer lanes than sections, and not all the same number.
	fewLanes uint64
	// keysPerShard is 0 for the usual number.
	keysPerShard int

	// pace is the least time between a node's rounds.
	pace time.Duration
	// latency and diskLatency are what a packet and a use of the disk take at most, as a rule.
	latency, diskLatency time.Duration
	// drift is how far the rate of a machine's clocks may be off.
	drift float64
	// wrongClocks is how many machines' clocks may also slew, leap or stand still.
	wrongClocks int
	// anyClocks lets wall clocks be off by any amount, and gives records longer lives.
	anyClocks bool

	clients int
	// think is the longest that a client waits between actions.
	think time.Duration

	// These are chances for each packet, and for each request and reply.
	loss, copying, lateness float64
	// slowWork is the chance that one use of the disk takes up to seconds.
	slowWork float64
	// lateWork is the chance that other work starts seconds late, or that the core hears so late of it, while syncs go on as usual.
	lateWork        float64
	snapshotFailure float64

	faultTime time.Duration
	// faultGap is the longest time between faults, whose names are drawn from faults.
	faultGap time.Duration
	faults   []string
	// ambush is the chance of a fault on a node that has just taken a delicate step.
	ambush float64
	// lameMinority adds a last part, in which a minority stays broken.
	lameMinority bool
	// expiry is the chance that a write sets or clears a time to live.
	expiry float64
	// followUps is the chance that a write has some.
	followUps float64
	// feeds is the chance that a call is for one, and deletes that an operation on one is a delete.
	feeds, deletes float64
	// staleReads adds readers that give a max_stale.
	staleReads bool
	// activeConsumers is for ChangeSeeds.
	activeConsumers bool
	// clusterID is empty but for a restored cluster. With lineages, about half of the ids carry one.
	clusterID string
	lineages  bool
	// darkFor is added to the absence of a minority that goes dark. It is 0 in the seeds that have none.
	darkFor time.Duration
	// parts is for the seeds that have WithParts added, and format9 for those with InFormat9.
	parts, format9 bool
	// strict is for StrictSeeds.
	strict bool
	// format says whether the cluster uses the newest format, and from when.
	format formatPlan
	// onlyThisFormat keeps a script from being played in the newest format too.
	onlyThisFormat bool
	// away is for MinorityAway and MinorityAwayInUpgrade.
	away bool
	// hasty lets the keepers change while the balancer would hold that back. A survey may be out of date, so no write may depend on the hold.
	hasty bool
	// balanced is for a story in which the real balancer edits the map.
	balanced bool
	// turns gives the nodes laps, in which calls wait for their owners' turn.
	turns bool
	// limits has the values of those that are shrunk.
	limits [limit.Count]int
}

func drawShape(d dice) shape {
	const ms = time.Millisecond
	s := shape{
		nodes:   pick(d, 1, 3, 3, 3, 3, 3, 3, 3, 5, 5, 5, 5, 5, 5, 7, 7),
		shards:  pick(d, 1, 1, 2, 2, 3, 4),
		format:  d.format,
		parts:   d.parts,
		format9: d.format9,
		turns:   d.turns,
		window:  pick(d, 2*time.Second, 4*time.Second, 8*time.Second, 20*time.Second, 2*time.Minute),

		segmentSize:    pick[int64](d, 256, 2048, 8192),
		checkpointSize: pick[int64](d, 128, 1024, 1024, 4096, 16384),
		retainedLog:    pick[uint64](d, 0, 2048, 16384, 1<<20),
		forgetting:     pick(d, 0, 0.1, 0.9),

		pace:        pick(d, ms, 5*ms, 10*ms, 25*ms),
		latency:     pick(d, ms, 5*ms, 30*ms),
		diskLatency: pick(d, ms, 5*ms, 30*ms),
		drift:       pick(d, 0, 0.0001, 0.005),

		clients: 1 + d.IntN(4),

		loss:            pick(d, 0, 0, 0.01, 0.1, 0.25),
		copying:         pick(d, 0, 0, 0.02, 0.2),
		lateness:        pick(d, 0, 0, 0.01, 0.1),
		slowWork:        pick(d, 0, 0, 0.01, 0.1),
		lateWork:        pick(d, 0, 0, 0.03, 0.25),
		snapshotFailure: pick(d, 0, 0.1, 0.5),

		faultTime: d.between(5*time.Second, 20*time.Second),
		faultGap:  pick(d, 500*ms, 2*time.Second, 2*time.Second, 5*time.Second),
		ambush:    pick(d, 0, 0.05, 0.3),
	}
	if d.chance(0.03) {
		// Only so many shards make some share a section of a packet.
		s.shards = wire.Sections + 3
	}
	s.staleReads = s.faultTime%3 == 0
	s.lameMinority = s.nodes > 1 && d.chance(0.25)
	s.keepOutcomes = s.window * pick[time.Duration](d, 1, 2, 100)
	s.think = time.Duration(s.clients) * pick(d, 100*ms, 200*ms, 500*ms)
	s.replicas = min(s.nodes, pick(d, 3, 3, 5))
	s.founders = pick(d, s.nodes, s.replicas+d.IntN(s.nodes-s.replicas+1))

	share := pick(d, 0.15, 0.4, 0.8)
	for _, f := range faults {
		if f.weight > 0 && d.chance(share) {
			for range f.weight {
				s.faults = append(s.faults, f.name)
			}
		}
	}
	if s.format > upgradedFormat {
		s.takeMinorityAway(d)
	}
	if d.dark {
		s.darken(d)
	}
	return s
}

func (s *shape) lanes(node cluster.NodeID) int {
	if s.fewLanes == 0 {
		return wire.Sections
	}
	return 1 << ((s.fewLanes + uint64(node)) % 4)
}
