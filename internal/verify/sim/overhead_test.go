package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The sweep's machines have calls so dear that the fewest which a round admits outweigh all else in it.
// This one has cheap calls, and pays 18 ms for each round, as for the heartbeats of very many peers.
var dearRoundsNode = hardware{
	name: "dear rounds", cores: 1, peers: 1, weight: 1,
	own:    costs{costRound: 18 * time.Millisecond},
	memory: 1 << 30, shardsEach: 17, hubsEach: 20, scannersEach: 100,
}

// This is the story of journal/bugs/many-peers-pin-admission-at-32.md. The load is fixed, as a share of capacity would fall with that.
func TestNodesWithDearRoundsServeAHotShardBesideOtherLoad(t *testing.T) {
	t.Parallel()
	r := newLoadRun(Scenario{seed: 1, hardware: dearRoundsNode, nodes: 3, skew: asMeasured, hotShare: 0.5, format: newestFormat}, nil)
	var p99 time.Duration
	result := r.play(func(*world) {
		r.begin()
		r.rate = 6000
		r.expect(r.rate, 0)
		r.arrive()
		r.runFor(2 * calmTime)
		from := r.now
		r.runFor(calmTime)
		r.rate = 0
		r.awaitAnswers()
		p99, r.over = r.p99(from, never), true
		r.settle()
	})
	require.Nil(t, result.Failure, "%v", result.Failure)
	t.Log("p99:", p99)
	require.Less(t, p99, afterSilence/2)
}
