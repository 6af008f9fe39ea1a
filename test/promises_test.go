package test

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

const parcel = "parcel/1Z9"

func TestWriteIsAcknowledgedOnlyByAMajority(t *testing.T) {
	c := start(t, devcluster.Config{})
	owner, others := c.roles(parcel)
	w := write{Client: "scanner-17", Seq: c.now(owner), Key: parcel, Ops: []op{add(4000)}}
	for _, node := range others {
		c.freeze(node)
	}

	alone := try(owner, "/v1/write", w)
	require.Equal(t, "UNKNOWN", alone.Outcome)
	require.Equal(t, http.StatusServiceUnavailable, alone.Status)
	require.Equal(t, "UNKNOWN", try(owner, "/v1/record?key="+parcel, nil).Outcome, "a read needs a majority too")

	require.NoError(t, others[0].Resume())
	require.Equal(t, "4000", c.write(owner, w).Results[0]["total"])
	require.NoError(t, others[1].Resume())
}

func TestAcknowledgedWritesSurviveAnyMinority(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 5, Replicas: 5})
	nodes := c.Nodes()
	for i := range nodes {
		first, second, survivor := nodes[i], nodes[(i+1)%5], nodes[(i+2)%5]
		w, original := c.collect(first, parcel)
		first.Kill()
		second.Kill()
		require.Equal(t, strconv.Itoa(4000*(i+1)), c.record(survivor, parcel).Counters["cod_cents"])
		c.requireOriginal(survivor, w, original)
		c.restart(first, second)
	}
}

func TestRetryGetsTheOriginalResultAfterTheOwnerIsKilled(t *testing.T) {
	c := start(t, devcluster.Config{})
	owner, others := c.roles(parcel)
	w, original := c.collect(owner, parcel)
	failing := write{Client: "scanner-18", Seq: c.now(owner), Key: parcel, Ops: []op{add(1), move("loaded", "delivered")}}
	refusal := c.write(owner, failing)
	require.Equal(t, "NOT_APPLIED", refusal.Outcome)

	owner.Kill()
	// The record changes, and the refused write's condition comes true.
	c.collect(others[0], parcel)
	c.write(others[0], write{Client: "hub-1", Seq: c.now(others[0]), Key: parcel, Ops: []op{move("", "loaded")}})

	for _, node := range others {
		c.requireOriginal(node, w, original)
		c.requireOriginal(node, failing, refusal)
	}
	require.Equal(t, "8000", c.record(others[1], parcel).Counters["cod_cents"])
}

func TestRetryGetsTheOriginalResultAfterAllNodesRestart(t *testing.T) {
	c := start(t, devcluster.Config{})
	w, original := c.collect(c.Nodes()[0], parcel)
	for range 2 {
		for _, node := range c.Nodes() {
			node.Kill()
		}
		c.restart(c.Nodes()...)
		for _, node := range c.Nodes() {
			c.requireOriginal(node, w, original)
		}
	}
	record := c.record(c.Nodes()[1], parcel)
	require.Equal(t, "4000", record.Counters["cod_cents"])
	require.Equal(t, "1", record.Histories["history"])
}

func TestWritesApplyInIssueOrderWhateverOrderTheyArriveIn(t *testing.T) {
	c := start(t, devcluster.Config{})
	nodes := c.Nodes()
	writes := make([]write, 30)
	first := c.now(nodes[0])
	for i := range writes {
		writes[i] = write{Client: "hub-1", Seq: first + uint64(i), Key: parcel, Ops: []op{event(strconv.Itoa(i))}}
		if i > 0 {
			writes[i].After = writes[i-1].Seq
		}
	}

	var senders sync.WaitGroup
	for i, w := range slices.Backward(writes) {
		for _, node := range nodes[i%2 : i%2+2] {
			senders.Go(func() { c.write(node, w) })
		}
	}
	senders.Wait()

	var got []string
	for next := "1"; next != ""; {
		page := c.settle(nodes[2], "/v1/history?key="+parcel+"&field=history&limit=7&from="+next, nil)
		for _, e := range page.Events {
			require.Equal(t, strconv.FormatUint(writes[len(got)].Seq, 10), e.Seq)
			got = append(got, e.Event)
		}
		next = page.Next
	}
	require.Len(t, got, len(writes))
}

func TestZombieOwnerAnswersNothingFromOldState(t *testing.T) {
	c := start(t, devcluster.Config{})
	zombie, others := c.roles(parcel)
	c.collect(zombie, parcel)
	queued := write{Client: "scanner-18", Seq: c.now(zombie), Key: parcel, Ops: []op{add(1)}}
	c.freeze(zombie)
	c.collect(others[0], parcel)
	original := c.write(others[0], queued)

	read, written := make(chan reply), make(chan reply)
	go func() { read <- try(zombie, "/v1/record?key="+parcel, nil) }()
	go func() { written <- try(zombie, "/v1/write", queued) }()
	time.Sleep(200 * time.Millisecond) // Both should be in its sockets when it wakes; the test is right either way.
	require.NoError(t, zombie.Resume())

	if answer := <-read; answer.Outcome != "UNKNOWN" {
		require.Equal(t, "8001", answer.Counters["cod_cents"])
	}
	if answer := <-written; answer.Outcome != "UNKNOWN" {
		require.Equal(t, original.Results, answer.Results)
	}
	require.Equal(t, "8001", c.record(zombie, parcel).Counters["cod_cents"])
}

