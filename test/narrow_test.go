package test

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/auth/token"
)

// narrowed is a scanner with a narrow token, and each of its ways in.
type narrowed struct {
	secured
	token  string
	stream *client.Client
	rpc    rpcClient
}

const cash = "depot/9"

func TestNarrowToken(t *testing.T) {
	c := startSecured(t)
	wide := c.dial(client.Config{Name: "scanner", Token: c.issue("scanner", token.Write)})
	old, err := wide.WriteThen(t.Context(), cash, []client.Op{client.Add("cents", 4000)}, client.Then("van/7/cash", client.Add("cents", 1)))
	require.NoError(t, err)
	for i := range 40 {
		_, err = wide.WriteThen(t.Context(), fmt.Sprint("parcel/", i), []client.Op{client.Append("history", "scanned")},
			client.Then(fmt.Sprint("depot/secret", i), client.Add("secret", 1)), client.Then(fmt.Sprint("zone/secret", i), client.Add("secret", 1)))
		require.NoError(t, err)
	}

	claims := issued("scanner", token.Write, 0)
	claims.Prefixes = []string{"parcel/", "van/7/"}
	claims.Ops, err = token.ParseOps([]string{"add", "append"})
	require.NoError(t, err)
	n := narrowed{secured: c, token: c.sign(c.KeysDir(), claims), rpc: c.dialRPC(c.Node("n2"))}
	n.stream = c.dial(client.Config{Name: "scanner", Token: n.token})
	n.rpc.ctx = metadata.NewOutgoingContext(t.Context(), metadata.Pairs("authorization", "Bearer "+n.token))

	// The wide token comes first on the same HTTP/2 connection.
	beside := n.rpc
	beside.ctx = metadata.NewOutgoingContext(t.Context(), metadata.Pairs("authorization", "Bearer "+c.issue("scanner", token.Write)))
	require.NoError(t, beside.read("GetRecord", &api.KeyRequest{Key: cash}, &api.Record{}))

	n.triesWrites()
	n.triesReads()
	n.triesIDs(&api.WriteID{Client: old.ID.Client, Seq: old.ID.Seq, Key: cash, Lineage: old.ID.Lineage})
	n.triesChanges()
	n.triesLists()
	for _, path := range []string{"/metrics", "/debug/pprof/", "/v1/admin/status", "/v1/admin/revocations"} {
		require.Equal(t, 403, c.ask(c.Node("n1"), n.token, path, nil).Status, path)
	}

	record, err := wide.Get(t.Context(), cash)
	require.NoError(t, err)
	require.Equal(t, map[string]int64{"cents": 4000}, record.Counters)
	_, err = wide.Get(t.Context(), "parcel/refused")
	require.ErrorIs(t, err, client.ErrNotFound)
}

// attempt uses the stream, until the answer is not UNKNOWN.
func (n narrowed) attempt(request *api.Request) *api.Answer {
	for responses := make(chan *api.Response, 1); ; {
		require.NoError(n.t, n.stream.Attempt(n.t.Context(), request, func(r *api.Response, _ error) { responses <- r }))
		if r := <-responses; r != nil && r.GetAnswer().GetOutcome() != api.Outcome_UNKNOWN {
			return r.GetAnswer()
		}
	}
}

// post uses HTTP, until no part of the answer is UNKNOWN.
func (n narrowed) post(path string, message proto.Message) string {
	for {
		request, err := http.NewRequestWithContext(n.t.Context(), "POST", n.Node("n1").URL()+path, strings.NewReader(protojson.Format(message)))
		require.NoError(n.t, err)
		request.Header.Set("Authorization", "Bearer "+n.token)
		response, err := n.web.Do(request)
		require.NoError(n.t, err)
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if require.True(n.t, json.Valid(body)); !strings.Contains(string(body), "UNKNOWN") {
			return string(body)
		}
	}
}

func (n narrowed) batch(method string, in proto.Message) *api.Answer {
	for {
		var out api.AnswerBatch
		if require.NoError(n.t, n.rpc.read(method, in, &out)); out.Answers[0].Outcome != api.Outcome_UNKNOWN {
			return out.Answers[0]
		}
	}
}

func (n narrowed) triesWrites() {
	add, of := client.Add("cents", -4000), func(ops ...client.Op) []client.Op { return ops }
	then := func(key string, op client.Op) []client.FollowUp {
		return []client.FollowUp{client.Then("van/7/cash", add), client.Then(key, add, op)}
	}
	for _, w := range []*api.WriteRequest{
		{Key: "parcel/allowed", Ops: of(add, client.Append("history", "scanned")), Then: then("parcel/other", add)},
		{Key: cash, Ops: of(add)},
		{Key: "van/70/cash", Ops: of(add)},
		{Key: "parcel/refused", Ops: of(add, client.Move("state", "", "lost"))},
		{Key: "parcel/refused", Ops: of(add, client.Delete("other"))},
		{Key: "parcel/refused", Ops: of(add, client.ExpireAfter(time.Hour))},
		{Key: "parcel/refused", Ops: of(add, client.Set("state", "lost"))},
		{Key: "parcel/refused", Ops: of(add), Then: then(cash, add)},
		{Key: "parcel/refused", Ops: of(add), Then: then("parcel/1", client.Trim("history", 9))},
	} {
		w.Client, w.Seq = "scanner", uint64(time.Now().UnixMicro())
		batch := &api.WriteBatch{Writes: []*api.WriteRequest{w}}
		for way, answer := range []any{
			n.attempt(&api.Request{Request: &api.Request_Write{Write: w}}), n.attempt(&api.Request{Request: &api.Request_Write{Write: w}}),
			n.post("/v1/write", w), n.post("/v1/writes", batch), n.rpc.settle("Write", w), n.batch("Writes", batch),
		} {
			require.Contains(n.t, fmt.Sprint(answer), map[bool]string{true: "APPLIED", false: "FORBIDDEN"}[w.Key == "parcel/allowed"], "%v by way %d", w, way)
		}
	}
}

