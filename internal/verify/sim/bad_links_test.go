package sim

import (
	"fmt"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/effort"
)

// These are the stories of journal/bugs/slow-link.md.

// A linkFault spoils the links from some machines to others.
type linkFault func(r *loadRun, from, to []*machine, d time.Duration)

func lateBy(delay time.Duration) linkFault {
	return func(r *loadRun, from, to []*machine, d time.Duration) {
		r.eachLink(from, to, func(l *link) {
			l.late = delay
			r.after(d, func() { l.late = 0 })
		})
	}
}

// thinTo leaves each link a share of what the load needs.
func thinTo(share float64) linkFault {
	return func(r *loadRun, from, to []*machine, d time.Duration) {
		r.eachLink(from, to, func(l *link) {
			l.rate, l.slowUntil = int(share*r.scenario.load*float64(r.capacity(0).linkBytes)), r.now+d
		})
	}
}

// sharing leaves them that much together, in one queue.
func sharing(share float64) linkFault {
	return func(r *loadRun, from, to []*machine, d time.Duration) {
		neck := &link{slowUntil: r.now + d}
		r.eachLink(from, to, func(l *link) {
			l.behind = neck
			neck.rate += int(share * r.scenario.load * float64(r.capacity(0).linkBytes))
		})
	}
}

func (r *loadRun) eachLink(from, to []*machine, do func(*link)) {
	for _, a := range from {
		for _, b := range to {
			if a != b {
				do(&r.network[a.id][b.id])
			}
		}
	}
}

type ways struct{ in, out bool }

// oneBadNode spoils the last node's links.
func oneBadNode(name string, w ways, fault linkFault, d time.Duration) trigger {
	return trigger{name: fmt.Sprintf("one node %s, %+v", name, w), play: func(r *loadRun) {
		bad := r.machines[len(r.machines)-1:]
		if w.in {
			fault(r, r.machines, bad, d)
		}
		if w.out {
			fault(r, bad, r.machines, d)
		}
		r.awaitEviction(bad[0], r.capacity(1).writes, d)
		r.mended(0)
	}}
}

func allLinksBad(name string, fault linkFault, d time.Duration) trigger {
	return trigger{name: "all links " + name, loadAlone: true, play: func(r *loadRun) {
		fault(r, r.machines, r.machines, d)
		r.runFor(d)
		r.mended(0)
	}}
}

// playLinks plays as many of the triggers as the effort allows, at a load that leaves two nodes room.
func playLinks(triggers ...trigger) []outcome {
	defer debug.SetGCPercent(collectOften())
	var scenarios []Scenario
	for _, trigger := range triggers[:min(len(triggers), sweepShare)] {
		scenarios = append(scenarios, Scenario{seed: 1, hardware: thinNode, nodes: 3, skew: asMeasured, load: 0.3, trigger: trigger})
	}
	return playAll(scenarios)
}

func TestANodeWithBadLinksGivesItsShardsAway(t *testing.T) {
	effort.SkipUnlessThorough(t)
	const short, long = 8 * time.Second, 25 * time.Second
	in, out, both := ways{in: true}, ways{out: true}, ways{in: true, out: true}
	for _, o := range playLinks(
		oneBadNode("late", out, lateBy(400*time.Millisecond), short),
		oneBadNode("thin", in, sharing(0.3), short),
		oneBadNode("late", in, lateBy(250*time.Millisecond), short),
		oneBadNode("late", both, lateBy(400*time.Millisecond), short),
		oneBadNode("thin", both, sharing(0.7), long),
		// Its links are sound once it owns nothing, and it must not soon try again.
		oneBadNode("thin", out, sharing(0.7), long),
	) {
		assert.Nil(t, o.failure, "%v", o)
		assert.Zero(t, o.figures.KeptShards, "%v", o)
		assert.Less(t, o.figures.LongestWait, evictWithin, "%v", o)
	}
}

