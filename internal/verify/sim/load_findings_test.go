package sim

import (
	"flag"
	"fmt"
	"regexp"
	"testing"
	"time"
)

// These judge, in simulated time, the waits that audits found too long. They are off because they are slow, and
// some still miss. Turn them on after a change to admission or failover: journal/load.md.
var findings = flag.Bool("findings", false, "run the scenarios of the audit's findings that match -only")

// A finding is a failure that real drills have shown, by its number in the audits if it has one. It is held to the sweep's limits.
type finding struct {
	number string
	Scenario
}

var (
	// starvedNode gets a tenth of a core, and has a third of 2,000 shards.
	starvedNode = hardware{
		name: "starved", cores: 0.1, peers: 1, weight: 1,
		memory: 1 << 30, shardsEach: 667, hubsEach: 25, scannersEach: 140,
	}
	// plainNode has no TLS, as in the drills of overload.
	plainNode = func() hardware {
		h := smallNode.thinned("plain", 16)
		h.own[costHandshake] = 100 * time.Microsecond
		return h
	}()
	// crowdedNode has clients that can send more at once than it can read in 10 s.
	crowdedNode = func() hardware {
		h := thinNode
		h.name, h.hubsEach = "crowded", 300
		return h
	}()
	// throngedNode has so many that the least which each may send is nearly that.
	throngedNode = func() hardware {
		h := thinNode
		h.name, h.hubsEach = "thronged", 900
		return h
	}()
	// swarmedNode has twice as many again.
	swarmedNode = func() hardware {
		h := thinNode
		h.name, h.hubsEach = "swarmed", 1800
		return h
	}()
	// ninthNode is one of nine that share 2,000 shards, on one core.
	ninthNode = hardware{
		name: "ninth", cores: 1, peers: 1, weight: 1,
		memory: 1 << 30, shardsEach: 222, hubsEach: 75, scannersEach: 425,
	}.thinned("ninth", 4)
)

func auditFindings() []finding {
	const second = time.Second
	on := func(h hardware, nodes int, load float64, surge time.Duration, t trigger) Scenario {
		return Scenario{seed: 1, hardware: h, nodes: nodes, skew: asMeasured, load: load, surge: surge, trigger: t}
	}
	crude := func(s Scenario) Scenario {
		s.crude = true
		return s
	}
	return []finding{
		{"8, 10", on(thinNode, 3, 3, 20*second, noTrigger)},
		{"8, 10", on(plainNode, 3, 3, 10*second, noTrigger)},
		{"8, 10", on(crowdedNode, 3, 3, 10*second, noTrigger)},
		{"13", on(thinNode, 3, 0.45, 0, oneSlowCPU(2*time.Minute))},
		{"21", on(thinNode, 3, 0.45, 0, oneSlowDisk(2*time.Minute))},
		{"13", on(starvedNode, 3, 0.3, 0, stolenTime)},
		{"13", on(starvedNode, 3, 0.3, 0, crash)},
		{"13", on(starvedNode, 3, 0.3, 0, outage(second))},
		{"14", crude(on(plainNode, 3, 1, 10*second, noTrigger))},
		{"14", crude(on(plainNode, 3, 3, 3*second, noTrigger))},
		{"15", on(thinNode, 9, 0.4, 0, outage(15*second))},
		{"19", on(thinNode, 3, 0.9, 12*second, crash)},
		{"19", on(thinNode, 3, 0.9, 12*second, stalledDisk)},
		{"19", on(thinNode, 3, 0.9, 12*second, emptiedDisk)},
		{"21", on(thinNode, 3, 0.1, 0, slowMajority(2, 1500*time.Millisecond, "", nil))},
		{"21", on(thinNode, 3, 0.1, 0, slowMajority(3, 2*second, "", nil))},
		{"21", on(thinNode, 3, 0.1, 0, slowMajority(3, second, " and a crash", (*loadRun).kill))},
		{"21", on(thinNode, 3, 0.1, 0, slowMajority(2, second, " and a pause", (*loadRun).freeze))},
		{"drill", on(eighthNode, 3, 0.3, 0, rollingRestart)},
		{"23", on(ninthNode, 9, 0.2, 0, outage(15*second))},
		{"8, 10", on(throngedNode, 3, 3, 5*second, noTrigger)},
		{"8, 10", on(swarmedNode, 3, 3, 5*second, noTrigger)},
	}
}

