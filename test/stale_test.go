package test

import (
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

func TestFollowerAnswersStaleReadsByEveryWayIn(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 3})
	owner, others := c.roles(parcel)
	follower, key := others[0], "?key="+url.QueryEscape(parcel)
	rpc := c.dialRPC(follower)
	c.collect(owner, parcel)
	time.Sleep(2 * time.Second)
	served := func() float64 {
		_, values := scrape(t, http.DefaultClient, follower, "")
		return values["waybill_stale_reads_total"]
	}
	records := func(query string, body map[string]any) func() {
		body["keys"] = []string{parcel}
		return func() {
			require.Equal(t, "4000", c.settle(follower, "/v1/records"+query, body).Records[0].Counters["cod_cents"])
		}
	}
	verb := func(shows string, args ...string) func() {
		return func() {
			require.Contains(t, begin(t, nil, append(args, "--max-stale", "2s", "--addr", follower.URL())...).succeeds(), shows)
		}
	}
	for way, read := range map[string]func(){
		"record": func() {
			require.Equal(t, "4000", c.settle(follower, "/v1/record"+key+"&max_stale=2s", nil).Counters["cod_cents"])
		},
		"history": func() {
			require.Len(t, c.settle(follower, "/v1/history"+key+"&field=history&max_stale=2s", nil).Events, 1)
		},
		"records, query": records("?max_stale=2s", map[string]any{}),
		"records, body":  records("", map[string]any{"max_stale": "2s"}),
		"get":            verb("4000", "get", parcel),
		"history verb":   verb("collected $40", "history", parcel, "history"),
		"gRPC": func() {
			var batch api.RecordBatch
			require.NoError(t, rpc.read("GetRecords", &api.RecordsRequest{Keys: []string{parcel}, Last: 5, MaxStaleMillis: 2000}, &batch))
			require.Len(t, batch.Records[0].Events["history"].Events, 1)
		},
	} {
		for before, began := served(), time.Now(); served() == before; read() {
			require.Less(t, time.Since(began), patience, way)
		}
	}

	before := served()
	c.record(follower, parcel)
	require.NotEmpty(t, c.settle(follower, "/v1/history"+key+"&field=history&cursor=new&max_stale=1h", nil).Cursor)
	c.settle(follower, "/v1/record?max_stale=1h&key="+url.QueryEscape("\ufdd0outbox/scanner-17/1"), nil)
	require.Equal(t, before, served(), "reads are strong by default, and so are cursors and claims")
	for _, bad := range []string{"10", "-1s", "soon"} {
		require.Equal(t, "INVALID", c.settle(follower, "/v1/record"+key+"&max_stale="+bad, nil).Outcome)
		require.Equal(t, "INVALID", c.settle(follower, "/v1/records?max_stale="+bad, map[string]any{"keys": []string{parcel}}).Outcome)
	}
}
