package test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// loadBag returns a write that puts a bag on a truck for ten, unless the bag is on one already.
func loadBag(truck, bag string) *api.WriteRequest {
	return &api.WriteRequest{
		Key: truck, Ops: []client.Op{client.AddWithin("bags", 1, 0, 10)},
		With: []client.Part{client.With(bag, client.Add("trips", 1), client.Move("state", "", "loaded"))},
	}
}

// postMessage sends a message as JSON until no answer in the reply is UNKNOWN.
func (c cluster) postMessage(node *devcluster.Node, path string, message, reply proto.Message) {
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		response, err := http.Post(node.URL()+path, "application/json", strings.NewReader(protojson.Format(message)))
		require.NoError(t, err)
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NotContains(t, string(text), "UNKNOWN")
		require.NoError(t, protojson.Unmarshal(text, reply))
	}, patience, 20*time.Millisecond)
}

func (c cluster) library(name string) *client.Client {
	library, err := client.Dial(c.t.Context(), client.Config{Name: name, Addrs: c.Addresses()})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, library.Close()) })
	return library
}

func TestABagIsLoadedOnceByEveryWayIn(t *testing.T) {
	c := start(t, devcluster.Config{})
	node, library := c.Node("n1"), c.library("hub")
	rpc := c.dialRPC(node)
	ways := map[string]func(*api.WriteRequest) *api.Answer{
		"HTTP": func(w *api.WriteRequest) *api.Answer {
			answer := new(api.Answer)
			c.postMessage(node, "/v1/write", w, answer)
			return answer
		},
		"batch": func(w *api.WriteRequest) *api.Answer {
			answers := new(api.AnswerBatch)
			c.postMessage(node, "/v1/writes", &api.WriteBatch{Writes: []*api.WriteRequest{w}}, answers)
			return answers.Answers[0]
		},
		"gRPC": func(w *api.WriteRequest) *api.Answer { return rpc.settle("Write", w) },
	}
	for name, send := range ways {
		first, second := loadBag("truck/"+name, "bag/"+name), loadBag("truck/"+name, "bag/"+name)
		first.Client, first.Seq = name, c.now(node)
		second.Client, second.Seq = name, first.Seq+1
		for range 2 {
			loaded, again := send(first), send(second)
			require.Equal(t, api.Outcome_APPLIED, loaded.Outcome, name)
			require.EqualValues(t, 1, loaded.Results[0].GetTotal(), name)
			require.EqualValues(t, 1, loaded.With[0].Results[0].GetTotal(), name)
			require.Equal(t, "loaded", loaded.With[0].Results[1].GetState(), name)
			require.Equal(t, api.Cause_CONDITION_FAILED, again.Cause, name)
			require.Equal(t, "bag/"+name, again.FailedKey, name)
			require.Equal(t, "with[0].ops[1] failed its condition", again.Reason, name)
			require.EqualValues(t, 1, again.GetFailedOp(), name)
			require.Equal(t, "loaded", again.Current.GetState(), name)
		}
		first.With[0].Key = "bag/other"
		require.Equal(t, api.Cause_ID_REUSED, send(first).Cause, name)
	}

	w := loadBag("truck/stream", "bag/stream")
	receipt, err := library.WriteWith(t.Context(), w.Key, w.Ops, w.With, client.Then("depot", client.Add("loaded", 1)))
	require.NoError(t, err)
	require.Equal(t, "loaded", receipt.With[0].Results[1].GetState())
	_, err = library.WriteWith(t.Context(), w.Key, w.Ops, w.With, client.Then("depot", client.Add("loaded", 1)))
	var refused *client.RefusedError
	require.ErrorAs(t, err, &refused)
	require.Equal(t, "bag/stream", refused.FailedKey)
	require.Equal(t, "loaded", refused.Current.GetState())
	lookedUp, err := library.Outcome(t.Context(), receipt.ID)
	require.NoError(t, err)
	require.EqualValues(t, 1, lookedUp.With[0].Results[0].GetTotal())
	require.Nil(t, lookedUp.With[0].Results[1].Result, "the home has kept the text of another shard's record")

	command := []string{"add", "truck/command", "bags", "1", "--with", "add bag/command trips 1 max 5", "--with", `move bag/command state "" loaded`, c.addr()}
	require.Contains(t, begin(t, nil, command...).succeeds(), `total 1; with total 1, state "loaded"`)
	begin(t, nil, command...).fails(`The condition was on "bag/command". The field had the state "loaded".`)

	for _, name := range []string{"HTTP", "batch", "gRPC", "stream", "command"} {
		require.Equal(t, "1", c.record(node, "truck/"+name).Counters["bags"], name)
		require.Equal(t, "1", c.record(node, "bag/"+name).Counters["trips"], name)
	}
	changes := begin(t, nil, "changes", "--prefix=bag/stream", "--cursor-file", t.TempDir()+"/cursor", c.addr()).succeeds()
	require.Equal(t, 1, strings.Count(changes, fmt.Sprintf(`"seq":"%d"`, receipt.ID.Seq)), changes)
	require.Contains(t, changes, `{"state":"loaded"}`)
}

