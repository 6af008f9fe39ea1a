package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// These are stories of machines that their hosts starve. They need a load, and the Go library's hub servers.

const (
	// A starved machine is stopped for the first half of each period.
	starvePeriod = 120 * time.Millisecond
	// stallRate is about half of what a node can serve, and peakRate is nearly all.
	stallRate, peakRate = 200, 390
)

type stallStory struct {
	*loadRun
	*require.Assertions
}

// tellOfStalls plays a story under a steady load. With maxNodes, nine nodes hold the shards, and each has four peers.
func tellOfStalls(t *testing.T, nodes int, rateEach float64, story func(stallStory)) {
	tellOfStarving(t, Scenario{nodes: nodes, throttled: true}, rateEach, story)
}

func tellOfStarving(t *testing.T, s Scenario, rateEach float64, story func(stallStory)) {
	t.Parallel()
	s.seed, s.hardware, s.skew, s.format = 1, thinNode, asMeasured, newestFormat
	s.hardware.scannersEach = 10
	r := newLoadRun(s, nil)
	result := r.play(func(*world) {
		r.begin()
		r.rate = rateEach * float64(s.nodes/zones*zones)
		r.expect(r.rate, 0)
		r.arrive()
		r.runFor(calmTime)
		story(stallStory{r, require.New(t)})
		r.rate = 0
		r.awaitAnswers()
		r.over = true
		r.settle()
	})
	require.Nil(t, result.Failure, "%v", result.Failure)
}

func (s stallStory) starve(length time.Duration, victims ...*machine) {
	for end := s.now + length; s.now < end; s.runFor(starvePeriod) {
		s.freeze(victims, starvePeriod/2)
	}
}

func (s stallStory) owned(m *machine) uint64 { return m.process.core.Stats().Owned }

// readOnEachHub spreads the reads out, because a burst of them would stall the owner.
func (s stallStory) readOnEachHub(keys ...string) {
	for _, hub := range s.hubs {
		for _, key := range keys {
			hub.read(key)
			s.runFor(time.Millisecond)
		}
	}
}

// ownerChanges counts those during a part of the story, and for a moment after it.
func (s stallStory) ownerChanges(during func()) int {
	before := s.terms()
	during()
	s.runFor(time.Second / 2)
	s.figures.OwnerChanges = 0
	s.countOwners(before)
	return s.figures.OwnerChanges
}

func TestCallersHearThatAStarvedNodeHasGivenWay(t *testing.T) {
	tellOfStalls(t, maxNodes, stallRate, func(s stallStory) {
		// A hub server that has no connection to an owner yet would call through any node.
		s.readOnEachHub(s.keys[:2*maxNodes]...)
		s.runFor(time.Second)
		victim := s.machines[0]
		share := s.owned(victim)
		s.NotZero(share)
		for until := s.now + timeout.Longest; s.owned(victim) > 0; s.starve(starvePeriod, victim) {
			s.Less(s.now, until, "it gives its shards away")
		}
		// The last successors must win their elections first.
		s.starve(3*starvePeriod, victim)

		bounces := victim.process.core.Stats().Bounces
		// News comes with any reply. The calls that were sent before it must also have left the victim.
		s.starve(2*starvePeriod, victim)
		s.readOnEachHub(s.keys[1])
		s.starve(4*starvePeriod, victim)

		from := s.now
		s.starve(6*starvePeriod, victim)
		s.Equal(bounces, victim.process.core.Stats().Bounces, "other nodes have heard")
		s.Zero(s.owned(victim))
		until := s.now
		s.awaitAnswers()
		for _, w := range s.waits {
			if w.clean && w.due >= from && w.due < until && strings.HasPrefix(w.write.request.Client, "hub") {
				s.Less(w.done-w.due, starvePeriod/2, "the hub server of %v has heard", w.write)
			}
		}

		// The starvation is over. Under this load the victim would go without shards for minutes, which are slow to simulate.
		// With idle peers it need not wait out timeout.Rest.
		s.rate /= 50
		back := until + 2*timeout.Memory + timeout.Probation + timeout.Return(s.shape.shards)
		for ; s.owned(victim) != share; s.runFor(time.Second) {
			s.Less(s.now, back, "it gets its shards back")
		}
	})
}

func TestNodesThatStallTogetherKeepTheirShards(t *testing.T) {
	tellOfStalls(t, maxNodes, stallRate, func(s stallStory) {
		for _, length := range []time.Duration{35 * time.Millisecond, 45 * time.Millisecond, 55 * time.Millisecond} {
			s.Zero(s.ownerChanges(func() { s.freeze(s.machines, length) }))
		}
		s.Zero(s.ownerChanges(func() { s.starve(time.Second, s.machines...) }))
	})
}

func TestSmallClusterKeepsItsOwnersThroughStalls(t *testing.T) {
	tellOfStalls(t, 3, stallRate, func(s stallStory) {
		s.Zero(s.ownerChanges(func() { s.starve(time.Second, s.machines[0]) }))
	})
}

func TestClusterAtItsPeakKeepsItsOwnersThroughStalls(t *testing.T) {
	tellOfStalls(t, maxNodes, peakRate, func(s stallStory) {
		s.Zero(s.ownerChanges(func() {
			for _, m := range s.machines {
				s.starve(starvePeriod, m)
			}
		}))
	})
}

// This is the story of journal/bugs/starved-hot-owner-passes-for-busy.md, with the shares that real machines had.
func TestStarvedHotOwnerGivesWayWhereTheNetworkTakesHalfOfEachMachine(t *testing.T) {
	tellOfStarving(t, Scenario{nodes: maxNodes, kernelShare: 0.54, hotShare: 0.2}, stallRate*3/4, func(s stallStory) {
		hot := api.ShardOf(s.keys[0], s.shape.shards)
		ownsHot := func(m *machine) bool { return m.process.core.Hint(hot).Node == m.id }
		victim := s.machines[slices.IndexFunc(s.machines, ownsHot)]
		s.runFor(2 * timeout.Lag)
		s.False(victim.process.core.Slow(), "its load alone is no reason")

		s.setSpeed([]*machine{victim}, 0.55)
		s.runFor(3 * timeout.Lag)
		s.Zero(s.owned(victim))
		s.setSpeed([]*machine{victim}, 1)
	})
}
