package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/storage/rundir"
)

func TestNoTimeIsToldAfterAJumpOfTheClocks(t *testing.T) {
	// The round is put in the future, so that a slow test is no pause.
	const soon, longAgo = time.Hour, -time.Minute
	tells := func(mono, wall time.Duration) bool {
		n := new(Node)
		n.clocks.start(rundir.RawClock)
		n.status.Store(&status{offset: 1})
		n.roundMono.Store(int64(mono))
		n.roundWall.Store(n.clocks.started.Add(wall).UnixMicro())
		return n.Now() != 0
	}
	require.True(t, tells(soon, soon))
	require.False(t, tells(longAgo, soon), "it has leapt")
	require.False(t, tells(soon, longAgo), "it was suspended")
}
