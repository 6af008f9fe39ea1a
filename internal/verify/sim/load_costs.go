package sim

import (
	"cmp"
	"fmt"
	"time"
)

// cost names something that takes time.
type cost int

// Those up to costHandshake are work for the processors.
const (
	costRound     cost = iota // a round with nothing in it
	costPacket                // sending or receiving a packet between nodes
	costRequest               // reading a client's request, and writing the reply
	costDecide                // evaluating a write, or finding its completion record in memory
	costForward               // passing a call to its owner, and the reply back
	costEntry                 // replicating one entry, on each replica
	costKiB                   // logging and storing a KiB, on each replica
	costStoreRead             // reading a head or a completion record from the store
	costFallBack              // starting the Raft library for a replica, or a campaign
	costHandshake             // accepting a client's connection
	costStartUp               // starting a process, apart from its log
	costSync                  // a sync of the disk
	costLatency               // a packet's way through the network
	costTransfer              // a MiB's way onto the disk, or onto the network
	costCount
)

var costNames = [costCount]string{
	"round", "packet", "request", "decide", "forward", "entry", "KiB", "store read", "fall-back", "handshake", "start-up", "sync", "latency", "transfer",
}

type costs [costCount]time.Duration

func (c *costs) of(what cost, count uint64) time.Duration { return c[what] * time.Duration(count) }

func (c *costs) ofBytes(count int) time.Duration { return c[costKiB] * time.Duration(count) >> 10 }

func (c *costs) toTransfer(count int) time.Duration {
	return c[costTransfer] * time.Duration(count) >> 20
}

// coreCosts are for one core, on loopback. bench/costs measures them.
var coreCosts = costs{
	costRound:     170 * time.Microsecond,
	costPacket:    25 * time.Microsecond,
	costRequest:   21 * time.Microsecond,
	costDecide:    9 * time.Microsecond,
	costForward:   9 * time.Microsecond,
	costEntry:     2100 * time.Nanosecond,
	costKiB:       16 * time.Microsecond,
	costStoreRead: 12 * time.Microsecond,
	costFallBack:  50 * time.Microsecond,
	costHandshake: 1200 * time.Microsecond,
	costStartUp:   500 * time.Millisecond,
	costSync:      time.Millisecond,
	costLatency:   50 * time.Microsecond,
	costTransfer:  time.Millisecond,
}

// hardware is a kind of machine, with its part of the shards and of the clients.
type hardware struct {
	name  string
	cores float64
	// own has the costs in which it differs from coreCosts.
	own costs
	// peers is how many nodes each peer stands for. What would go to several is charged as several packets.
	peers int
	// weight is how many real writes each stands for. Costs that grow with writes are multiplied by it, and counts of writes divided.
	weight                             int
	memory                             int64
	shardsEach, hubsEach, scannersEach int
}

var (
	// benchmarkNode is one of the three nodes on 12 cores.
	benchmarkNode = hardware{
		name: "benchmark", cores: 4, peers: 1, weight: 1,
		memory: 2 << 30, shardsEach: 667, hubsEach: 300, scannersEach: 1700,
	}
	// fleetNode is one of 120 machines of two cores. Most of its time goes to packets, as few
	// requests share one. Their cost is set so that it is saturated at a little under the 2,900 writes a second of those.
	fleetNode = hardware{
		name: "fleet", cores: 2, peers: 17, weight: 1,
		own: costs{
			costPacket: 100 * time.Microsecond, costRequest: 300 * time.Microsecond,
			costLatency: 750 * time.Microsecond, costTransfer: 8 * time.Millisecond,
		},
		memory: 1 << 30, shardsEach: 17, hubsEach: 8, scannersEach: 500,
	}
	// These are as much cheaper to simulate as their writes are fewer.
	thinNode, eighthNode = fleetNode.thinned("thin", 4), benchmarkNode.thinned("eighth", 8)
)

func (h hardware) thinned(name string, weight int) hardware {
	h.name, h.weight = name, weight
	h.memory, h.scannersEach = h.memory/int64(weight), h.scannersEach/weight
	return h
}

// packets returns how many a packet of the simulator's stands for: one for each entry that would fit, and as many acknowledgements.
func (h *hardware) packets(size int) int {
	const heartbeatSize, entrySize = 64, 250
	return min(1+2*max(size-heartbeatSize, 0)*h.weight/entrySize, 2*h.peers-1)
}

// skew multiplies one cost, or all of them, so that no verdict rests on a figure that may be wrong.
type skew struct {
	// what is costCount for all.
	what cost
	by   float64
}

var asMeasured = skew{what: costCount, by: 1}

func (s skew) String() string {
	if s.what == costCount {
		return fmt.Sprintf("costs x%v", s.by)
	}
	return fmt.Sprintf("%s x%v", costNames[s.what], s.by)
}

func (h hardware) costs(s skew) (c costs) {
	for what := range costCount {
		by := 1.0
		if what <= costHandshake {
			by /= h.cores
		}
		if what >= costRequest && what <= costHandshake && what != costFallBack || what == costTransfer {
			by *= float64(h.weight)
		}
		if s.what == what || s.what == costCount {
			by *= s.by
		}
		c[what] = scale(cmp.Or(h.own[what], coreCosts[what]), by)
	}
	return c
}

func scale(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }
