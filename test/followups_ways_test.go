package test

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

type followUp struct {
	Key string `json:"key"`
	Ops []op   `json:"ops"`
}

func (c cluster) stampThen(node *devcluster.Node, key string, ops []op, then ...followUp) write {
	*c.lastSeq = max(*c.lastSeq+1, c.now(node))
	return write{Client: "scanner-17", Seq: *c.lastSeq, Key: key, Ops: ops, Then: then}
}

// awaitMetric waits until a metric without labels, summed over the running nodes, has a value.
func (c cluster) awaitMetric(name string, want int) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		sum := 0
		for _, node := range c.Nodes() {
			if node.Running() {
				sum += readMetric(node, name)
			}
		}
		return sum == want
	}, patience, 20*time.Millisecond, "%s is not %d", name, want)
}

func readMetric(node *devcluster.Node, name string) int {
	response, err := http.Get(node.URL() + "/metrics")
	if err != nil {
		return -1
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body) // What is cut short gives no number.
	_, rest, _ := strings.Cut(string(text), "\n"+name+" ")
	line, _, _ := strings.Cut(rest, "\n")
	value, err := strconv.Atoi(line)
	if err != nil {
		return -1
	}
	return value
}

func TestADoubleTapPaysTheDriverOnceByEveryWayIn(t *testing.T) {
	c := start(t, devcluster.Config{})
	node := c.Node("n1")
	config := client.Config{Name: "hub", Addrs: c.Addresses()}
	library, err := client.Dial(t.Context(), config)
	require.NoError(t, err)
	defer library.Close()
	box, err := outbox.Open(outbox.Config{Path: filepath.Join(t.TempDir(), "outbox"), Client: config})
	require.NoError(t, err)
	defer box.Close()
	rpc := c.dialRPC(node)

	deliver := []client.Op{client.Move("state", "", "delivered")}
	pay := []client.FollowUp{client.Then("driver", client.Add("cod_cents", 4000))}
	// Each taps once, under a new id, and reports whether that applied.
	ways := map[string]func(key string) bool{
		"HTTP": func(key string) bool {
			w := c.stampThen(node, key, []op{move("", "delivered")}, followUp{"driver", []op{add(4000)}})
			return c.settle(node, "/v1/write", w).Outcome == "APPLIED"
		},
		"gRPC": func(key string) bool {
			id := c.stampThen(node, key, nil)
			w := &api.WriteRequest{Client: id.Client, Seq: id.Seq, Key: key, Ops: deliver, Then: pay}
			return rpc.settle("Write", w).Outcome == api.Outcome_APPLIED
		},
		"stream": func(key string) bool {
			_, err := library.WriteThen(t.Context(), key, deliver, pay...)
			return err == nil
		},
		"outbox": func(key string) bool {
			number, err := box.Put(outbox.Write{Key: key, Ops: deliver, Then: pay})
			require.NoError(t, err)
			result, err := box.Wait(t.Context(), number)
			require.NoError(t, err)
			return result.Err == nil
		},
		"command": func(key string) bool {
			return begin(t, nil, "move", key, "state", "", "delivered", "--then", "add driver cod_cents 4000", c.addr()).cmd.Wait() == nil
		},
	}
	for name, tap := range ways {
		require.True(t, tap(name), name)
		require.False(t, tap(name), name)
		// Those of one key's writes keep their order, so no payment for this parcel can come after this.
		begin(t, nil, "set", name, "audit", "done", "--then", "add driver audits 1", "--then", "expire driver 720h", c.addr()).succeeds()
	}
	require.Eventually(t, func() bool {
		return try(node, "/v1/record?key=driver", nil).Counters["audits"] == fmt.Sprint(len(ways))
	},
		patience, 20*time.Millisecond)
	require.Equal(t, fmt.Sprint(4000*len(ways)), c.record(node, "driver").Counters["cod_cents"])
}

// With one replica, a shard is away for as long as its node is. The limits are the real ones.
func TestAFullQueueLosesNothing(t *testing.T) {
	c := start(t, devcluster.Config{Replicas: 1})
	target, _ := c.roles("feed")
	source, key := target, ""
	for i := 0; source == target; i++ {
		key = fmt.Sprint("parcel/", i)
		source, _ = c.roles(key)
	}
	target.Kill()

	padding := strings.Repeat(" ", 60<<10)
	var last write
	queued := 0
	for full := false; !full; {
		last = c.stampThen(source, key, []op{add(1)}, followUp{"feed", []op{event(fmt.Sprint(queued+1, padding))}})
		require.Eventually(t, func() bool {
			answer := try(source, "/v1/write", last)
			full = answer.Outcome == "UNKNOWN" && answer.Cause == "QUEUE_FULL"
			return full || answer.Outcome == "APPLIED"
		}, patience, time.Millisecond)
		if !full {
			queued++
		}
		require.Less(t, queued*len(padding), 16<<20)
	}
	other := write{Client: "scanner-18", Seq: c.now(source), Key: key, Ops: []op{add(0)}}
	require.Equal(t, fmt.Sprint(queued), c.write(source, other).Results[0]["total"])
	c.awaitMetric("waybill_follow_ups_queued", queued)

	c.restart(source, target)
	require.Equal(t, fmt.Sprint(queued+1), c.settle(source, "/v1/write", last).Results[0]["total"])
	for position := 1; position <= queued+1; position++ {
		page := c.settle(target, fmt.Sprint(feedPath, "&limit=1&wait=1m&from=", position), nil)
		require.Len(t, page.Events, 1)
		require.Equal(t, fmt.Sprint(position), strings.TrimSpace(page.Events[0].Event))
	}
	c.awaitMetric("waybill_follow_ups_queued", 0)
	require.Equal(t, fmt.Sprint(queued+1), c.record(target, "feed").Histories["history"])
}

func TestARefusedFollowUpIsShownUntilItIsCleared(t *testing.T) {
	chromium := findChromium(t)
	c := start(t, devcluster.Config{})
	node := c.Node("n1")
	begin(t, nil, "set", "driver", "cod_cents", "a state", c.addr()).succeeds()
	w := c.stampThen(node, "parcel", []op{add(4000)}, followUp{"driver", []op{add(4000)}})
	require.Equal(t, "APPLIED", c.settle(node, "/v1/write", w).Outcome)
	c.awaitMetric("waybill_follow_ups_refused", 1)

	c.restart(c.Nodes()...)
	c.awaitMetric("waybill_follow_ups_refused", 1)
	require.Contains(t, begin(t, nil, "refused", "list", c.addr()).succeeds(), fmt.Sprint(w.Seq))
	b := openBrowser(t, chromium, node.URL())
	b.see("#verdict", "1 follow-up refused")
	b.see("#follow-ups", "0 queued, 1 refused")

	shard := c.settle(node, "/v1/route?key=driver", nil).Shard
	begin(t, nil, "refused", "clear", fmt.Sprint(shard), "--through", "1", c.addr()).succeeds()
	c.awaitMetric("waybill_follow_ups_refused", 0)
	b.see("#verdict", "Healthy")
}
