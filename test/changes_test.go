package test

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func (c cluster) consumer() *client.Client {
	library, err := client.Dial(c.t.Context(), client.Config{Name: "consumer", Addrs: c.Addresses()})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { library.Close() })
	return library
}

// drain returns the changes up to the present, in order, and the last cursor.
func drain(t *testing.T, library *client.Client, options client.ChangeOptions) (changes []*api.Change, cursor string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for page, err := range library.Changes(ctx, options) {
		require.NoError(t, err)
		changes, cursor = append(changes, page.Changes...), page.Cursor
	}
	return byShard(changes), cursor
}

// byShard keeps each shard's order.
func byShard(changes []*api.Change) []*api.Change {
	slices.SortStableFunc(changes, func(a, b *api.Change) int { return cmp.Compare(a.Shard, b.Shard) })
	return changes
}

// printedLineage is what the verb adds to a change from its page.
var printedLineage = regexp.MustCompile(`,"lineage":"[^"]+"}\s*$`)

func parseChanges(t *testing.T, lines string) (changes []*api.Change) {
	for line := range strings.Lines(lines) {
		changes = append(changes, new(api.Change))
		require.NoError(t, protojson.Unmarshal([]byte(printedLineage.ReplaceAllString(line, "}")), changes[len(changes)-1]), line)
	}
	return byShard(changes)
}

func requireSameChanges(t *testing.T, want, got []*api.Change) {
	t.Helper()
	for i := range min(len(want), len(got)) {
		if !want[i].EqualVT(got[i]) {
			require.FailNow(t, "another change", "number %d should be\n%.1000v\nand is\n%.1000v", i, want[i].String(), got[i].String())
		}
	}
	require.Equal(t, len(want), len(got), "the number of changes")
}

// writeEveryKind returns the changes that it makes, by key, without their shards, positions and times.
func writeEveryKind(t *testing.T, library *client.Client) map[string][]*api.Change {
	const odd = "odd/\x00'\"\\u0000 é"
	made := map[string][]*api.Change{}
	write := func(key string, ops []client.Op, then client.FollowUp, thenResults ...*api.Result) {
		var followUps []client.FollowUp
		if then != nil {
			followUps = append(followUps, then)
		}
		receipt, err := library.WriteThen(t.Context(), key, ops, followUps...)
		require.NoError(t, err)
		id := receipt.ID
		made[key] = append(made[key], &api.Change{Key: key, Client: id.Client, Seq: id.Seq, Ops: ops, Results: receipt.Results})
		if then != nil {
			made[then.Key] = append(made[then.Key], &api.Change{Key: then.Key, Kind: api.Change_FOLLOW_UP, Client: id.Client, Seq: id.Seq, Ops: then.Ops, Results: thenResults})
		}
	}
	existed := func(was bool) *api.Result { return &api.Result{Result: &api.Result_Existed{Existed: was}} }
	write("brief", []client.Op{client.Set("state", "here"), client.ExpireAfter(time.Second)}, nil)
	write(parcel, []client.Op{client.Move("state", "", "delivered"), client.AddWithin("cents", -40, math.MinInt64, 0), client.Append("history", "signed")},
		client.Then("driver/17", client.Append("takings", "$40")), &api.Result{Result: &api.Result_Position{Position: 1}})
	write(parcel, []client.Op{client.Append("history", ""), client.Trim("history", 2), client.KeepForever()}, nil)
	write("emptied", []client.Op{client.Add("cents", 0)}, client.Then("never", client.Delete("cents")), existed(false))
	write("emptied", []client.Op{client.Append("history", "gone at once"), client.Delete("history"), client.Delete("cents")}, nil)
	write("cleared", []client.Op{client.Add("cents", 1)}, client.Then("cleared", client.Delete("cents")), existed(true))
	write(odd, []client.Op{client.Set(odd, odd)}, nil)
	write("large", slices.Repeat([]client.Op{client.Append("history", strings.Repeat("\x01", api.MaxEventSize))}, 4), nil)

	_, err := library.Write(t.Context(), parcel, client.Move("state", "lost", "found"))
	require.ErrorIs(t, err, client.ErrNotApplied)
	require.Eventually(t, func() bool {
		_, expired := library.Get(t.Context(), "brief")
		changes, _ := drain(t, library, client.ChangeOptions{})
		return expired == client.ErrNotFound && len(slices.DeleteFunc(changes, func(c *api.Change) bool { return c.Kind != api.Change_FOLLOW_UP })) >= 3
	}, patience, 50*time.Millisecond)
	made["brief"] = append(made["brief"], &api.Change{Key: "brief", Kind: api.Change_EXPIRY})
	return made
}

