package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/limit"
)

// The files named load_* put a cluster under load, and charge it for its work.
//
//   - load_costs.go, load_cpu.go: what work costs, and how a node's threads share its processors.
//   - load_node.go, load_port.go: a node that pays, and its connections to clients.
//   - load_crowd.go, load_caller.go: the writes, and the clients that send them.
//   - load_triggers.go, load_sweep.go: what goes wrong, and what a seed picks.
//   - load_capacity.go, load_verdict.go: what an ideal cluster would do, and the limits.

const (
	zones  = 3
	warmUp = time.Second / 2
	// calmTime is how long latency is measured before anything happens, and again at the end.
	calmTime = 1500 * time.Millisecond
	// A load above highestCalm is offered only for a while. Before and after it comes easyLoad.
	highestCalm, easyLoad = 0.6, 0.4
	// longestBacklog ends a run that is so far behind the ideal queue, as it has failed by then.
	longestBacklog = 20 * time.Second
)

// Scenario is one run under load.
type Scenario struct {
	seed     uint64
	hardware hardware
	nodes    int
	skew     skew
	// load is a multiple of the sound cluster's capacity, and lasts for surge if it is above highestCalm.
	load    float64
	surge   time.Duration
	trigger trigger
	crude   bool
	// throttled means that slow processors show no rivals, as under a quota or a lowered clock.
	throttled bool
	// kernelShare of a sound machine goes to its network, and counts as taken from the node. hotShare of the writes go to the first key.
	kernelShare, hotShare float64
	format                formatPlan
}

func (s Scenario) String() string {
	text := fmt.Sprintf("%s at %.0f%%, %d %s nodes, %v", s.trigger.name, 100*s.load, s.nodes, s.hardware.name, s.skew)
	if s.crude {
		text += ", crude clients"
	}
	if s.throttled && strings.Contains(s.trigger.name, "processor") {
		text += ", throttled"
	}
	return text
}

// loadRun is a world in which work takes time.
type loadRun struct {
	*world
	scenario Scenario
	costs    costs
	// These are by the machines' ids. nodes has the latest process of each.
	nodes   [maxNodes + 1]*chargedNode
	health  [maxNodes + 1]health
	carried [maxNodes + 1][maxNodes + 1]int

	hubs, scanners []*caller
	conns          []*conn
	// Writes arrive at rate a second. A probe of capacity keeps wanted of them open instead.
	rate, credit  float64
	wanted        int
	probing, over bool
	waits         []wait
	served        int
	attemptsMade  int

	ideal   idealQueue
	times   times
	figures Figures

	// steps has each write's way, if there is a log to tell it to. worst is the write that came nearest to its limit, or went furthest beyond.
	steps map[*write][]string
	worst wait
}

// times are the turning points of a run.
type times struct {
	calm, surge, fault, undone, backlogEnd time.Duration
}

func newLoadRun(s Scenario, log io.Writer) *loadRun {
	r := &loadRun{scenario: s, costs: s.hardware.costs(s.skew)}
	r.world = newWorld(shape{
		nodes: s.nodes, founders: s.nodes, replicas: zones, shards: s.nodes * s.hardware.shardsEach,
		window: 15 * time.Minute, keepOutcomes: time.Hour,
		segmentSize: 48 << 10, checkpointSize: s.hardware.memory / 32, retainedLog: 1 << 30,
		latency: r.costs[costLatency], diskLatency: r.costs[costSync], drift: 0.0001, format: s.format,
	}, newDice(s.seed), log)
	r.load, r.calm = r, true
	r.limits.Set(limit.CallMemory, int(s.hardware.memory/waitingShare))
	for _, count := range []limit.Name{limit.RoundWork, limit.FirstInProgress} {
		r.limits.Set(count, r.limits.Of(count)/s.hardware.weight)
	}
	for id := range r.health {
		r.health[id].speed = 1
	}
	return r
}

func zoneOf(id cluster.NodeID) int { return int(id-1) % zones }

// spread gives a shard a replica in each zone, and each node as many shards and as many partners as can be.
func (r *loadRun) spread(shard int) (nodes []cluster.NodeID) {
	inZone := r.shape.nodes / zones
	lap := shard / r.shape.nodes
	for seat := range zones {
		zone := (shard + seat*(1+lap%2)) % zones
		nodes = append(nodes, cluster.NodeID(1+zone+zones*((shard/zones+seat*(lap/2))%inZone)))
	}
	return nodes
}

// begin waits for the cluster to come to rest, and for the clients to connect.
func (r *loadRun) begin() {
	r.runFor(time.Second + r.costs[costStartUp])
	r.await(mendTime, r.unrest)
	r.gather()
	r.await(mendTime, func() error {
		for _, c := range slices.Concat(r.hubs, r.scanners) {
			if c.session.Shards() == 0 {
				return fmt.Errorf("%s has no map: %v", c.session.Identity(), c.session.Trouble())
			}
		}
		return nil
	})
	// The first shards are owned by one node each, so these reads make a hub server connect to all.
	for _, hub := range r.hubs {
		for _, key := range r.keys[:len(r.machines)] {
			hub.read(key)
		}
		r.runFor(2*hub.handshake + r.costs[costRequest])
	}
	r.runFor(warmUp)
}

