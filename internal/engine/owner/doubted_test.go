package owner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

func (r *rig) mayBeSent(id string, key string, since uint64, anyTag bool, ops ...client.Op) bool {
	doubted := &api.Doubted{Write: &api.WriteRequest{Key: key, Ops: ops}, Since: since, AnyTag: anyTag}
	request := &api.Request{Request: &api.Request_Outcome{Outcome: &api.WriteID{Client: id, Seq: api.MinSeq, Key: key, Trace: true, Doubted: doubted}}}
	require.Nil(r.t, request.Check())
	return r.settled(r.submit(request)).answer().Position != 0
}

func TestADoubtedWriteIsFoundUnderAnotherTagOfItsName(t *testing.T) {
	r, add := newRig(t), client.Add("cod", 40)
	r.settled(r.send(&api.WriteRequest{Client: "van/second", Seq: start, Key: "hub", Ops: []client.Op{add}}))
	require.True(t, r.mayBeSent("van/first", "hub", start, true, add))
	require.False(t, r.mayBeSent("van/first", "hub", start, false, add))
	require.False(t, r.mayBeSent("van/first", "hub", start+1, true, add))
	require.False(t, r.mayBeSent("van/first", "hub", start, true, client.Add("cod", 41)))
	require.False(t, r.mayBeSent("va/first", "hub", start, true, add))
}

func TestOnlyItsRecordClearsADoubtedWriteOnceOutcomesAreGone(t *testing.T) {
	r, add, scan := newRig(t), client.Add("cod", 40), client.Append("scans", "loaded")
	r.settled(r.send(&api.WriteRequest{Client: "van/sent", Seq: start, Key: "hub", Ops: []client.Op{add, scan}}))
	r.idle(keep + window)

	require.True(t, r.mayBeSent("van/sent", "hub", start, false, add, scan))
	require.True(t, r.mayBeSent("van/sent", "hub", r.now.Cluster-1, false, add, scan), "the file has lost its time")
	require.True(t, r.mayBeSent("van/other", "hub", start, true, add, scan))
	require.False(t, r.mayBeSent("van/other", "hub", start, false, add, scan), "the history lacks its event")
	require.True(t, r.mayBeSent("van/other", "hub", start, false, add), "a total does not show who added to it")
	require.False(t, r.mayBeSent("van/other", "hub", r.now.Cluster-1, false, add), "its outcome would be kept")
	require.False(t, r.mayBeSent("van/other", "hub", start, false, add, client.Move("state", "", "out")))
	require.False(t, r.mayBeSent("van/other", "new", start, false, add, client.ExpireAfter(24*time.Hour)))
	require.True(t, r.mayBeSent("van/other", "new", start, false, add, client.ExpireAfter(time.Minute)), "its record would be gone")

	r.settled(r.send(&api.WriteRequest{Client: "depot", Seq: r.now.Cluster, Key: "hub", Ops: []client.Op{client.Trim("scans", 2)}}))
	require.True(t, r.mayBeSent("van/other", "hub", start, false, add, scan))
}
