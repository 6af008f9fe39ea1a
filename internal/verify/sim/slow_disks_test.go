package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/core"
)

// These are the cases of journal/slow-disks.md. A sync takes up to diskLatency, and half of that on average.

// underLoad sends five writes a second for 20 s, and gives the last of them 10 s more.
// It returns how long they waited, and how many terms were won meanwhile.
func (s script) underLoad(machines ...*machine) (all waits, elections uint64) {
	won := func() (sum uint64) {
		for _, m := range machines {
			sum += m.process.core.Stats().Elections
		}
		return sum
	}
	before := won()
	var pursuits []*pursuit
	var began []time.Duration
	for i := range 100 {
		pursuits, began = append(pursuits, s.pursue(machines[i%len(machines)], polite)), append(began, s.now)
		s.runFor(200 * time.Millisecond)
	}
	s.runFor(10 * time.Second)
	for i, p := range pursuits {
		if p.wait == 0 {
			p.wait = s.now - began[i]
		}
		all = append(all, p.wait)
	}
	return all, won() - before
}

func (s script) allDisksSlow(latency time.Duration) (waits, uint64) {
	s.shape.diskLatency = latency
	return s.underLoad(s.machines...)
}

func (s script) failoverAmongSlowDisks(latency time.Duration) (waits, uint64) {
	owner, first, second := s.cast()
	s.shape.diskLatency = latency
	s.runFor(5 * time.Second)
	owner.stop(killed)
	defer owner.start()
	return s.underLoad(first, second)
}

// preferredReturnsSlow has the preferred node come back with a disk that works only once in each period.
func (s script) preferredReturnsSlow(period time.Duration) (waits, uint64) {
	preferred, first, second := s.cast()
	preferred.stop(killed)
	s.runFor(2 * time.Second)
	preferred.start()
	for at := time.Duration(0); at < 20*time.Second; at += period {
		s.after(at, func() { preferred.stall(period - 10*time.Millisecond) })
	}
	return s.underLoad(first, second)
}

func tellOfSlowDisks(t *testing.T, story func(script) (waits, uint64), limit time.Duration, maxElections uint64) {
	tellOn(t, manyShards(1), func(s script) {
		usual := s.shape.diskLatency
		all, elections := story(s)
		for _, wait := range all {
			s.Less(wait, limit)
		}
		s.LessOrEqual(elections, maxElections)
		s.shape.diskLatency = usual
	})
}

func TestAnOwnerStaysWhileAllDisksAreSlow(t *testing.T) {
	story := func(s script) (waits, uint64) { return s.allDisksSlow(1500 * time.Millisecond) }
	tellOfSlowDisks(t, story, 5*time.Second, 0)
}

func TestAnOwnerStaysWhileAllDisksAreVerySlow(t *testing.T) {
	story := func(s script) (waits, uint64) { return s.allDisksSlow(3 * time.Second) }
	tellOfSlowDisks(t, story, 7*time.Second, 0)
}

func TestFailoverEndsAmongSlowDisks(t *testing.T) {
	story := func(s script) (waits, uint64) { return s.failoverAmongSlowDisks(time.Second) }
	tellOfSlowDisks(t, story, 10*time.Second, 2)
}

func TestFailoverEndsAmongVerySlowDisks(t *testing.T) {
	story := func(s script) (waits, uint64) { return s.failoverAmongSlowDisks(2 * time.Second) }
	tellOfSlowDisks(t, story, 10*time.Second, 1)
}

// amidSlowDisks harms the last node while the first ones' syncs all take the same time.
// The next is always waiting, so each step of an election may wait for two.
func amidSlowDisks(slow int, sync time.Duration, name string, how func(*loadRun, []*machine, time.Duration) time.Duration) Scenario {
	const d = 14 * time.Second
	return Scenario{seed: 1, hardware: thinNode, nodes: 3, skew: asMeasured, load: 0.05, trigger: trigger{name: name, play: func(r *loadRun) {
		var startUp time.Duration
		r.withSyncs(r.machines[:slow], sync, func() {
			r.runFor(5 * sync)
			startUp = how(r, r.machines[2:], d)
			r.runFor(d)
		})
		r.mended(startUp)
	}}}
}

func keepsTheTenSeconds(t *testing.T, scenarios ...Scenario) {
	for _, o := range playAll(scenarios[:min(len(scenarios), sweepShare)]) {
		assert.Nil(t, o.failure, "%v", o)
		assert.Less(t, o.figures.LongestWait, 10*time.Second, "%v", o)
	}
}

