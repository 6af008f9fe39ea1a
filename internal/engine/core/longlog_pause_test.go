package core

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/engine/clock"
	"github.com/parcelwise/waybill/internal/storage/longlog"
)

// After a pause, a node's stopwatch stands still until the node has the time again, and then catches up.
func TestVolumeWrittenJustAfterAPauseIsKeptItsFullTime(t *testing.T) {
	const pause = 3 * time.Second
	c := newTrio(t, benchLanes).nodes[0].core
	var err error
	config := longlog.Config{FS: vfs.NewMem(), Dir: "/long", MaxBytes: 1 << 20}
	c.long, err = longlog.Open(config, 1, []longlog.Replica{{Applied: longlog.Mark{Index: 1, Term: 1}}})
	require.NoError(t, err)
	layout := *c.layout
	layout.KeepLog, c.layout = time.Hour, &layout

	c.now.Moment = clock.Moment(c.now.Stopwatch) + clock.Moment(pause.Microseconds())
	c.age()
	c.long.Append(0, 1, 0, []byte("an entry"))
	require.NoError(t, c.long.BeginCheckpoint()(func(float64) {}))
	keptAfter := func(passed time.Duration) bool {
		c.now.Stopwatch += uint64(passed.Microseconds())
		c.age()
		require.NoError(t, c.long.Trim())
		return c.long.Stats().Bytes > 0
	}
	require.True(t, keptAfter(pause))
	require.True(t, keptAfter(layout.KeepLog-time.Second))
	require.False(t, keptAfter(time.Second))
}