func TestEveryKindOfChangeComesOnceByEveryWay(t *testing.T) {
	c := startSecured(t)
	made := writeEveryKind(t, c.dial(client.Config{Name: "scanner", Token: c.issue("scanner", token.Write)}))
	reader := c.issue("billing", token.Read)
	library := c.dial(client.Config{Name: "billing", Token: reader})
	all, cursor := drain(t, library, client.ChangeOptions{})
	byKey := map[string][]*api.Change{}
	for i, change := range all {
		require.Equal(t, api.ShardOf(change.Key, library.Shards()), change.Shard)
		require.GreaterOrEqual(t, change.Time, change.Seq)
		require.True(t, i == 0 || all[i-1].Shard != change.Shard || all[i-1].Position < change.Position)
		bare := change.CloneVT()
		bare.Shard, bare.Position, bare.Time = 0, 0, 0
		byKey[bare.Key] = append(byKey[bare.Key], bare)
	}
	require.Len(t, byKey, len(made))
	for key, want := range made {
		requireSameChanges(t, want, byKey[key])
	}
	again, _ := drain(t, library, client.ChangeOptions{Cursor: cursor})
	require.Empty(t, again)

	// Each page is as small as it can be, and comes from the next node.
	for name, ask := range map[string]func(*devcluster.Node, *api.ChangesRequest, *api.ChangePage) error{
		"gRPC": func(node *devcluster.Node, request *api.ChangesRequest, page *api.ChangePage) error {
			rpc := c.dialRPC(node)
			defer rpc.Close()
			return rpc.read("GetChanges", request, page)
		},
		"HTTP": func(node *devcluster.Node, request *api.ChangesRequest, page *api.ChangePage) error {
			d := describedAPI{t: t, client: c.web, url: node.URL(), token: reader, description: loadOpenAPI(t, []byte(api.OpenAPI)), served: map[string]bool{}}
			return protojson.Unmarshal(d.expect(200, api.ChangesPath, protojson.Format(request)), page)
		},
	} {
		var got []*api.Change
		for turn, page := 0, (&api.ChangePage{More: true}); page.More || len(page.Stuck) > 0; turn++ {
			request := &api.ChangesRequest{Cursor: page.Cursor, MaxBytes: 1}
			page = new(api.ChangePage)
			require.NoError(t, ask(c.Nodes()[turn%3], request, page), name)
			got = append(got, page.Changes...)
		}
		requireSameChanges(t, all, byShard(got))
	}

	var parts []*api.Change
	for part := range uint32(3) {
		changes, _ := drain(t, library, client.ChangeOptions{Part: part + 1, Parts: 3})
		parts = append(parts, changes...)
	}
	requireSameChanges(t, all, byShard(parts))
	ofParcels, _ := drain(t, library, client.ChangeOptions{Prefix: "parcel/"})
	requireSameChanges(t, slices.DeleteFunc(slices.Clone(all), func(c *api.Change) bool { return c.Key != parcel }), ofParcels)

	fresh, _ := drain(t, library, client.ChangeOptions{From: client.FromNow})
	require.Empty(t, fresh)
	records, _ := drain(t, library, client.ChangeOptions{From: client.FromRecords})
	require.Len(t, records, 4)
	for _, change := range records {
		record, err := library.Get(t.Context(), change.Key)
		require.NoError(t, err)
		require.True(t, change.Kind == api.Change_RECORD && record.EqualVT(change.Record), change)
	}

	for reason, request := range map[string]map[string]any{
		"another prefix":  {"cursor": cursor, "prefix": "parcel/"},
		"as a page gave":  {"cursor": cursor[:len(cursor)-2]},
		"no part 3 of 2":  {"part": 3, "parts": 2},
		"can't make 9 pa": {"part": 1, "parts": 9},
	} {
		c.requireRefused(http.StatusBadRequest, reason, c.ask(c.Node("n1"), reader, api.ChangesPath, request))
	}
	c.requireRefused(http.StatusBadRequest, "prefix belongs in the body", c.ask(c.Node("n1"), reader, api.ChangesPath+"?prefix=a", struct{}{}))
	c.requireRefused(http.StatusBadRequest, "last belongs in the body", c.ask(c.Node("n1"), reader, api.RecordsPath+"?last=1", map[string]any{"keys": []string{parcel}}))
	require.Equal(t, http.StatusUnauthorized, c.ask(c.Node("n1"), "", api.ChangesPath, struct{}{}).Status)
}

