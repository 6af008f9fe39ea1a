//go:build unix

package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

const seqsPerCheckpoint = 1000

// outcomes is a store whose checkpoints each have completion records of a hub and of some scanners that never come again.
type outcomes struct {
	*Store
	disk *tableMeter
	// merged counts the records that merges have copied.
	merged, saved int
}

func withOutcomes(t *testing.T, formats cluster.Formats, filterMemory int64, checkpoints uint64) *outcomes {
	o := &outcomes{disk: &tableMeter{FS: vfs.NewMem()}}
	config := stepwise(testConfig(o.disk))
	config.sizes, config.FilterMemory = new(defaultSizes), filterMemory
	config.sizes.minSegment = 1
	o.Store, _ = mustOpen(t, config)
	t.Cleanup(func() { require.NoError(t, o.Close()) })
	for n := range checkpoints {
		for i := range uint64(20) {
			client := "hub"
			if i%2 == 0 {
				client = fmt.Sprintf("scanner-%04d-%02d", n, i)
			}
			w := entry.Write{Client: []byte(client), Seq: (n+1)*seqsPerCheckpoint + 2*i, Completion: entry.Completion{Answer: []byte("answer")}}
			o.Apply(0, entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &w))
			o.saved++
		}
		require.NoError(t, o.BeginCheckpoint(state.Checkpoint{Formats: formats})())
		c, err := o.takeChore()
		for ; c != nil; c, err = o.takeChore() {
			for _, in := range c.inputs {
				o.merged += in.items
			}
			require.NoError(t, o.do(t.Context(), c))
		}
		require.NoError(t, err)
	}
	return o
}

// readsFor returns the reads that 100 look-ups take, of ids of all ages.
func (o *outcomes) readsFor(t *testing.T, client string, offset uint64, check func(state.Found, uint64)) int64 {
	before, newest := o.disk.reads.Load(), o.view.records[len(o.view.records)-1].lowest/seqsPerCheckpoint
	for i := range uint64(100) {
		seq := (1+i*(newest-1)/100)*seqsPerCheckpoint + offset
		found, err := o.Find(0, state.Query{Client: client, Seq: seq, Since: seq})
		require.NoError(t, err)
		check(found, seq)
	}
	return o.disk.reads.Load() - before
}

func TestCompletionRecordsAreMergedOnceAndNoLookUpReadsMore(t *testing.T) {
	t.Parallel()
	const wide = fanIn * fanIn
	for _, checkpoints := range []uint64{wide - 1, wide + wide/3} {
		twice, once := withOutcomes(t, cluster.Formats{}, 0, checkpoints), withOutcomes(t, format9, 0, checkpoints)
		require.Equal(t, int(checkpoints/wide)*wide*20, once.merged)
		require.Greater(t, twice.merged, once.merged+twice.saved*3/4)
		for name, c := range map[string]struct {
			client string
			offset uint64
			check  func(state.Found, uint64)
		}{
			"an unknown client": {"scanner-0100-99", 5, func(f state.Found, _ uint64) { require.Zero(t, f) }},
			"an absent id":      {"hub", 5, func(f state.Found, seq uint64) { require.True(t, f.Record == nil && f.Latest > seq) }},
			"a recorded id":     {"hub", 6, func(f state.Found, _ uint64) { require.NotNil(t, f.Record) }},
		} {
			before, now := twice.readsFor(t, c.client, c.offset, c.check), once.readsFor(t, c.client, c.offset, c.check)
			t.Log(checkpoints, "checkpoints,", name, before, now)
			require.LessOrEqual(t, now, before, name)
		}
	}
}

func TestCompletionRecordsAreMergedSoonIfTheirFiltersDoNotFit(t *testing.T) {
	t.Parallel()
	require.Less(t, len(withOutcomes(t, format9, 1, 10*fanIn).view.records), 2*fanIn)
}

// The oldest segment loses its filter when it is rewritten for the records that have expired.
func TestOneSegmentWithoutAFilterHastensNoMerge(t *testing.T) {
	t.Parallel()
	o := withOutcomes(t, format9, 0, 2*fanIn)
	oldest := o.view.records[0]
	require.NoError(t, o.BeginCheckpoint(state.Checkpoint{Formats: format9, Summaries: []state.Summary{{KeptFrom: oldest.highest}}})())
	o.simulation.FanIn = 2 // That leaves the purge no grace.
	tidyFully(t, o.Store)
	require.False(t, o.view.records[0].hasClientFilter())
	require.Len(t, o.view.records, 2*fanIn)
}

// saveUpTo has a checkpoint give up the completion records of each shard below a seq, and returns how many segments are then merged with others.
func (o *outcomes) saveUpTo(t *testing.T, keptFrom ...uint64) (merged int) {
	checkpoint := state.Checkpoint{Formats: format9}
	for shard, seq := range keptFrom {
		checkpoint.Summaries = append(checkpoint.Summaries, state.Summary{Shard: uint32(shard), KeptFrom: seq})
	}
	require.NoError(t, o.BeginCheckpoint(checkpoint)())
	c, err := o.takeChore()
	for ; c != nil; c, err = o.takeChore() {
		if len(c.inputs) > 1 {
			merged += len(c.inputs)
		}
		require.NoError(t, o.do(t.Context(), c))
	}
	require.NoError(t, err)
	return merged
}

func (o *outcomes) complete(shard uint32, seq uint64) {
	w := entry.Write{Client: []byte("hub"), Seq: seq, Completion: entry.Completion{Answer: []byte("answer")}}
	o.Apply(shard, entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &w))
}

func TestCompletionRecordsThatExpireSoonAreNotMerged(t *testing.T) {
	t.Parallel()
	const wide, start = 16, 1000 * seqsPerCheckpoint
	for _, c := range []struct {
		name   string
		kept   uint64
		stuck  bool
		merges bool
	}{{name: "briefly kept", kept: 2 * wide}, {name: "long kept", kept: 4 * wide, merges: true}, {name: "never given up", kept: wide, stuck: true, merges: true}} {
		o, merged := withOutcomes(t, format9, 0, 0), 0
		o.sizes.fanIn = 4
		for n := range uint64(10 * wide) {
			seq := start + n*seqsPerCheckpoint
			o.complete(0, seq)
			if c.stuck {
				seq = start
			}
			merged += o.saveUpTo(t, seq-c.kept*seqsPerCheckpoint)
			require.Less(t, len(o.view.records), 4*wide, c.name)
		}
		require.Equal(t, c.merges, merged > 0, c.name)
	}
}

func TestExpiredCompletionRecordsAreNotRead(t *testing.T) {
	t.Parallel()
	for _, keptFrom := range [][]uint64{{101, 101, 101, 101, 101}, {101, 101, 100, 101, 101}, {0, 101, 101, 101, 100}} {
		o := withOutcomes(t, format9, 0, 0)
		for shard := range uint32(len(keptFrom)) {
			o.complete(shard, 99)
			o.complete(shard, 100)
		}
		o.saveUpTo(t)
		before := o.disk.reads.Load()
		o.saveUpTo(t, keptFrom...)
		require.Equal(t, slices.Min(keptFrom) > 100, o.disk.reads.Load() == before)
		for shard, from := range keptFrom {
			for seq := uint64(99); seq <= 100; seq++ {
				found, err := o.Find(uint32(shard), state.Query{Client: "hub", Seq: seq, Since: seq})
				require.NoError(t, err)
				require.Equal(t, seq >= from, found.Record != nil, "shard %d of %v", shard, keptFrom)
			}
		}
	}
}
