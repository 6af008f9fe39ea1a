package test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

const feedPath = "/v1/history?key=feed&field=history"

func (c cluster) publish(ops ...op) reply {
	c.t.Helper()
	var node *devcluster.Node
	for _, n := range c.Nodes() {
		if n.Running() {
			node = n
		}
	}
	*c.lastSeq = max(*c.lastSeq+1, c.now(node))
	answer := c.write(node, write{Client: "scanner-17", Seq: *c.lastSeq, Key: "feed", Ops: ops})
	require.Equal(c.t, "APPLIED", answer.Outcome, answer.Reason)
	return answer
}

func (c cluster) awaitWaitingReads(node *devcluster.Node, count int) {
	c.t.Helper()
	want := fmt.Sprintf("\nwaybill_waiting_reads %d\n", count)
	require.Eventually(c.t, func() bool {
		response, err := http.Get(node.URL() + "/metrics")
		require.NoError(c.t, err)
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body) // What is cut short does not match.
		return strings.Contains(string(text), want)
	}, patience, 10*time.Millisecond)
}

func TestWaitingReadsOutlastAFailover(t *testing.T) {
	c := start(t, devcluster.Config{})
	owner, others := c.roles("feed")
	node := others[0]
	began := time.Now()
	none := c.settle(node, feedPath+"&wait=2500ms", nil)
	require.Equal(t, reply{Status: http.StatusOK}, none)
	require.GreaterOrEqual(t, time.Since(began), 2500*time.Millisecond)

	overHTTP, overRPC := make(chan reply, 1), make(chan error, 1)
	go func() { overHTTP <- c.settle(node, feedPath+"&from=1&wait=1m", nil) }()
	var page api.HistoryPage
	rpc := c.dialRPC(node)
	go func() {
		overRPC <- rpc.read("GetHistory", &api.HistoryRequest{Key: "feed", Field: "history", WaitMillis: 60_000}, &page)
	}()
	c.awaitWaitingReads(node, 2)
	owner.Kill()
	c.publish(event("delivered"))
	require.Equal(t, "delivered", (<-overHTTP).Events[0].Event)
	require.NoError(t, <-overRPC)
	require.Equal(t, "delivered", page.Events[0].Event)
	c.awaitWaitingReads(node, 0)
}

func TestWaitingReadsKeepNoWriteOut(t *testing.T) {
	const readers = 2000
	c := start(t, devcluster.Config{Nodes: 1, Shards: 1})
	library, err := client.Dial(t.Context(), client.Config{Name: "billing", Addrs: c.Addresses(), MaxInFlight: 4})
	require.NoError(t, err)
	defer library.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	var group errgroup.Group
	for range readers {
		group.Go(func() error {
			_, err := library.Consume("feed", "history", "").Next(ctx)
			return err
		})
	}
	c.awaitWaitingReads(c.Node("n1"), readers)
	_, err = library.Write(ctx, "feed", client.Append("history", "delivered"))
	require.NoError(t, err)
	require.NoError(t, group.Wait())
}

