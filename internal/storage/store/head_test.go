package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// parcels gives some of many records one more event at each checkpoint.
type parcels struct {
	*writer
	lengths [4000]uint64
}

func (p *parcels) checkpoint(t *testing.T, s *Store, writes int) {
	for range writes {
		i := p.random.IntN(len(p.lengths))
		p.lengths[i]++
		p.now++
		s.Apply(uint32(i%2), entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &entry.Write{
			Client: []byte("client"), Seq: p.now, Key: fmt.Append(nil, i), Head: fmt.Append(nil, p.lengths[i]),
			Events: []entry.Event{{Field: []byte("field"), Position: p.lengths[i], Text: fmt.Append(nil, i, p.lengths[i])}},
		}))
	}
	require.NoError(t, s.BeginCheckpoint(state.Checkpoint{Formats: p.formats})())
}

func (p *parcels) check(t *testing.T, s *Store) {
	for i := 0; i < len(p.lengths); i += thinning {
		head, err := s.Head(uint32(i%2), fmt.Sprint(i))
		require.NoError(t, err)
		if p.lengths[i] == 0 {
			require.Nil(t, head)
			continue
		}
		require.Equal(t, fmt.Sprint(p.lengths[i]), string(head))
		page, err := s.Events(uint32(i%2), fmt.Sprint(i), "field", 1, p.lengths[i])
		require.NoError(t, err)
		for n, event := range page {
			require.Equal(t, fmt.Sprint(i, n+1), event.Event)
		}
	}
}

func parcelConfig() Config {
	config := testConfig(vfs.NewMem())
	config.sizes, config.CacheSize = &defaultSizes, 8<<20
	return config
}

func TestFiltersKeepToTheirMemory(t *testing.T) {
	t.Parallel()
	p, config := &parcels{writer: newWriter(1)}, parcelConfig()
	for _, memory := range []int64{1 << 20, 2 << 10, 1 << 20, 200} {
		config.FilterMemory = memory
		s, _ := mustOpen(t, config)
		for range 4 {
			p.checkpoint(t, s, 600)
		}
		tidyFully(t, s)
		p.check(t, s)
		require.LessOrEqual(t, s.tables.Memory().Held, memory)
		require.NoError(t, s.Close())
	}
}

func TestAbsentHeadsSeldomReachTheDisk(t *testing.T) {
	s, _ := mustOpen(t, parcelConfig())
	defer s.Close()
	(&parcels{writer: newWriter(2)}).checkpoint(t, s, 5000)
	v, admitted := s.current(), 0
	for i := range 10_000 {
		admitted += len(v.mayHave(nil, point{v.shards[0].slot, fmt.Append(nil, "absent", i)}))
	}
	require.Less(t, admitted, 50)
}

func TestNewerSegmentsAreMergedBesideALongMerge(t *testing.T) {
	t.Parallel()
	p := &parcels{writer: newWriter(3)}
	p.formats = formatsOf(t)
	s, _ := mustOpen(t, parcelConfig())
	defer s.Close()
	tidyFully(t, s)
	var long *chore
	for long == nil {
		p.checkpoint(t, s, 2000)
		long, _ = s.takeChore()
	}
	for range spread {
		p.checkpoint(t, s, 100)
	}
	tidyFully(t, s)
	require.Len(t, without(s.view.all(), s.view.files), len(long.inputs)+1)
	require.NoError(t, s.do(t.Context(), long))
	require.Len(t, without(s.view.all(), s.view.files), 2)
	p.check(t, s)
}
