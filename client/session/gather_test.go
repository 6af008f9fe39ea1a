package session

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

func TestTheLastCallEndsGatheringThoughItMustWaitItself(t *testing.T) {
	h := newHubOfTwo(t)
	h.write(0, 2)
	h.answer(h.links[0], 2, nil)
	h.links[0].flow.asked = maxGather
	h.write(0, 1)
	require.True(t, h.Session.links.gathering)

	// The shard moves, so its next write waits for that one's answer.
	h.cluster.takeHint(&api.Hint{Shard: 0, Node: 2, Term: 2})
	h.write(0, 1)
	require.Zero(t, h.links[1].out.size)
	require.False(t, h.Session.links.gathering)
}
