package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

func TestTrimmedEventsLeaveTheDisk(t *testing.T) {
	t.Parallel()
	const early, late, kept = "Zq8vXw2J", "Rk5mPb7Y", "kept"
	disk := newMemDisk()
	config := testConfig(disk)
	config.sizes = &defaultSizes
	s, _ := mustOpen(t, config)
	defer s.Close()
	apply := func(event entry.Event) {
		w := &entry.Write{Client: []byte("client"), Key: []byte("key"), Head: []byte("head"), Events: []entry.Event{event}}
		s.Apply(0, entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), w))
	}
	n := uint64(0)
	for _, text := range []string{early, late, kept} {
		for range manyEvents {
			n++
			apply(entry.Event{Field: []byte("field"), Position: n, Text: []byte(text)})
		}
		require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
	}
	require.True(t, onDisk(t, disk, early) && onDisk(t, disk, late))

	const first = 2*manyEvents + 1
	apply(entry.Drop([]byte("field"), first))
	require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
	requireGone(t, disk, early)
	requireGone(t, disk, late)

	page, err := s.Events(0, "key", "field", first, n)
	require.NoError(t, err)
	require.Len(t, page, manyEvents)
	require.Equal(t, kept, page[0].Event)
	for _, gone := range []uint64{1, first - 1} {
		_, err = s.Events(0, "key", "field", gone, n)
		require.ErrorIs(t, err, state.ErrNoEvent)
	}
}

func TestPurgeSparesWhatTrimsKeep(t *testing.T) {
	w := newWriter(1)
	w.dropping = true
	purgeSpares(t, w)
}

// No read shows such events, as the new history's take their positions.
func TestADeletedHistoryLeavesTheDiskThoughItsSuccessorIsTrimmed(t *testing.T) {
	t.Parallel()
	const deleted = "Zq8vXw2J"
	disk := newMemDisk()
	config := testConfig(disk)
	config.sizes = &defaultSizes
	s, _ := mustOpen(t, config)
	defer s.Close()
	field := []byte("field")
	for position := range uint64(3) {
		applyEvents(s, entry.Event{Field: field, Position: position + 1, Text: []byte(deleted)})
	}
	require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
	require.True(t, onDisk(t, disk, deleted))

	applyEvents(s, entry.Drop(field, entry.All), entry.Event{Field: field, Position: 1}, entry.Drop(field, 2))
	require.NoError(t, s.BeginCheckpoint(state.Checkpoint{})())
	_, err := s.Events(0, "key", "field", 3, 3)
	require.ErrorIs(t, err, state.ErrNoEvent)
	requireGone(t, disk, deleted)
}
