package owner_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/once"
)

// A note's client is a hash, which may happen to end as the name of an outbox's stream does.
func TestANoteIsNotTakenForAStreamsRecord(t *testing.T) {
	r := newPartsRig(t)
	r.env.Formats.InUse = cluster.Format9
	queued := &api.QueuedFollowUp{Client: "hub", Seq: start, FollowUp: client.Then(keyA, client.Append("log", "scanned"))}
	for note := once.FollowUpOf([]byte("hub"), queued.Seq); !api.IsStream(note[:]); note = once.FollowUpOf([]byte("hub"), queued.Seq) {
		queued.Seq--
	}
	r.deliver(&api.Delivery{Source: 1, Numbers: []uint64{start}, Terms: []uint64{1}, FollowUps: [][]byte{api.AppendMessage(nil, queued)}})
	r.propose()
	logged := string(bytes.Join(r.log, nil))
	require.Contains(t, logged, "scanned")
	require.NotContains(t, logged, once.CoverageKey)
}