func TestFailoverAmongBusySlowDisksKeepsTheTenSeconds(t *testing.T) {
	const sync = 1200 * time.Millisecond
	keepsTheTenSeconds(t,
		amidSlowDisks(3, sync, "pause", (*loadRun).freeze),
		amidSlowDisks(3, sync, "crash", (*loadRun).kill),
		amidSlowDisks(3, sync, "stall", (*loadRun).stallDisks))
}

// This still fails: journal/bugs/slow-syncs-pass-ten-seconds.md.
func TestAStallBesideAVerySlowDiskKeepsTheTenSeconds(t *testing.T) {
	if !*findings {
		t.Skip("give -findings")
	}
	keepsTheTenSeconds(t, amidSlowDisks(1, 1500*time.Millisecond, "stall", (*loadRun).stallDisks))
}

// So does this.
func TestFailoverAmongBusyVerySlowDisksKeepsTheTenSeconds(t *testing.T) {
	if !*findings {
		t.Skip("give -findings")
	}
	pause := amidSlowDisks(3, 1500*time.Millisecond, "pause", (*loadRun).freeze)
	pause.load = 0.1
	keepsTheTenSeconds(t, pause)
}

// A candidate gets a vote for a log that it has not synced, and crashes. It then asks again in that term, and the old answers arrive.
func TestAVoteForALongerLogElectsNobody(t *testing.T) {
	tellOn(t, manyShards(1), func(s script) {
		owner, candidate, voter := s.cast()
		if candidate.id > voter.id {
			candidate, voter = voter, candidate
		}
		s.runFor(time.Second)
		term := s.term(owner)
		candidate.stall(time.Second)
		s.apply(owner)
		s.runFor(10 * time.Millisecond)
		owner.stop(killed)
		var answers [][]byte
		record := func() {
			if last := s.network[voter.id][candidate.id].last; len(answers) == 0 || !bytes.Equal(last, answers[len(answers)-1]) {
				answers = append(answers, bytes.Clone(last))
			}
		}
		end := s.now + timeout.Election
		s.until("the election is over", func() bool { record(); return s.now >= end })
		candidate.stop(killed)
		candidate.stalledUntil = 0
		candidate.start()
		s.until("it may campaign", func() bool { return candidate.process.core.Trusted() })
		s.isolate(candidate, time.Second)
		for range 40 {
			for _, packet := range answers {
				p := candidate.process
				p.input.Packets = append(p.input.Packets, core.Packet{From: voter.id, Data: bytes.Clone(packet)})
				p.wake()
			}
			s.runFor(20 * time.Millisecond)
			if replica := candidate.process.core.Replica(0); replica.Leads() && replica.Log().Last().Index <= s.ledgers[0].last.index {
				s.violate(Liveness, "%v leads after term %d without the last write", candidate, term)
			}
		}
		owner.start()
	})
}

// Under load, every follower has entries on their way to its disk when the owner dies, and each sync waits for the one before.
func TestPreVotesWaitForNoSync(t *testing.T) {
	tellOn(t, manyShards(1), func(s script) {
		owner, first, second := s.cast()
		for _, m := range s.machines {
			s.drag(m, time.Second, 12*time.Second)
		}
		s.offer(s.machines, 20, 4*time.Second)
		s.runFor(s.dice.between(0, time.Second))
		s.offer(s.machines[:1], 20, time.Second)
		term := s.term(owner)
		owner.stop(killed)
		s.runFor(timeout.Election + timeout.Stagger)
		if max(s.term(first), s.term(second)) == term {
			s.violate(Liveness, "nobody has got through the pre-vote")
		}
	})
}

func TestAShardIsNotHandedBackToASlowDisk(t *testing.T) {
	story := func(s script) (waits, uint64) { return s.preferredReturnsSlow(500 * time.Millisecond) }
	tellOfSlowDisks(t, story, time.Second, 0)
}

func measureSlowDisks(t *testing.T) {
	const ms = time.Millisecond
	row := func(name string, story func(script, time.Duration) (waits, uint64), settings ...time.Duration) {
		for _, setting := range settings {
			var all waits
			var elections uint64
			trials(t, 30, func(s script) {
				some, won := story(s, setting)
				all, elections = append(all, some...), elections+won
			})
			fmt.Printf("| %s, %v | %v | %d elections |\n", name, setting, all, elections)
		}
	}
	row("all disks slow", script.allDisksSlow, 600*ms, 1000*ms, 1500*ms, 2000*ms, 3000*ms)
	row("a failover among slow disks", script.failoverAmongSlowDisks, 300*ms, 600*ms, 1000*ms, 1500*ms, 2000*ms)
	row("the preferred node's disk slow", script.preferredReturnsSlow, 500*ms)
}