func (n narrowed) triesReads() {
	for key, refused := range map[string]bool{"parcel/1": false, api.ClaimKey("scanner/a"): false, cash: true, "parcel": true, api.ClaimKey("scanner-2/a"): true} {
		for _, stale := range []uint32{0, 10_000} {
			record, history := &api.KeyRequest{Key: key, MaxStaleMillis: stale}, &api.HistoryRequest{Key: key, Field: "history", MaxStaleMillis: stale}
			for _, request := range []*api.Request{
				{Request: &api.Request_Record{Record: record}},
				{Request: &api.Request_Route{Route: &api.KeyRequest{Key: key}}},
				{Request: &api.Request_History{History: history}},
				{Request: &api.Request_History{History: &api.HistoryRequest{Key: key, Last: 5}}},
				{Request: &api.Request_History{History: &api.HistoryRequest{Key: key, Field: "history", Cursor: "new", WaitMillis: 1}}},
			} {
				require.Equal(n.t, refused, n.attempt(request).GetCause() == api.Cause_FORBIDDEN, "%v", request)
			}
			many := &api.RecordsRequest{Keys: []string{"parcel/2", key}, Last: 1, MaxStaleMillis: stale}
			for method, in := range map[string]proto.Message{"GetRecord": record, "GetRoute": &api.KeyRequest{Key: key}, "GetHistory": history, "GetRecords": many} {
				require.Equal(n.t, refused, status.Code(n.rpc.read(method, in, &api.Empty{})) == codes.PermissionDenied, "%s %s", method, key)
			}
			for _, many.Partial = range []bool{false, true} {
				body := n.post("/v1/records", many)
				require.Equal(n.t, refused, strings.Contains(body, "FORBIDDEN"), body)
				require.Equal(n.t, !refused || many.Partial, strings.Contains(body, "scanned"), body)
				require.NotContains(n.t, body, "cents")
			}
		}
		for _, path := range []string{"record?", "record?max_stale=10s&", "route?", "history?field=history&", "history?field=history&wait=1ms&cursor=new&"} {
			require.Equal(n.t, refused, n.ask(n.Node("n3"), n.token, "/v1/"+path+"key="+key, nil).Status == 403, "%s %s", path, key)
		}
	}
}

// triesIDs has one that the same name has applied under a wide token.
func (n narrowed) triesIDs(id *api.WriteID) {
	for _, id.FateSuffices = range []bool{false, true} {
		traced := id.CloneVT()
		traced.Trace = true
		batch := &api.IDBatch{Ids: []*api.WriteID{traced}}
		for way, answer := range []any{
			n.attempt(&api.Request{Request: &api.Request_Cancel{Cancel: id}}), n.attempt(&api.Request{Request: &api.Request_Outcome{Outcome: traced}}),
			n.post("/v1/cancel", id), n.post("/v1/outcomes", batch), n.rpc.settle("Cancel", id), n.rpc.settle("GetOutcome", id), n.batch("GetOutcomes", batch),
		} {
			require.Regexp(n.t, map[bool]string{true: `\bAPPLIED`, false: "FORBIDDEN"}[id.FateSuffices], fmt.Sprint(answer), "way %d", way)
			require.NotContains(n.t, fmt.Sprint(answer), "total", "way %d", way)
		}
	}
	n.requireRefused(403, "begin with", n.ask(n.Node("n1"), n.token, outcomePath(write{Client: id.Client, Seq: id.Seq, Key: id.Key}), nil))
}

func (n narrowed) triesChanges() {
	for _, request := range []*api.ChangesRequest{{}, {Prefix: "van/7"}, {Prefix: cash}, {Prefix: "parcel/", Name: "warehouse"}} {
		require.Contains(n.t, n.post(api.ChangesPath, request), "FORBIDDEN")
		require.Equal(n.t, codes.PermissionDenied, status.Code(n.rpc.read("GetChanges", request, &api.ChangePage{})))
	}
	for _, from := range []api.ChangesRequest_From{api.ChangesRequest_OLDEST, api.ChangesRequest_RECORDS} {
		// The smallest pages end in the middle of a shard, and their cursors then hold a key.
		request, seen := &api.ChangesRequest{Prefix: "parcel/", From: from, MaxBytes: 1, Name: "scanner"}, 0
		for end := time.Now().Add(patience); seen < 40; {
			var page api.ChangePage
			require.NoError(n.t, n.rpc.read("GetChanges", request, &page))
			cursor, err := base64.RawURLEncoding.DecodeString(page.Cursor)
			require.NoError(n.t, err)
			require.NotContains(n.t, fmt.Sprint(page.Changes)+string(cursor), "secret")
			require.True(n.t, time.Now().Before(end))
			request.Cursor, seen = page.Cursor, seen+len(page.Changes)
		}
	}
}