func TestTheVerbGoesOnFromItsFileUntilARecovery(t *testing.T) {
	c := start(t, devcluster.Config{Shards: 2, Window: shortWindow})
	n1, file := c.Node("n1"), filepath.Join(t.TempDir(), "cursor")
	changes := func(flags ...string) *verb {
		return begin(t, nil, append([]string{"changes", "--cursor-file", file, c.addr()}, flags...)...)
	}
	for _, away := range c.Nodes()[1:] {
		away.Kill()
		w, _ := c.collect(n1, parcel)
		printed := parseChanges(t, onlyJSON(changes("--timeout", patience.String()).succeeds()))
		require.Len(t, printed, 1)
		require.Equal(t, w.Seq, printed[0].Seq)
		c.restart(away)
	}
	follower := changes("--follow", "--consumer", "billing")
	w, _ := c.collect(n1, parcel)
	follower.says(fmt.Sprint(w.Seq))
	changes().fails("another process is using")
	require.NoError(t, follower.cmd.Process.Signal(os.Interrupt))
	follower.succeeds()
	require.Empty(t, onlyJSON(changes().succeeds()))
	require.Eventually(t, func() bool {
		least := math.Inf(1)
		for _, node := range c.Nodes() {
			_, values := scrape(t, http.DefaultClient, node, "")
			if lag, shown := values[`waybill_changes_lag_seconds{consumer="billing"}`]; shown {
				least = min(least, lag)
			}
		}
		return least > 1 && least < 3*patience.Seconds()
	}, patience, 100*time.Millisecond, "the lag of a consumer that has stopped should grow")
	if !effort.Thorough {
		return
	}

	recoverFromN1(c)
	changes().fails("REWOUND")
	changes("--accept-loss", "--from", time.Now().UTC().Format(time.RFC3339)).fails("A time can start only a consumer without a cursor")
	c.collect(n1, parcel)
	output := changes("--accept-loss", "--from", "records").succeeds()
	require.Contains(t, output, "accepted a loss in these shards: [0 1]")
	printed := parseChanges(t, onlyJSON(output))
	require.Len(t, printed, 1)
	require.Equal(t, c.record(n1, parcel).Counters["cod_cents"], fmt.Sprint(printed[0].Record.Counters["cod_cents"]))
	require.Empty(t, onlyJSON(changes().succeeds()))
}

// onlyJSON drops the verb's remarks from its output.
func onlyJSON(output string) string {
	return strings.Join(slices.DeleteFunc(slices.Collect(strings.Lines(output)), func(line string) bool { return line[0] != '{' }), "")
}

func TestConsumersThatNeverReadKeepNoWriteOut(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1, Shards: 1, Flags: []string{"--memory", "256MiB"}})
	node, library := c.Node("n1"), c.consumer()
	for range 30 {
		_, err := library.Write(t.Context(), parcel, client.Append("history", strings.Repeat("\x01", api.MaxEventSize)))
		require.NoError(t, err)
	}
	_, cursor := drain(t, library, client.ChangeOptions{})
	var conns []net.Conn
	var refused atomic.Int64 // A full node also turns away consumers that wait, which makes room again.
	for try(node, api.ChangesPath, map[string]string{"cursor": cursor}).Cause != "OVERLOADED" {
		require.Less(t, len(conns)-int(refused.Load()), 2000, "the node takes any number of consumers")
		for _, body := range append(slices.Repeat([]string{`{"waitMillis":30000,"cursor":"` + cursor + `"}`}, 100), `{"maxBytes":3000000}`) {
			conn, err := net.Dial("tcp", node.Address())
			require.NoError(t, err)
			defer conn.Close()
			fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", api.ChangesPath, len(body), body)
			conns = append(conns, conn)
			go func() {
				const refusal = "HTTP/1.1 503"
				if status, _ := io.ReadAll(io.LimitReader(conn, int64(len(refusal)))); string(status) == refusal {
					refused.Add(1)
				}
			}()
		}
	}
	large := write{Client: "hub", Seq: c.now(node), Key: parcel, Ops: []op{event(strings.Repeat("x", api.MaxEventSize))}}
	require.Equal(t, "APPLIED", try(node, "/v1/write", large).Outcome)
	for _, conn := range conns {
		conn.Close()
	}
	later, _ := drain(t, library, client.ChangeOptions{Cursor: cursor})
	require.Len(t, later, 1)

	var last error
	for _, last = range library.Changes(t.Context(), client.ChangeOptions{Cursor: cursor, Follow: true}) {
		library.Close()
	}
	require.ErrorIs(t, last, client.ErrClosed)
}
