package sim

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// script tells one story about one shard, with all the checkers watching.
type script struct {
	*world
	*require.Assertions
}

func calmShape(nodes int) shape {
	return shape{
		nodes: nodes, founders: nodes, replicas: min(nodes, 3), shards: 1,
		window: 30 * time.Second, keepOutcomes: time.Hour,
		segmentSize: 4096, checkpointSize: 4096, retainedLog: 4096,
		pace: time.Millisecond, latency: time.Millisecond, diskLatency: 4 * time.Millisecond,
	}
}

// inBaseFormat is for a story that can only happen before the upgrade to the newest format.
func inBaseFormat(nodes int) shape {
	shape := calmShape(nodes)
	shape.onlyThisFormat = true
	return shape
}

// playsOf yields the seed and the shape of each play of a story. A story that names no format is also played in the newest.
func playsOf(told shape) iter.Seq2[uint64, shape] {
	return func(yield func(uint64, shape) bool) {
		plays := timings
		if told.format == baseFormat && !told.onlyThisFormat {
			plays += max(1, timings/4)
		}
		for seed := range plays {
			if seed == timings {
				told.format = newestFormat
			}
			if !yield(seed, told) {
				return
			}
		}
	}
}

// tell plays a story on a cluster at rest, under several timings, and settles the cluster afterwards.
func tell(t *testing.T, nodes int, story func(script)) { tellOn(t, calmShape(nodes), story) }

func tellOn(t *testing.T, shape shape, story func(script)) {
	t.Parallel()
	for seed, shape := range playsOf(shape) {
		result := newWorld(shape, newDice(seed), nil).play(func(w *world) {
			s := script{world: w, Assertions: require.New(t)}
			s.runFor(2 * time.Second)
			s.rest()
			story(s)
			s.settle()
		})
		require.Nil(t, result.Failure, "timing %d: %v", seed, result.Failure)
	}
}

func (s script) rest() { s.await(mendTime, s.unrest) }

// until runs up to the very step at which done is true.
func (s script) until(what string, done func() bool) {
	deadline := s.now + mendTime
	s.runUntil(func() bool { return done() || s.now > deadline })
	s.True(done(), "waited in vain until %s", what)
}

// cast returns the shard's owner and its followers.
func (s script) cast() (owner, first, second *machine) {
	nodes := s.layout().Placements[0].Nodes
	return s.machine(nodes[0]), s.machine(nodes[1]), s.machine(nodes[2])
}

// others returns the machines that the shard is not placed on.
func (s script) others() []*machine {
	placed := func(m *machine) bool { return slices.Contains(s.layout().Placements[0].Nodes, m.id) }
	return slices.DeleteFunc(slices.Clone(s.machines), placed)
}

// stamped returns a new client's write, stamped with a node's time, with no condition.
func (s script) stamped(m *machine) *write {
	c := s.newClient()
	c.offset = int64(m.process.clusterTime()) - s.now.Microseconds()
	wr := c.draft(s.keys[0])
	wr.request.Ops = wr.request.Ops[:2]
	wr.request.Ops[1].GetAdd().Max = nil
	return wr
}

func (s script) response(a *attempt) *api.Response {
	s.until(fmt.Sprintf("the %v is answered", a), func() bool { return a.response != nil })
	return a.response
}

func (s script) ask(m *machine, request *api.Request, wr *write) *api.Answer {
	return s.response(s.submit(m, request, wr, nil)).GetAnswer()
}

// apply sends a new write to a node once, and demands that it applies.
func (s script) apply(m *machine) *write {
	wr := s.stamped(m)
	s.Equal(api.Outcome_APPLIED, s.ask(m, wr.copy(), wr).Outcome)
	return wr
}

// replays demands that a retry gets the original result.
func (s script) replays(m *machine, wr *write) {
	answer := s.ask(m, wr.copy(), wr)
	s.True(answer.EqualVT(wr.recorded.answer), "a retry of %v gets %v at %v", wr, answer, s.now)
}

// count reads how many writes the record has had.
func (s script) count(m *machine) int {
	return int(s.response(s.submit(m, recordRequest(s.keys[0]), nil, nil)).GetRecord().GetCounters()[counterField])
}

func (s script) awaitOwner() {
	s.await(mendTime, func() error {
		if s.owner(0) == nil {
			return errors.New("the shard has no owner")
		}
		return nil
	})
}

func (s script) cutPower() {
	for _, m := range s.machines {
		m.stop(powerCut)
	}
}

func (s script) startAll() {
	for _, m := range s.machines {
		m.start()
	}
}

func (s script) wipe(m *machine) {
	m.stop(powerCut)
	m.disk.harmed = true
	m.replaceDisk()
}
