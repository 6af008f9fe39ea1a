package owner_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/storage/state"
)

func (r *rig) apply(seq uint64, ops ...client.Op) *attempt {
	return r.send(&api.WriteRequest{Client: "scanner", Seq: seq, Key: "hub", Ops: ops})
}

func (r *rig) follow(cursor string, wait time.Duration) *attempt {
	request := &api.HistoryRequest{Key: "hub", Field: "events", Cursor: cursor}
	request.SetWait(wait)
	return r.settled(r.submit(&api.Request{Request: &api.Request_History{History: request}}))
}

func TestAWaitingReadHoldsNoPlace(t *testing.T) {
	r := newRig(t)
	reader := r.follow("", time.Minute)
	inProgress, _ := r.owner.Progress()
	require.Zero(t, inProgress)
	require.True(t, r.owner.Idle())

	r.settled(r.apply(start, client.Add("bags", 1), client.Append("others", "x")))
	require.Empty(t, r.owner.TakeWoken(), "its history has not changed")
	r.wait(timeout.Wait)
	r.owner.Poll()
	require.NotNil(t, reader.response.GetHistory())

	r.follow("", time.Minute)
	r.apply(start+1, client.Append("events", "x"))
	r.propose()
	require.Empty(t, r.owner.TakeWoken(), "the event has not committed")
	r.settle()
	require.Len(t, r.owner.TakeWoken(), 1)
	require.False(t, r.owner.HasReaders())
}

// Shard time stands still while an owner's clock is behind its log.
func TestIncarnationsDifferThoughTheClockStands(t *testing.T) {
	r := newRig(t)
	var cursors []string
	for n := range uint64(4) {
		r.settled(r.apply(start+n, client.Delete("events"), client.Append("events", "x")))
		for _, old := range cursors {
			require.Equal(t, api.Cause_REPLACED, r.follow(old, 0).answer().GetCause())
		}
		cursor := r.follow(api.NewCursor, 0).response.GetHistory().Cursor
		require.NotContains(t, cursors, cursor)
		if cursors = append(cursors, cursor); n%2 == 1 {
			r.failOver(0)
		}
	}
}

func TestAReaderWaitsOnlyWithACursorOfItsHistory(t *testing.T) {
	r := newRig(t)
	r.settled(r.apply(start, client.Append("events", "old")))
	request := &api.HistoryRequest{Key: "hub", Field: "events", From: 2, Cursor: api.NewCursor}
	request.SetWait(time.Minute)
	cursor := r.settled(r.submit(&api.Request{Request: &api.Request_History{History: request}})).response.GetHistory().GetCursor()
	require.NotEmpty(t, cursor)
	r.settled(r.apply(start+1, client.Delete("events"), client.Append("events", "new"), client.Append("events", "new")))
	require.Equal(t, api.Cause_REPLACED, r.follow(cursor, 0).answer().GetCause())
}

func TestAHistoryEndsAfterWhatItsLastWriteAppended(t *testing.T) {
	for _, others := range [][]client.Op{nil, {client.Add("bags", 1)}} {
		r := newRig(t)
		r.settled(r.apply(start, append(others, client.Append("events", "first"))...))
		cursor := r.follow(api.NewCursor, 0).response.GetHistory().Cursor
		r.settled(r.apply(start+1, client.Append("events", "closing"), client.Delete("events")))
		require.EqualValues(t, 2, r.follow(cursor, 0).answer().GetPosition())
	}
}

// gappedStore lacks the events of a gap, which the head knows nothing of.
type gappedStore struct {
	state.Reader
	gap state.Gap
}

func (s gappedStore) Events(shard uint32, key, field string, first, last uint64) ([]*api.Event, error) {
	if last >= s.gap.First && first < s.gap.Next {
		return nil, &state.Gap{First: max(first, s.gap.First), Next: s.gap.Next}
	}
	return s.Reader.Events(shard, key, field, first, last)
}

// 1.0.0 could lose a trim from a head, or events from a store. A load that returns an error stops the node, and fails the rig.
func TestNoReadPassesOverEventsThatTheStoreLacks(t *testing.T) {
	start4, middle, all := state.Gap{First: 1, Next: 4}, state.Gap{First: 3, Next: 5}, state.Gap{First: 1, Next: math.MaxUint64}
	for i, c := range []struct {
		gap           state.Gap
		request       *api.HistoryRequest
		positions     []uint64
		next, trimmed uint64
		waits         bool
	}{
		{gap: start4, request: &api.HistoryRequest{}, trimmed: 4},
		{gap: start4, request: &api.HistoryRequest{Limit: 2, Cursor: api.NewCursor}, trimmed: 4},
		{gap: start4, request: &api.HistoryRequest{Last: 5}, trimmed: 4},
		{gap: start4, request: &api.HistoryRequest{From: 2}, trimmed: 4},
		{gap: start4, request: &api.HistoryRequest{From: 4, Limit: 2, Cursor: api.NewCursor}, positions: []uint64{4, 5}, next: 6},
		{gap: middle, request: &api.HistoryRequest{}, positions: []uint64{1, 2}, next: 3},
		{gap: middle, request: &api.HistoryRequest{From: 3}, trimmed: 5},
		{gap: middle, request: &api.HistoryRequest{Last: 6}, trimmed: 5},
		{gap: middle, request: &api.HistoryRequest{Last: 3}, trimmed: 5},
		{gap: middle, request: &api.HistoryRequest{Last: 2}, positions: []uint64{5, 6}},
		{gap: all, request: &api.HistoryRequest{}, trimmed: 7},
		{gap: all, request: &api.HistoryRequest{From: 6}, trimmed: 7},
		{gap: all, request: &api.HistoryRequest{WaitMillis: 1000}, trimmed: 7},
		{gap: all, request: &api.HistoryRequest{From: 7, WaitMillis: 1000}, waits: true},
	} {
		r := newRig(t)
		for n := range uint64(6) {
			r.settled(r.apply(start+n, client.Append("events", "x")))
		}
		r.env.Load = func(_ uint32, read func(state.Reader) error, done func()) {
			r.loads = append(r.loads, load{func(store state.Reader) error { return read(gappedStore{store, c.gap}) }, done})
		}
		c.request.Key, c.request.Field = "hub", "events"
		a := r.settled(r.submit(&api.Request{Request: &api.Request_History{History: c.request}}))
		for _, woken := range r.owner.TakeWoken() { // A read that may wait is admitted again for its page.
			r.owner.Submit(woken)
			r.settle()
		}
		require.Equal(t, c.waits, r.owner.HasReaders(), "case %d", i)
		require.Equal(t, c.waits, a.response == nil, "case %d", i)
		var positions []uint64
		for _, event := range a.response.GetHistory().GetEvents() {
			positions = append(positions, event.Position)
		}
		require.Equal(t, c.positions, positions, "case %d", i)
		require.Equal(t, c.next, a.response.GetHistory().GetNext(), "case %d", i)
		require.Equal(t, c.trimmed != 0, a.response.GetAnswer().GetCause() == api.Cause_TRIMMED, "case %d", i)
		require.Equal(t, c.trimmed, a.response.GetAnswer().GetPosition(), "case %d", i)
	}
}
