package sim

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// TestMeasure prints the figures of one of the journal's entries. All times are simulated.
func TestMeasure(t *testing.T) {
	switch *measure {
	case "leases":
		measureFailovers(t)
		measureFalseFailovers(t)
	case "slow-disks":
		measureSlowDisks(t)
	case "storms":
		measureStorms(t)
	case "old-disks":
		measureRestarts(t)
		measureSeeds()
	default:
		t.Skip("TestOptions runs this")
	}
}

// trials plays a story on three nodes at rest, each time from another moment in their timers' cycles.
func trials(t *testing.T, count uint64, story func(script)) {
	// With the scripts' tiny checkpoints, a storm would be refused as overload.
	shape := calmShape(3)
	shape.segmentSize, shape.checkpointSize, shape.retainedLog = 1<<20, 64<<20, 64<<20
	for seed := range count {
		result := newWorld(shape, newDice(seed), nil).play(func(w *world) {
			s := script{world: w, Assertions: require.New(t)}
			s.runFor(2 * time.Second)
			s.rest()
			s.runFor(s.dice.between(time.Second, 2*time.Second))
			story(s)
		})
		require.Nil(t, result.Failure, "timing %d: %v", seed, result.Failure)
	}
}

type waits []time.Duration

func (w waits) String() string {
	slices.Sort(w)
	at := func(percent int) int64 { return w[(len(w)-1)*percent/100].Milliseconds() }
	return fmt.Sprintf("p50 %d ms, p90 %d ms, longest %d ms", at(50), at(90), at(100))
}

// A manner is when a client sends a write again.
type manner struct {
	name string
	// timeout is after silence, and backoff after a first refusal, or 0 to ignore refusals.
	timeout, backoff time.Duration
}

var (
	// polite has the library's first backoff and its allowance for a failover.
	polite = manner{"polite", 1400 * time.Millisecond, 20 * time.Millisecond}
	crude  = manner{"crude", 50 * time.Millisecond, 0}
)

// pursuit is one write, sent to one node until it applies.
type pursuit struct {
	attempts int
	wait     time.Duration
}

func (s script) pursue(m *machine, how manner) *pursuit {
	p, wr, began, backoff := &pursuit{}, s.stamped(m), s.now, how.backoff
	var send func(attempt int)
	send = func(attempt int) {
		if p.wait != 0 || attempt != p.attempts {
			return
		}
		p.attempts++
		again := func() { send(attempt + 1) }
		s.after(how.timeout, again)
		s.submit(m, wr.copy(), wr, func(response *api.Response) {
			if response.GetAnswer().Outcome == api.Outcome_APPLIED && p.wait == 0 {
				p.wait = s.now - began
			} else if backoff != 0 {
				s.after(s.dice.between(backoff/2, backoff), again)
				backoff = min(2*backoff, 2*time.Second)
			}
		})
	}
	send(0)
	return p
}

func (s script) waitOf(p *pursuit) time.Duration {
	s.until("the write applies", func() bool { return p.wait != 0 })
	return p.wait
}

type death struct {
	name   string
	strike func(owner, follower *machine)
}

var deaths = []death{
	{"killed", func(owner, _ *machine) { owner.stop(killed) }},
	{"silent", func(owner, _ *machine) { owner.stop(powerCut) }},
}

// measureFailovers times a write that is sent to a follower just as the owner dies.
func measureFailovers(t *testing.T) {
	for _, d := range deaths {
		var all waits
		trials(t, 500, func(s script) {
			owner, first, second := s.cast()
			d.strike(owner, second)
			all = append(all, s.waitOf(s.pursue(pick(s.dice, first, second), polite)))
		})
		fmt.Printf("| %s: %v\n", d.name, all)
	}
}

