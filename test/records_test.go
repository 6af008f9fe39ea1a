package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

func TestARecordComesWithItsOwnEventsWhileItsHistoryIsReplaced(t *testing.T) {
	c := start(t, devcluster.Config{Shards: 1})
	owner, others := c.roles(parcel)
	seq, rpc := c.now(owner), c.dialRPC(others[0])
	replacement := func(n uint64) write {
		text := fmt.Sprint(n)
		return write{Client: "c", Seq: seq + n, Key: parcel, Ops: []op{{"delete": {"field": "history"}}, {"set": {"field": "state", "to": text}}, event(text)}}
	}
	c.write(owner, write{Client: "c", Seq: seq, Key: parcel, Ops: replacement(0).Ops[1:]})
	done := make(chan struct{})
	go func() {
		defer close(done)
		for n := range uint64(100) {
			try(owner, "/v1/write", replacement(n+1))
		}
	}()
	seen := map[string]bool{}
	for reading := true; reading; {
		select {
		case <-done:
			reading = len(seen) < 2
		default:
		}
		all := new(api.RecordBatch)
		require.NoError(t, rpc.read("GetRecords", &api.RecordsRequest{Keys: slices.Repeat([]string{parcel}, 20), Last: 1, Partial: true}, all))
		for _, r := range all.Records {
			if r.Refusal == nil {
				require.Len(t, r.Events["history"].GetEvents(), 1)
				require.Equal(t, r.States["state"], r.Events["history"].Events[0].Event)
				seen[r.States["state"]] = true
			}
			reading = reading || r.Refusal != nil
		}
	}
}

func TestARecordsPagesShareTheirRoomAndLeaveOutWhatIsTrimmed(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1})
	node := c.Nodes()[0]
	seq := c.now(node)
	for n := range uint64(12) {
		large := op{"append": {"field": "large", "event": strings.Repeat("x", 60_000)}}
		ops := []op{event("scan"), large, {"append": {"field": "later", "event": "note"}}, {"trim": {"field": "history", "before": 4}}}
		require.Equal(t, "APPLIED", c.write(node, write{Client: "c", Seq: seq + n, Key: parcel, Ops: ops}).Outcome)
	}
	all := new(api.RecordBatch)
	require.NoError(t, c.dialRPC(node).read("GetRecords", &api.RecordsRequest{Keys: []string{parcel, "none"}, Last: 11}, all))
	got := map[string][3]uint64{}
	for field, page := range all.Records[0].Events {
		first := uint64(0)
		if len(page.Events) > 0 {
			first = page.Events[0].Position
		}
		got[field] = [3]uint64{first, uint64(len(page.Events)), page.Next}
	}
	require.Equal(t, map[string][3]uint64{"history": {4, 9, 0}, "large": {2, 9, 11}, "later": {0, 0, 2}}, got, "the first position, the count and next")
	require.False(t, all.Records[1].Found)
}