func TestANodeThatSendsClientsAwayIsNotReady(t *testing.T) {
	effort.SkipUnlessThorough(t)
	const d = 10 * time.Second
	var during, after error
	o := playLinks(trigger{name: "one node late", play: func(r *loadRun) {
		late := r.machines[2]
		lateBy(400*time.Millisecond)(r, []*machine{late}, r.machines, d)
		r.runFor(d)
		during = late.process.core.Ready()
		r.runFor(3 * time.Second)
		after = late.process.core.Ready()
		r.mended(0)
	}})[0]
	assert.Nil(t, o.failure, "%v", o)
	assert.ErrorContains(t, during, "sends clients")
	assert.NoError(t, after)
}

func TestLinksThatAreAllLateStillCarryTheLoad(t *testing.T) {
	effort.SkipUnlessThorough(t)
	const d = 12 * time.Second
	for _, o := range playLinks(
		allLinksBad("late", lateBy(200*time.Millisecond), d),
		allLinksBad("later", lateBy(400*time.Millisecond), d),
	) {
		assert.Nil(t, o.failure, "%v", o)
		assert.Zero(t, o.figures.OwnerChanges, "%v", o)
		assert.Less(t, o.figures.LongestWait, 7*time.Second, "%v", o)
	}
}

// blamingNobody fails the run if a node calls itself slow before the fault ends.
func blamingNobody(t trigger) trigger {
	play := t.play
	t.play = func(r *loadRun) {
		r.every(100*time.Millisecond, func() {
			for _, m := range r.machines {
				if r.times.undone == 0 && m.process.core.Slow() {
					r.violate(Liveness, "%v gives its shards away", m)
				}
			}
		})
		play(r)
	}
	return t
}

func TestNoSoundNodeGivesWayForThinLinks(t *testing.T) {
	effort.SkipUnlessThorough(t)
	const d = 15 * time.Second
	oneLink := trigger{name: "one thin link", play: func(r *loadRun) {
		thinTo(0.5)(r, r.machines[:2], r.machines[:2], d)
		r.runFor(d)
		r.mended(0)
	}}
	for _, o := range playLinks(
		blamingNobody(allLinksBad("thin", thinTo(0.7), d)),
		blamingNobody(oneLink),
		blamingNobody(allLinksBad("in one queue", sharing(0.7), d)),
		// The news that the others' links are late too is a second late itself.
		blamingNobody(allLinksBad("in one long queue", sharing(0.3), d/3)),
		blamingNobody(allLinksBad("in one longer queue", sharing(0.15), d/3)),
	) {
		assert.Nil(t, o.failure, "%v", o)
	}
}

func TestNoOwnerChangesHoweverThinTheLinks(t *testing.T) {
	const d = 25 * time.Second
	for _, o := range playLinks(allLinksBad("in one longer queue", sharing(0.15), d), allLinksBad("in one long queue", sharing(0.3), d), allLinksBad("thin", thinTo(0.3), d)) {
		assert.Zero(t, o.figures.OwnerChanges, "%v", o)
	}
}

func TestARouteThatHasGrownIsNoFault(t *testing.T) {
	const d, far = 12 * time.Second, 10 * time.Millisecond
	var because []string
	grow := func(by time.Duration) trigger {
		return trigger{name: fmt.Sprint("a route grows by ", 2*by), play: func(r *loadRun) {
			// A node knows the shortest route since its peer started.
			lateBy(far)(r, r.machines, r.machines, time.Hour)
			r.machines[2].restart(killed, time.Second)
			r.runFor(d)
			lateBy(far+by)(r, r.machines, r.machines[2:], time.Hour)
			lateBy(far+by)(r, r.machines[2:], r.machines, time.Hour)
			r.every(100*time.Millisecond, func() {
				if why := r.machines[2].process.core.Report().SlowBecause; why != "" && r.times.undone == 0 {
					because = append(because, why)
				}
			})
			r.runFor(d)
			lateBy(0)(r, r.machines, r.machines, 0)
			r.mended(0)
		}}
	}
	assert.Nil(t, playLinks(grow(30 * time.Millisecond))[0].failure)
	assert.Empty(t, because)

	assert.Nil(t, playLinks(grow(200 * time.Millisecond))[0].failure)
	require.NotEmpty(t, because, "no region is that far away")
	assert.Contains(t, because[0], "its links were full or late")
}