// Play runs the scenario. If log is not nil, it gets a line for each quarter of a second, and the way of the worst write.
func (s Scenario) Play(log io.Writer) (Figures, Result) {
	r := newLoadRun(s, nil)
	if log != nil {
		r.steps = map[*write][]string{}
	}
	result := r.play(func(*world) {
		r.figures.Capacity = r.capacity(0).writes
		r.begin()
		r.watch(log)
		r.tell()
		r.judge()
		if w := r.worst; log != nil && w.write != nil {
			fmt.Fprintf(log, "The worst write was %s's, due at %.2f: %s\n", w.write.request.Client, w.due.Seconds(), strings.Join(r.steps[w.write], ", "))
		}
		r.settle()
	})
	return r.figures, result
}

// tell is the story of every scenario: calm, a surge with the trigger in it, the backlog, and calm again.
func (r *loadRun) tell() {
	s, t, capacity := &r.scenario, &r.times, r.figures.Capacity
	easy := s.load
	if easy > highestCalm {
		easy = easyLoad
	}
	r.rate = easy * capacity
	r.expect(capacity, 0)
	r.arrive()
	r.runFor(warmUp)
	t.calm = r.now
	r.runFor(calmTime)

	t.surge, r.rate = r.now, s.load*capacity
	r.figures.Handshakes = 0
	r.after(s.surge, func() { r.rate = easy * capacity })
	before := r.terms()
	r.runFor(r.dice.between(0, time.Second))
	t.fault = r.now
	s.trigger.play(r)
	r.runFor(max(t.surge+s.surge-r.now, 0))

	// The backlog is all that is due until an ideal queue has caught up.
	r.runUntil(func() bool { return r.ideal.next == len(r.waits) })
	r.awaitAnswers()
	t.backlogEnd = r.now
	r.runFor(normalWithin + calmTime)
	r.rate = 0
	r.awaitAnswers()
	r.over = true
	r.countOwners(before)
}

// awaitAnswers runs until each write that is due by now on a clean link has its answer.
func (r *loadRun) awaitAnswers() {
	deadline := r.now + longestBacklog
	for i := range len(r.waits) {
		r.runUntil(func() bool { return !r.waits[i].clean || r.waits[i].done != never || r.now > deadline })
	}
}

// terms returns how many terms of each shard have had a leader.
func (r *loadRun) terms() (terms []int) {
	for _, l := range r.ledgers {
		terms = append(terms, len(l.leaders))
	}
	return terms
}

func (r *loadRun) countOwners(before []int) {
	for shard, terms := range r.terms() {
		r.figures.OwnerChanges += terms - before[shard]
		r.figures.MostOwners = max(r.figures.MostOwners, terms-before[shard])
	}
}

// watch samples the nodes' memory, and tells the log how things stand.
func (r *loadRun) watch(log io.Writer) {
	const period = 250 * time.Millisecond
	var served, attempts int
	r.every(period, func() {
		for _, m := range r.machines {
			r.figures.Memory = max(r.figures.Memory, r.nodes[m.id].memory())
		}
		if log == nil || r.over {
			return
		}
		fmt.Fprintf(log, "%5.2f offered %5.0f capacity %5.0f served %5.0f sent %5.0f waiting %5d (ideal %5d)", r.now.Seconds(), r.rate, r.ideal.capacity,
			float64(r.served-served)/period.Seconds(), float64(r.attemptsMade-attempts)/period.Seconds(), len(r.waits)-r.served, len(r.waits)-r.ideal.next)
		for _, m := range r.machines {
			fmt.Fprintf(log, " | %v", r.nodes[m.id].describe())
		}
		fmt.Fprintln(log)
		served, attempts = r.served, r.attemptsMade
	})
}

func (r *loadRun) note(w *write, step string, n *chargedNode) {
	if r.steps != nil && w != nil {
		r.steps[w] = append(r.steps[w], fmt.Sprintf("%.2f %s %v", r.now.Seconds(), step, n.machine))
	}
}

func (n *chargedNode) describe() string {
	if n.ended || !n.started {
		return "down"
	}
	unread := 0
	for _, c := range n.port.waiting() {
		unread += len(c.unread)
	}
	s, longest := n.core.Stats(), n.longestRound
	forwards := s.Forwards - n.forwards
	n.longestRound, n.forwards = 0, s.Forwards
	text := fmt.Sprintf("own %2d open %4d unread %4d fwd %3d round %3d", s.Owned, n.port.open, unread, forwards, longest.Milliseconds())
	text += fmt.Sprintf(" pace %3d+%2d work %4d", s.Pace.Round.Milliseconds(), s.Pace.Sync.Milliseconds(), s.Pace.Work)
	if s.Pace.Link > time.Millisecond {
		text += fmt.Sprintf(" link %3d", s.Pace.Link.Milliseconds())
	}
	if s.Slow {
		text += " SLOW"
	}
	return text
}