func TestFailoverNeverDoublesOrDeniesAWrite(t *testing.T) {
	c := start(t, devcluster.Config{})
	owner, others := c.roles(parcel)
	const scanners, each = 16, 20

	var senders sync.WaitGroup
	totals := make(chan string, scanners*each)
	underWay := make(chan struct{}, scanners)
	for scanner := range scanners {
		node, first := others[scanner%2], c.now(others[0])
		senders.Go(func() {
			for i := range uint64(each) {
				w := write{Client: fmt.Sprint("scanner-", scanner), Seq: first + i, Key: parcel, Ops: []op{add(1)}}
				if answer := c.write(node, w); answer.Outcome == "APPLIED" {
					totals <- answer.Results[0]["total"]
				}
				if i == each/4 {
					underWay <- struct{}{}
				}
			}
		})
	}
	<-underWay
	owner.Kill()
	senders.Wait()
	close(totals)

	distinct := make(map[string]bool)
	for total := range totals {
		distinct[total] = true
	}
	require.Len(t, distinct, scanners*each)
	require.Equal(t, strconv.Itoa(scanners*each), c.record(others[0], parcel).Counters["cod_cents"])
}

func TestRetryOlderThanTheWindowIsRejected(t *testing.T) {
	const window = 5 * time.Second
	c := start(t, devcluster.Config{Window: window, KeepOutcomes: time.Hour})
	owner, others := c.roles(parcel)
	w, original := c.collect(owner, parcel)
	lost := write{Client: "scanner-18", Seq: w.Seq, Key: parcel, Ops: []op{add(1)}}
	for c.now(owner) < w.Seq+uint64(window.Microseconds())*12/10 {
		time.Sleep(100 * time.Millisecond)
	}
	owner.Kill()

	for _, late := range []write{w, lost} {
		answer := c.write(others[0], late)
		require.Equal(t, "EXPIRED", answer.Outcome)
		require.Equal(t, http.StatusGone, answer.Status)
	}
	require.Equal(t, original.Results, c.settle(others[1], outcomePath(w), nil).Results)
	require.Equal(t, "NOT_APPLIED", c.settle(others[1], outcomePath(lost), nil).Outcome)
	require.Equal(t, "4000", c.record(others[0], parcel).Counters["cod_cents"])
}

func TestCancelSettlesAWriteEitherWay(t *testing.T) {
	c := start(t, devcluster.Config{})
	node := c.Nodes()[0]
	applied, original := c.collect(node, parcel)
	lost := write{Client: applied.Client, Seq: applied.Seq + 1, Key: parcel, Ops: []op{add(1)}}
	cancel := func(w write) reply {
		return c.settle(node, "/v1/cancel", write{Client: w.Client, Seq: w.Seq, Key: w.Key})
	}

	require.Equal(t, "UNKNOWN", try(node, outcomePath(lost), nil).Outcome)
	require.Equal(t, original.Results, cancel(applied).Results)
	require.Equal(t, "NOT_APPLIED", cancel(lost).Outcome)
	require.Equal(t, "NOT_APPLIED", c.write(node, lost).Outcome)
	require.Equal(t, "4000", c.record(node, parcel).Counters["cod_cents"])
}

func TestBadInputChangesNothing(t *testing.T) {
	c := start(t, devcluster.Config{})
	node := c.Nodes()[0]
	w, _ := c.collect(node, parcel)
	wrongKind := op{"add": {"field": "history", "amount": 1}}
	overflow := op{"add": {"field": "cod_cents", "amount": "9223372036854775807"}}

	for _, bad := range []struct {
		name   string
		write  write
		status int
	}{
		{"a reused id", write{Client: w.Client, Seq: w.Seq, Ops: []op{add(1)}}, 422},
		{"a seq that is no time", write{Client: "a", Seq: 1, Ops: []op{add(1)}}, 400},
		{"after not before seq", write{Client: "b", Seq: w.Seq, After: w.Seq, Ops: []op{add(1)}}, 400},
		{"no operations", write{Client: "c", Seq: w.Seq}, 400},
		{"a huge event", write{Client: "d", Seq: w.Seq, Ops: []op{event(string(slices.Repeat([]byte("x"), 70<<10)))}}, 413},
		{"the wrong kind of field", write{Client: "e", Seq: w.Seq, Ops: []op{add(1), wrongKind}}, 409},
		{"an overflow", write{Client: "f", Seq: w.Seq, Ops: []op{event("x"), overflow}}, 409},
	} {
		bad.write.Key = parcel
		answer := c.write(node, bad.write)
		require.Equal(t, bad.status, answer.Status, bad.name)
		require.NotEmpty(t, answer.Reason, bad.name)
	}
	record := c.record(node, parcel)
	require.Equal(t, "4000", record.Counters["cod_cents"])
	require.Equal(t, "1", record.Histories["history"])
	require.Equal(t, http.StatusNotFound, c.record(node, "parcel/never").Status)
}