// measureFalseFailovers counts the times that a live owner is deposed.
func measureFalseFailovers(t *testing.T) {
	deposed := func(trouble func(s script, owner *machine)) (times int) {
		trials(t, 100, func(s script) {
			owner, _, _ := s.cast()
			_, term := owner.process.core.Replica(0).Leader()
			trouble(s, owner)
			if _, now := owner.process.core.Replica(0).Leader(); now != term {
				times++
			}
		})
		return times
	}
	for _, kind := range []string{"quiet", "busy"} {
		for _, loss := range []float64{0.02, 0.1, 0.3} {
			times := deposed(func(s script, owner *machine) {
				s.shape.loss = loss
				if kind == "busy" {
					s.every(200*time.Millisecond, func() { s.submitWrite(owner, s.stamped(owner)) })
				}
				s.runFor(time.Minute)
			})
			fmt.Printf("| %s shard, %.0f%% of packets lost for a minute: deposed in %d of 100\n", kind, 100*loss, times)
		}
	}
	for _, ms := range []time.Duration{200, 400, 700, 900, 1500, 2500} {
		fmt.Printf("| owner paused for %d ms: deposed in %d of 100\n", ms, deposed(func(s script, owner *machine) {
			owner.process.pause(ms * time.Millisecond)
			s.runFor(5 * time.Second)
		}))
	}
}

// measureStorms sends 1,000 writes a second to a follower, for 2 s from the owner's death.
func measureStorms(t *testing.T) {
	slow := death{"killed, and a follower's disk stalls for 2 s", func(owner, follower *machine) {
		owner.stop(killed)
		follower.stall(2 * time.Second)
	}}
	for _, d := range append(deaths, slow) {
		for _, how := range []manner{polite, crude} {
			var all waits
			var attempts, lookUps int
			trials(t, 5, func(s script) {
				owner, first, second := s.cast()
				d.strike(owner, second)
				var writes []*pursuit
				for range 2000 {
					writes = append(writes, s.pursue(first, how))
					s.runFor(time.Millisecond)
				}
				for _, p := range writes {
					all, attempts = append(all, s.waitOf(p)), attempts+p.attempts
				}
				s.runFor(time.Second)
				lookUps += int(first.process.core.Stats().Finds + second.process.core.Stats().Finds)
			})
			n := float64(len(all))
			fmt.Printf("| %s, %s: %.2f attempts and %.2f look-ups a write, %v\n", d.name, how.name, float64(attempts)/n, float64(lookUps)/n, all)
		}
	}
}

// measureRestarts restarts a follower while the other is dead or alive, and times it until it is ready.
func measureRestarts(t *testing.T) {
	for _, disk := range []string{"own", "copied"} {
		for _, other := range []string{"up", "dead"} {
			var all waits
			trials(t, 100, func(s script) {
				_, first, second := s.cast()
				if other == "dead" {
					second.stop(killed)
				}
				first.stop(killed)
				if disk == "copied" {
					first.disk.copies++
				}
				first.start()
				began := s.now
				s.runUntil(func() bool { return first.process.core.Ready() == nil && s.owner(0) != nil || s.now > began+mendTime })
				if s.now <= began+mendTime {
					all = append(all, s.now-began)
				}
			})
			if fmt.Printf("| %s disk, third node %s: ready in %d of 100", disk, other, len(all)); len(all) > 0 {
				fmt.Printf(", %v", all)
			}
			fmt.Println()
		}
	}
}

// measureSeeds counts seeds by the first promise that they break.
func measureSeeds() {
	var mu sync.Mutex
	broken := make(map[Property]int)
	runSeeds(1, *seedCount, func(_ uint64, result Result) bool {
		mu.Lock()
		defer mu.Unlock()
		if result.Failure != nil {
			broken[result.Failure.Property]++
		}
		return true
	})
	fmt.Printf("| %d seeds break %d promises\n", *seedCount, len(broken))
	for _, property := range slices.Sorted(maps.Keys(broken)) {
		fmt.Printf("| %5d: %s\n", broken[property], property)
	}
}
