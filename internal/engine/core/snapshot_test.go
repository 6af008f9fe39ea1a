package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/engine/shard"
)

func TestSnapshotsRestOnlyWhileClientsWaitAtTheGate(t *testing.T) {
	c := &Core{snapshots: snapshots{wishes: make([]shard.SnapshotWish, 1), restUntil: time.Second}}
	for i := range c.lanes {
		c.lanes[i] = new(lane)
	}
	mayBegin := func() bool {
		_, found := c.nextWish()
		return found
	}
	require.True(t, mayBegin(), "a node that has just started sends one at a time")
	c.round.backlogged = true
	require.False(t, mayBegin())
	c.now.Mono = time.Second
	require.True(t, mayBegin(), "a lasting overload must not stop repairs")
}
