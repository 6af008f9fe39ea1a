package owner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

func (r *rig) wasSent(id string, key string, ops ...client.Op) bool {
	doubted := &api.Doubted{Write: &api.WriteRequest{Key: key, Ops: ops}}
	request := &api.Request{Request: &api.Request_Outcome{Outcome: &api.WriteID{Client: id, Seq: api.MinSeq, Key: key, Trace: true, Doubted: doubted}}}
	require.Nil(r.t, request.Check())
	return r.settled(r.submit(request)).answer().Position != 0
}

func TestOnlyItsOwnEventIsASignOfADoubtedWriteOnceOutcomesAreGone(t *testing.T) {
	r, add, scan := newRig(t), client.Add("cod", 40), client.Append("scans", "loaded")
	r.settled(r.send(&api.WriteRequest{Client: "van/sent", Seq: start, Key: "hub", Ops: []client.Op{add, scan}}))
	r.settled(r.send(&api.WriteRequest{Client: "depot", Seq: start, Key: "hub", Ops: []client.Op{client.Move("state", "", "out")}}))
	require.False(t, r.wasSent("van/other", "hub", add, scan), "an equal write is another write")
	r.idle(keep + window)

	require.True(t, r.wasSent("van/sent", "hub", add, scan))
	require.False(t, r.wasSent("van/other", "hub", add, scan))
	require.False(t, r.wasSent("van/other", "new", add, scan))
	require.False(t, r.wasSent("van/other", "hub", client.Append("notes", "loaded")))
	require.False(t, r.wasSent("van/other", "hub", add))
	require.False(t, r.wasSent("van/other", "hub", client.Move("state", "out", "delivered")))

	r.settled(r.send(&api.WriteRequest{Client: "depot", Seq: r.now.Cluster, Key: "hub", Ops: []client.Op{client.Trim("scans", 2)}}))
	require.False(t, r.wasSent("van/other", "hub", add, scan))
}
