package store

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// A shard arrives with an erasure, so a sweep of its files is due. The sweep walks the tree while the shard's arrival is being committed.
func TestASweepSparesAShardThatIsJustArriving(t *testing.T) {
	t.Parallel()
	source := agedDepot(t)
	source.erase(900)
	var duringCommit atomic.Pointer[func()]
	d := source.emptyTwin(errorfs.Wrap(newMemDisk(), errorfs.InjectorFunc(func(errorfs.Op) error {
		if run := duringCommit.Swap(nil); run != nil {
			(*run)()
		}
		return nil
	})), format9)
	staged := d.stageFrom(source, 0)
	sweep := d.takeSweep()
	<-d.wake // The sweep would otherwise pause for another chore, which waits for the commit.

	var output []*segment
	var err error
	swept := make(chan struct{})
	duringCommit.Store(new(func() {
		go func() {
			defer close(swept)
			output, err = d.rewrite(t.Context(), sweep)
		}()
		// The sweep may also wait for the commit's end.
		select {
		case <-swept:
		case <-time.After(time.Second):
		}
	}))
	d.install(0, staged)
	<-swept
	require.NoError(t, err)
	require.NoError(t, d.exclusively(func() error { return d.swap(sweep, output) }))

	for shard := uint32(1); shard < testShards; shard++ {
		d.install(shard, d.stageFrom(source, shard))
	}
	d.check(d.Store)
}

// takeSweep does the chores that come before the next sweep, and returns that.
func (d *depot) takeSweep() *chore {
	for {
		c, err := d.takeChore()
		require.NoError(d.t, err)
		require.NotNil(d.t, c, "no sweep is due")
		if c.patches != nil {
			return c
		}
		require.NoError(d.t, d.do(d.t.Context(), c))
	}
}
