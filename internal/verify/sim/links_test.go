package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/core"
)

// These are the stories of journal/full-links.md.

// tellOfTwo has three nodes with many shards, of which one is gone.
func tellOfTwo(t *testing.T, story func(s script, pair []*machine)) {
	t.Parallel()
	shape := calmShape(3)
	shape.shards, shape.pace = 128, 5*time.Millisecond
	shape.segmentSize, shape.checkpointSize, shape.retainedLog = 16<<10, 64<<20, 64<<20
	result := newWorld(shape, newDice(1), nil).play(func(w *world) {
		s := script{world: w, Assertions: require.New(t)}
		s.runFor(2 * time.Second)
		s.rest()
		s.machine(3).stop(killed)
		s.runFor(3 * time.Second)
		story(s, s.machines[:2])
		s.machine(3).start()
		s.settle()
	})
	require.Nil(t, result.Failure)
}

// offer sends writes, each once, to all shards in turn, and half of them to the wrong node.
func (s script) offer(pair []*machine, perSecond int, d time.Duration) (attempts []*attempt) {
	for i := range int(d.Seconds()) * perSecond {
		m, c := pick(s.dice, pair...), s.newClient()
		c.offset = int64(m.process.clusterTime()) - s.now.Microseconds()
		wr := c.draft(s.keys[i%s.shape.shards])
		wr.request.Ops = wr.request.Ops[:2]
		wr.request.Ops[1].GetAdd().Max = nil
		attempts = append(attempts, s.submit(m, wr.copy(), wr, nil))
		s.runFor(time.Second / time.Duration(perSecond))
	}
	return attempts
}

func count(attempts []*attempt, test func(*attempt) bool) (n int) {
	for _, a := range attempts {
		if test(a) {
			n++
		}
	}
	return n
}

func totals(pair []*machine) (sum core.Stats) {
	for _, m := range pair {
		stats := m.process.core.Stats()
		sum.Ownerships += stats.Ownerships
		sum.Fallbacks += stats.Fallbacks
	}
	return sum
}

func TestFullLinkCostsNoLeaseAndCarriesWrites(t *testing.T) {
	tellOfTwo(t, func(s script, pair []*machine) {
		const rate, slowFor = 30_000, 6 * time.Second
		before := totals(pair)
		s.slow(pair[0], pair[1], rate, slowFor)
		s.slow(pair[1], pair[0], rate, slowFor)
		attempts := s.offer(pair, 600, slowFor)

		s.Equal(before.Ownerships, totals(pair).Ownerships)
		committed := count(attempts, func(a *attempt) bool { return a.write.recorded != nil })
		s.Greater(committed, len(attempts)/3, "the link has room for about half of them")

		s.runFor(time.Second)
		s.Zero(count(attempts, func(a *attempt) bool { return a.response == nil }), "the backlog is still there")
	})
}

// Only the way there is the sender's to spare.
func TestLinkThatIsFullOneWayStaysOpenTheOther(t *testing.T) {
	tellOfTwo(t, func(s script, pair []*machine) {
		s.slow(pair[0], pair[1], 20_000, 5*time.Second)
		attempts := s.offer(pair, 500, 5*time.Second)
		s.runFor(time.Second / 2)
		direct := func(a *attempt) bool {
			return a.process.machine == pair[1] && s.owner(api.ShardOf(a.request.Key(), s.shape.shards)) == pair[1]
		}
		slow := func(a *attempt) bool { return direct(a) && a.write.recorded == nil }
		s.Zero(count(attempts, slow))
	})
}

// A node that is short of processors has long rounds, and so all its echoes are late.
func TestSlowRoundsCostNoLeaseAndHoldNothingBack(t *testing.T) {
	tellOfTwo(t, func(s script, pair []*machine) {
		s.offer(pair, 200, time.Second)
		before, pace := totals(pair), s.shape.pace
		s.shape.pace = 400 * time.Millisecond
		attempts := s.offer(pair, 200, 6*time.Second)
		s.Equal(before, totals(pair))
		s.Zero(count(attempts[:len(attempts)/3], func(a *attempt) bool { return a.write.recorded == nil }))
		s.shape.pace = pace
	})
}

func TestLateFollowerThatCannotBeSparedCausesNoFallBack(t *testing.T) {
	tellOfTwo(t, func(s script, pair []*machine) {
		before := totals(pair)
		pair[1].process.pause(800 * time.Millisecond)
		s.runFor(2 * time.Second)
		s.Equal(before, totals(pair))
	})
}
