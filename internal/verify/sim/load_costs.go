package sim

import (
	"fmt"
	"time"
)

// cost names something that takes time.
type cost int

// The first costs are the time of all of a machine's processors. The last three are waits.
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

// coreCosts are for one core of the benchmark's machine.
var coreCosts = costs{
	costRound:     60 * time.Microsecond,
	costPacket:    25 * time.Microsecond,
	costRequest:   13 * time.Microsecond,
	costDecide:    5 * time.Microsecond,
	costForward:   8 * time.Microsecond,
	costEntry:     3 * time.Microsecond,
	costKiB:       18 * time.Microsecond,
	costStoreRead: 15 * time.Microsecond,
	costFallBack:  50 * time.Microsecond,
}

// hardware is a kind of machine, with its part of the shards and of the clients.
type hardware struct {
	name string
	// cores is how many of the benchmark's cores it is worth.
	cores float64
	// weight multiplies the costs that grow with the number of writes.
	weight                  float64
	handshake, startUp      time.Duration
	sync, latency, transfer time.Duration
	// pace and linger are what package pace chooses for it under load.
	pace, linger                       time.Duration
	memory                             int64
	shardsEach, hubsEach, scannersEach int
}

var (
	// benchmarkNode is one of the three nodes on 12 cores.
	benchmarkNode = hardware{
		name: "benchmark", cores: 4, weight: 1, handshake: 100 * time.Microsecond, startUp: 500 * time.Millisecond,
		sync: time.Millisecond, latency: 50 * time.Microsecond, transfer: time.Millisecond,
		pace: 2 * time.Millisecond, linger: 6 * time.Millisecond, memory: 4 << 30, shardsEach: 667, hubsEach: 300, scannersEach: 1700,
	}
	// fleetNode is one of 120 machines of two cores, most of whose time goes to the kernel.
	fleetNode = hardware{
		name: "fleet", cores: 0.11, weight: 1, handshake: time.Millisecond, startUp: time.Second,
		sync: time.Millisecond, latency: 750 * time.Microsecond, transfer: 8 * time.Millisecond,
		pace: 4 * time.Millisecond, memory: 1 << 30, shardsEach: 17, hubsEach: 8, scannersEach: 500,
	}
	// thinNode is a fleet node with a quarter of the clients and writes, each of which costs four times
	// as much. It is as much cheaper to simulate, and any bound that counts calls is four times as long there.
	thinNode = hardware{
		name: "thin", cores: 0.11, weight: 4, handshake: 4 * time.Millisecond, startUp: time.Second,
		sync: time.Millisecond, latency: 750 * time.Microsecond, transfer: 8 * time.Millisecond,
		pace: 4 * time.Millisecond, memory: 256 << 20, shardsEach: 8, hubsEach: 4, scannersEach: 125,
	}
)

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

func (h hardware) costs(s skew) costs {
	c := coreCosts
	for what := range c {
		c[what] = scale(c[what], 1/h.cores)
	}
	for what := costRequest; what <= costStoreRead; what++ {
		c[what] = scale(c[what], h.weight)
	}
	c[costHandshake], c[costStartUp] = h.handshake, h.startUp
	c[costSync], c[costLatency], c[costTransfer] = h.sync, h.latency, h.transfer
	for what := range costCount {
		if s.what == what || s.what == costCount {
			c[what] = scale(c[what], s.by)
		}
	}
	return c
}

func scale(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }
