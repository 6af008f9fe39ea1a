package sim

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

const (
	// probeWait is the mean wait at which capacity is measured. It is twice the
	// p99 of the best rate, so the processors have nothing left. Slow ones get longer.
	probeWait = 100 * time.Millisecond
	probeTime = time.Second
)

// capacity is what a cluster gets through in a second.
type capacity struct {
	writes float64
	// linkBytes is what its busiest link carries then.
	linkBytes int
}

type probeKey struct {
	hardware    hardware
	nodes, down int
	skew        skew
	// The last slow nodes have only speed.
	slow  int
	speed float64
}

// probes remembers capacities. They don't depend on a seed, so runs may share them.
var probes sync.Map

// capacity returns that of the scenario's cluster, with so many nodes of one zone down.
func (r *loadRun) capacity(down int) capacity { return r.slowCapacity(down, 0, 0) }

// slowCapacity is for slow processors too. Half of them carry less than half, as rounds cost the same however little is in them.
func (r *loadRun) slowCapacity(down, slow int, speed float64) capacity {
	s := r.scenario
	key := probeKey{s.hardware, s.nodes, down, s.skew, slow, speed}
	probe, _ := probes.LoadOrStore(key, sync.OnceValue(key.measure))
	return probe.(func() capacity)()
}

// measure keeps as many writes open as the cluster serves in probeWait.
func (k probeKey) measure() (c capacity) {
	r := newLoadRun(Scenario{hardware: k.hardware, nodes: k.nodes, skew: k.skew}, nil)
	r.probing = true
	result := r.play(func(*world) {
		r.begin()
		for _, m := range r.zone(0)[:k.down] {
			m.stop(killed)
		}
		r.setSpeed(r.machines[k.nodes-k.slow:], k.speed)
		r.wanted = int(probeWait / (2*r.costs[costRequest] + r.costs[costKiB]) * time.Duration(k.nodes-k.down))
		r.keepFull()
		if k.down > 0 {
			r.runFor(probeTime + 2*r.costs.of(costHandshake, uint64(k.hardware.scannersEach)))
		}
		wait := scale(probeWait, 1/cmp.Or(k.speed, 1))
		for range 4 {
			served := r.served
			r.runFor(2 * wait)
			r.wanted = (r.wanted + (r.served-served)/2) / 2
		}
		served := r.served
		clear(r.carried[:])
		r.runFor(probeTime)
		c.writes = float64(r.served-served) / probeTime.Seconds()
		for _, from := range r.carried {
			c.linkBytes = max(c.linkBytes, int(float64(slices.Max(from[:]))/probeTime.Seconds()))
		}
	})
	if result.Failure != nil {
		panic(result.Failure)
	}
	return c
}

func (r *loadRun) zone(zone int) (machines []*machine) {
	for id := zone + 1; id <= len(r.machines); id += zones {
		machines = append(machines, r.machine(cluster.NodeID(id)))
	}
	return machines
}

// idealQueue serves the same writes first come, first served, at the capacity that the
// machines have left. It notices each fault at once, and never does anything twice.
type idealQueue struct {
	capacity float64
	// service is what a write takes even so: the sync under way, and then its own.
	service time.Duration
	// next is the first write that it has not served.
	next   int
	credit float64
	// spells has the changes of capacity, oldest first.
	spells []spell
}

type spell struct {
	from     time.Duration
	capacity float64
	service  time.Duration
	// grace is how long the limits give a real cluster to notice the change.
	grace time.Duration
}

// expect sets the ideal capacity from now on.
func (r *loadRun) expect(capacity float64, grace time.Duration) {
	q := &r.ideal
	q.capacity = capacity
	q.spells = append(q.spells, spell{from: r.now, capacity: capacity, service: q.service, grace: grace})
}

func (r *loadRun) serveIdeally(elapsed time.Duration) {
	q := &r.ideal
	for q.credit += q.capacity * elapsed.Seconds(); q.credit >= 1 && q.next < len(r.waits); q.credit-- {
		r.waits[q.next].ideal = r.now + q.service
		q.next++
	}
	q.credit = min(q.credit, 1)
}
