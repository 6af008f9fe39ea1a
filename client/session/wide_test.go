package session

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// busyHub has more calls out to its first node than one link should carry. It returns the dial that this has caused, if any.
func busyHub(t *testing.T, distance time.Duration) (*hubOfTwo, *Dial) {
	h := newHubWith(t, 4096)
	h.links[0].node.place.distance = distance
	h.write(0, linkCalls+2)
	if len(h.Session.links.pending) == 0 {
		return h, nil
	}
	return h, h.Session.links.pending[0]
}

func TestANearNodeGetsOneConnection(t *testing.T) {
	_, dial := busyHub(t, time.Millisecond)
	require.Nil(t, dial)
}

func TestABusyHubSpreadsItsCallsToADistantNodeAndKeepsEachShardsOrder(t *testing.T) {
	h, dial := busyHub(t, 20*time.Millisecond)
	require.NotNil(t, dial)
	first, second := h.links[0], h.Dialled(h.now, dial, &void{}, 20*time.Millisecond)
	h.cluster.owners[1] = 1
	h.write(0, 5)
	h.write(1, 7)
	require.Equal(t, []int{linkCalls + 7, 7}, []int{first.out.size, second.out.size})

	h.Broke(h.now, first, io.EOF)
	require.True(t, second.closed)
	require.Equal(t, linkCalls+14, h.links[1].out.size)
}

func TestARefusedExtraConnectionIsNoTrouble(t *testing.T) {
	h, dial := busyHub(t, 20*time.Millisecond)
	h.DialFailed(h.now, dial, io.EOF)
	h.write(0, 5)
	require.NoError(t, h.Trouble())
	require.Empty(t, h.Session.links.pending)
	require.Equal(t, linkCalls+7, h.links[0].out.size)
}
