package owner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/base/timeout"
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