func TestPartsAreRefusedUntilTheirFormatIsFinalized(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1, Unfinalized: true})
	w := loadBag("truck", "bag")
	_, err := c.library("hub").WriteWith(t.Context(), w.Key, w.Ops, w.With)
	require.ErrorIs(t, err, client.ErrInvalid)
	require.ErrorContains(t, err, "waybill upgrade finalize")
	require.Empty(t, c.export())
}

func TestANarrowTokenMustCoverEveryPart(t *testing.T) {
	const shards = 4
	c := startSecuredWith(t, devcluster.Config{Nodes: 1, Shards: shards})
	claims := issued("scanner", token.Write, 0)
	claims.Prefixes = []string{"truck/", "bag/"}
	var err error
	claims.Ops, err = token.ParseOps([]string{"add", "move"})
	require.NoError(t, err)
	narrow := c.dial(client.Config{Name: "scanner", Token: c.sign(c.KeysDir(), claims)})
	wide := c.dial(client.Config{Name: "scanner", Token: c.issue("scanner", token.Write)})

	w := loadBag("truck/7", "bag/31")
	_, err = narrow.WriteWith(t.Context(), w.Key, w.Ops, w.With)
	require.NoError(t, err)
	safe := client.With("safe", client.Add("cents", 4000))
	for _, part := range []client.Part{safe, client.With("bag/32", client.Set("state", "loaded"))} {
		_, err = narrow.WriteWith(t.Context(), w.Key, w.Ops, []client.Part{part})
		var refused *client.RefusedError
		require.ErrorAs(t, err, &refused)
		require.Equal(t, api.Cause_FORBIDDEN, refused.Cause)
	}

	// The same name may have written under a wider token, and the narrow one must not learn of those parts.
	receipt, err := wide.WriteWith(t.Context(), w.Key, w.Ops, []client.Part{safe})
	require.NoError(t, err)
	lookedUp, err := narrow.Outcome(t.Context(), receipt.ID)
	require.NoError(t, err)
	require.EqualValues(t, 2, lookedUp.Results[0].GetTotal())
	require.Empty(t, lookedUp.With)
	cancelled, err := narrow.Cancel(t.Context(), receipt.ID)
	require.NoError(t, err)
	require.Empty(t, cancelled.With)
	lookedUp, err = wide.Outcome(t.Context(), receipt.ID)
	require.NoError(t, err)
	require.EqualValues(t, 4000, lookedUp.With[0].Results[0].GetTotal())

	// Nor may it learn the value that failed a part's condition, or that of a record whose key it has not named.
	toldBy := func(library *client.Client, id client.ID) *api.Result {
		_, err := library.Outcome(t.Context(), id)
		var refused *client.RefusedError
		require.ErrorAs(t, err, &refused)
		require.Equal(t, api.Cause_CONDITION_FAILED, refused.Cause)
		return refused.Current
	}
	overdraw := client.AddWithin("cents", -5000, 0, 9000)
	receipt, _ = wide.WriteWith(t.Context(), w.Key, w.Ops, []client.Part{client.With("safe", overdraw)})
	require.EqualValues(t, 4000, toldBy(wide, receipt.ID).GetTotal())
	require.Nil(t, toldBy(narrow, receipt.ID))
	receipt, _ = wide.Write(t.Context(), w.Key, client.AddWithin("bags", 9, 0, 10))
	require.EqualValues(t, 2, toldBy(narrow, receipt.ID).GetTotal())
	receipt, _ = wide.Write(t.Context(), "safe", overdraw)
	require.EqualValues(t, 4000, toldBy(wide, receipt.ID).GetTotal())
	for n := 0; receipt.ID.Key == "safe"; n++ {
		if key := fmt.Sprint("bag/", n); api.ShardOf(key, shards) == api.ShardOf("safe", shards) {
			receipt.ID = client.ID{Client: receipt.ID.Client, Seq: receipt.ID.Seq, Key: key}
		}
	}
	require.Nil(t, toldBy(narrow, receipt.ID))
}

func TestTheLargestWriteWithPartsApplies(t *testing.T) {
	library := start(t, devcluster.Config{}).library("hub")
	state, event := strings.Repeat("s", api.MaxStateSize), strings.Repeat("e", api.MaxWriteSize/api.MaxWith)
	var with []client.Part
	for i := range api.MaxWith {
		key := fmt.Sprintf("%0*d", api.MaxKeySize, i)
		with = append(with, client.With(key, client.Append("notes", event), client.Set("a", state), client.Move("b", "", state)))
	}
	ops := slices.Repeat([]client.Op{client.Add("bags", 1)}, api.MaxOps-3*api.MaxWith)
	receipt, err := library.WriteWith(t.Context(), "truck", ops, with)
	require.NoError(t, err)
	again, err := library.Retry(t.Context(), client.SavedWrite{ID: receipt.ID, Ops: ops, With: with})
	require.NoError(t, err)
	for i, part := range with {
		require.Equal(t, state, receipt.With[i].Results[2].GetState())
		require.True(t, receipt.With[i].EqualVT(again.With[i]))
		page, err := library.History(t.Context(), part.Key, "notes", 0, 0)
		require.NoError(t, err)
		require.Len(t, page.Events, 1)
		require.Equal(t, event, page.Events[0].Event)
		require.Equal(t, receipt.ID.Seq, page.Events[0].Seq)
	}
}
