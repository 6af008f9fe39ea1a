package sim

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// This gives figures to set beside real runs. It is off because it checks nothing. Turn it on after a change to
// the simulator's costs: journal/load.md.
var predict = flag.Bool("predict", false, "print what the simulator expects of real runs")

// smallNode is one of three nodes on three cores.
var smallNode = hardware{
	name: "small", cores: 1, peers: 1, weight: 1,
	memory: 2 << 30, shardsEach: 667, hubsEach: 300, scannersEach: 1700,
}

// asToday halves what a write costs. coreCosts add up to 45 µs, and a saturated node now takes about 23.
// The sweep keeps the dearer costs, as its limits are times, and those are harder to keep on slower machines.
func (h hardware) asToday() hardware {
	for what := costRequest; what <= costKiB; what++ {
		h.own[what] = coreCosts[what] / 2
	}
	return h
}

func TestPredictions(t *testing.T) {
	if !*predict {
		t.Skip("this only takes measurements: give -predict")
	}
	collectOften()
	t.Run("outage", func(t *testing.T) {
		t.Parallel()
		const rate, length, nodes = 14_000, 15 * time.Second, 9
		h := ninthNode.asToday()
		s := Scenario{seed: 1, hardware: h, nodes: nodes, skew: asMeasured, trigger: outageBy((*loadRun).kill, length)}
		s.load = rate / float64(h.weight) / probeKey{hardware: h, nodes: nodes, skew: asMeasured}.measure().writes
		figures, result := s.Play(nil)
		require.Nil(t, result.Failure)
		t.Logf("%d nodes of one core at %d writes a second, killed for %v: the longest wait is %.1f s, and none lasts more than %.1f s from their start",
			nodes, rate, length, figures.LongestWait.Seconds(), figures.AfterFault.Seconds())
	})
	for _, h := range []hardware{fleetNode, smallNode.asToday().thinned("small", 4), benchmarkNode.asToday().thinned("benchmark", 8)} {
		t.Run("rate/"+h.name, func(t *testing.T) {
			t.Parallel()
			capacity := probeKey{hardware: h, nodes: 3, skew: asMeasured}.measure().writes
			low, high := capacity/4, capacity
			for range 4 {
				if rate := (low + high) / 2; p99At(t, h, rate) <= 50*time.Millisecond {
					low = rate
				} else {
					high = rate
				}
			}
			t.Logf("3 %s nodes, at full weight: saturated at %.0f writes a second, and the best rate is %.0f", h.name, capacity*float64(h.weight), low*float64(h.weight))
		})
	}
}

func p99At(t *testing.T, h hardware, rate float64) (p99 time.Duration) {
	r := newLoadRun(Scenario{hardware: h, nodes: 3, skew: asMeasured}, nil)
	result := r.play(func(*world) {
		r.begin()
		r.rate = rate
		r.arrive()
		r.runFor(warmUp)
		from := r.now
		r.runFor(10 * time.Second)
		p99 = r.p99(from, r.now-time.Second/4)
	})
	require.Nil(t, result.Failure)
	return p99
}