// stolenTime withholds each machine's processors for a fifth of the time, in spells of up to 0.3 s.
var stolenTime = trigger{name: "stolen time", loadAlone: true, play: func(r *loadRun) {
	const longest = 300 * time.Millisecond
	r.limit(0.8*r.figures.Capacity, 0)
	for _, m := range r.machines {
		for at := r.dice.between(0, 4*longest); at < slowTime-longest; at += r.dice.between(longest, 4*longest) {
			r.after(at, func() { r.freeze([]*machine{m}, r.dice.between(0, longest)) })
		}
	}
	r.runFor(slowTime)
	r.mended(0)
}}

// emptiedDisk ends when the node has been refilled, under load.
var emptiedDisk = trigger{name: "empty disk", play: func(r *loadRun) {
	m := r.machines[0]
	m.restart(killed, time.Second)
	m.disk.harmed = true
	m.replaceDisk()
	r.limit(r.capacity(1).writes, afterCrash)
	r.runFor(time.Second + r.costs[costStartUp])
	r.await(90*time.Second, func() error { return m.process.core.Ready() })
	r.mended(0)
}}

// slowMajority slows the first nodes' disks, and may then harm the last node.
func slowMajority(count int, sync time.Duration, and string, also func(*loadRun, []*machine, time.Duration) time.Duration) trigger {
	name := fmt.Sprintf("%d disks take %v%s", count, sync, and)
	return trigger{name: name, loadAlone: count == zones && also == nil, play: func(r *loadRun) {
		var startUp time.Duration
		r.withSyncs(r.machines[:count], sync, func() {
			r.limit(min(r.capacity(1).writes, r.syncBound(sync)), r.ideal.service)
			r.runFor(slowTime)
			if also != nil {
				r.limit(r.ideal.capacity, afterSilence)
				startUp = also(r, r.machines[2:], slowTime)
			}
			r.runFor(slowTime)
		})
		r.mended(startUp)
	}}
}

func TestFindings(t *testing.T) {
	if !*findings {
		t.Skip("give -findings")
	}
	collectOften()
	var scenarios []Scenario
	var numbers []string
	for _, f := range auditFindings() {
		if regexp.MustCompile(*only).MatchString(fmt.Sprint(f.number, ": ", f.Scenario)) {
			scenarios, numbers = append(scenarios, f.Scenario), append(numbers, f.number)
		}
	}
	if len(scenarios) == 1 {
		playAlone(t, scenarios[0])
		return
	}
	for i, o := range playAll(scenarios) {
		if t.Logf("finding %s: %v", numbers[i], o); !o.passed() {
			t.Fail()
		}
	}
}

// rollingRestart stops each node as soon as the last is ready. Its promise is that of the drill `failover`.
var rollingRestart = trigger{name: "rolling restart", promise: 2 * afterCrash, play: func(r *loadRun) {
	r.limit(r.capacity(1).writes, afterCrash)
	for _, m := range r.machines {
		p, left := m.process, false
		for !left {
			p.between(func() { p.core.Leave(); left = p.core.Left() })
			r.runFor(10 * time.Millisecond)
		}
		r.nodes[m.id].port.seeOff()
		m.restart(killed, 300*time.Millisecond)
		r.runFor(time.Second)
		r.await(90*time.Second, func() error { return m.process.core.Ready() })
	}
	r.runFor(4 * time.Second)
	r.mended(0)
}}