func TestAReaderIsNeverSilentlyMoved(t *testing.T) {
	config := devcluster.Config{Nodes: 1, Shards: 2, Window: shortWindow}
	c := start(t, config)
	read := func(c cluster, query string) reply { return c.settle(c.Node("n1"), feedPath+query, nil) }
	refused := func(answer reply, cause, position string) {
		t.Helper()
		require.Equal(t, []any{http.StatusBadRequest, cause, position}, []any{answer.Status, answer.Cause, answer.Position})
	}
	before := read(c, "&cursor=new")
	c.publish(event("1"), event("2"), event("3"))
	one := read(c, "&limit=1&cursor="+before.Cursor)
	require.Equal(t, "2", read(c, "&cursor="+one.Cursor).Events[0].Event)
	require.Equal(t, "3", read(c, "&last=1").Events[0].Event)

	require.Equal(t, "3", c.publish(op{"trim": {"field": "history", "before": 3}}).Results[0]["first"])
	refused(read(c, "&from=2"), "TRIMMED", "3")
	refused(read(c, "&cursor="+one.Cursor), "TRIMMED", "3")
	require.Len(t, read(c, "&last=20").Events, 1)
	refused(read(c, "&cursor=7"), "MALFORMED", "")

	archive := t.TempDir()
	begin(t, nil, "backup", "--to", archive, c.addr()).succeeds()
	c.publish(event("lost"))
	end := read(c, "&last=1&cursor=new")
	fresh := c.another(config)
	begin(t, nil, "restore", "--from", archive, fresh.addr()).succeeds()
	refused(read(fresh, "&cursor="+end.Cursor), "REWOUND", "3")
	fresh.publish(event("4"), event("5"))
	refused(read(fresh, "&cursor="+end.Cursor), "REWOUND", "3")
	resumed := read(fresh, "&from=4&limit=1&cursor=new")
	require.Equal(t, "5", read(fresh, "&cursor="+resumed.Cursor).Events[0].Event)

	library, err := client.Dial(t.Context(), client.Config{Name: "billing", Addrs: c.Addresses()})
	require.NoError(t, err)
	defer library.Close()
	again := slices.Repeat([]client.Op{client.Append("history", "new")}, 5)
	_, err = library.Write(t.Context(), "feed", append([]client.Op{client.Delete("history")}, again...)...)
	require.NoError(t, err)
	_, err = library.Consume("feed", "history", end.Cursor).Next(t.Context())
	require.ErrorIs(t, err, client.ErrLostPlace)
	refused(read(c, "&cursor="+end.Cursor), "REPLACED", "4")
}

func TestACursorKeepsItsPositionInASecondRestore(t *testing.T) {
	effort.SkipUnlessThorough(t)
	restored := func(c cluster) cluster {
		archive, fresh := t.TempDir(), c.another(devcluster.Config{Nodes: 1, Shards: 1, Window: shortWindow})
		begin(t, nil, "backup", "--to", archive, c.addr()).succeeds()
		begin(t, nil, "restore", "--from", archive, fresh.addr()).succeeds()
		return fresh
	}
	read := func(c cluster, cursor string) reply {
		return c.settle(c.Node("n1"), "/v1/history?key=feed&field=history&cursor="+cursor, nil)
	}
	first := start(t, devcluster.Config{Nodes: 1, Shards: 1, Window: shortWindow})
	first.publish(event("1"), event("2"), event("3"))
	read(first, "new")
	// The history has no event in the second cluster.
	second := restored(first)
	cursor := read(second, "new").Cursor
	third := restored(second)
	third.restart(third.Node("n1"))
	third.publish(event("4"))
	answer := read(third, cursor)
	require.Equal(t, []string{"REWOUND", "3"}, []string{answer.Cause, answer.Position})
}

func TestTheNewestEventsMayTakeSeveralPages(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1, Shards: 1})
	library, err := client.Dial(t.Context(), client.Config{Name: "billing", Addrs: c.Addresses()})
	require.NoError(t, err)
	defer library.Close()
	for range 30 {
		c.publish(event(strings.Repeat("x", 60<<10)))
	}
	page, err := library.Last(t.Context(), "feed", "history", 20)
	require.NoError(t, err)
	require.Len(t, page.Events, 20)
	require.EqualValues(t, 30, page.Events[19].Position)
}

func TestNoneOfTheNewestEventsIsNone(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Nodes: 1, Shards: 1})
	library, err := client.Dial(t.Context(), client.Config{Name: "billing", Addrs: c.Addresses()})
	require.NoError(t, err)
	defer library.Close()
	c.publish(event("old"))
	page, err := library.Last(t.Context(), "feed", "history", 0)
	require.NoError(t, err)
	require.Empty(t, page.Events)

	consumer := library.ConsumeLast("feed", "history", 0)
	for page = nil; page == nil; c.publish(event("new")) {
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		page, _ = consumer.Next(ctx)
		cancel()
	}
	require.Equal(t, "new", page.Events[0].Event)
}
