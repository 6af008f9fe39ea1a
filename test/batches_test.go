package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// settleBatch sends the writes that have no final answer, again and again, as a client that keeps no `after` does.
func (c cluster) settleBatch(node func() *devcluster.Node, writes []write) ([]reply, error) {
	answers := make([]reply, len(writes))
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		var open []int
		var batch []write
		for i, answer := range answers {
			if answer.Outcome == "" || answer.Outcome == "UNKNOWN" {
				open, batch = append(open, i), append(batch, writes[i])
			}
		}
		if len(open) == 0 {
			return answers, nil
		}
		for i, answer := range try(node(), "/v1/writes", map[string]any{"writes": batch}).Answers {
			answers[open[i]] = answer
		}
	}
	return nil, fmt.Errorf("no final answers: %+v", answers)
}

// relay makes writes that each need the one before on their key, and so apply only in order.
func relay(client string, seq uint64, keys, from, to int) (writes []write) {
	state := func(i int) string { return strings.TrimPrefix(fmt.Sprint(i), "0") }
	for i := from; i < to; i++ {
		ops := []op{move(state(i/keys), state(i/keys+1)), add(1), event(fmt.Sprint(i))}
		writes = append(writes, write{Client: client, Seq: seq + uint64(i), Key: fmt.Sprint(client, "/", i%keys), Ops: ops})
	}
	return writes
}

func TestBatchesApplyOnceAndInOrderWhileNodesAreKilled(t *testing.T) {
	c := start(t, devcluster.Config{})
	nodes, seq := c.Nodes(), c.now(c.Nodes()[0])-uint64(time.Second.Microseconds())
	const keys = 20
	stop, sent := make(chan struct{}), make([]int, 3)
	var clients errgroup.Group
	for n := range sent {
		clients.Go(func() error {
			turn := n
			anyNode := func() *devcluster.Node { turn++; return nodes[turn%len(nodes)] }
			for {
				writes := relay(fmt.Sprint("hub-", n), seq, keys, sent[n], sent[n]+api.MaxBatch)
				for range 2 { // The second time, every write is a retry.
					answers, err := c.settleBatch(anyNode, writes)
					for i, answer := range answers {
						if want := fmt.Sprint((sent[n]+i)/keys + 1); answer.Outcome != "APPLIED" || answer.Results[1]["total"] != want {
							return fmt.Errorf("%+v got %+v, and its total should be %s", writes[i], answer, want)
						}
					}
					if err != nil {
						return err
					}
				}
				sent[n] += api.MaxBatch
				select {
				case <-stop:
					return nil
				default:
				}
			}
		})
	}
	for _, node := range nodes[:2] {
		node.Kill()
		c.restart(node)
	}
	close(stop)
	require.NoError(t, clients.Wait())

	request, all := &api.RecordsRequest{Last: 2}, new(api.RecordBatch)
	for i := range keys + 1 {
		request.Keys = append(request.Keys, fmt.Sprint("hub-0/", i))
	}
	require.NoError(t, c.dialRPC(nodes[0]).read("GetRecords", request, all))
	require.False(t, all.Records[keys].Found)
	for i, record := range all.Records[:keys] {
		require.EqualValues(t, sent[0]/keys, record.Counters["cod_cents"])
		events := record.Events["history"].Events
		require.Equal(t, []string{fmt.Sprint(sent[0] - 2*keys + i), fmt.Sprint(sent[0] - keys + i)}, []string{events[0].Event, events[1].Event})
	}
}

func TestABatchGivesEveryKindOfAnswerAndSharesItsIDsWithLoneWrites(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1})
	node := c.Nodes()[0]
	first, original := c.collect(node, "parcel")
	next := func(by uint64, ops ...op) write {
		return write{Client: first.Client, Seq: first.Seq + by, Key: first.Key, Ops: ops}
	}
	old, claim := next(0, add(1)), next(4, event("mine"))
	old.Seq, claim.Key = old.Seq-uint64(time.Hour.Microseconds()), api.ClaimKey("scanner-18/a")
	answers, err := c.settleBatch(func() *devcluster.Node { return node }, []write{
		first, next(0, add(1)), next(1, move("lost", "found")), next(2, op{"add": {"feld": "n"}}), old, claim, next(5, add(1)),
	})
	require.NoError(t, err)
	var got []string
	for _, answer := range answers {
		got = append(got, answer.Outcome+" "+answer.Cause)
	}
	require.Equal(t, []string{
		"APPLIED ", "INVALID ID_REUSED", "NOT_APPLIED CONDITION_FAILED", "INVALID MALFORMED", "EXPIRED ", "INVALID MALFORMED", "APPLIED ",
	}, got)
	require.Equal(t, original.Results, answers[0].Results)

	last, rpc, all := next(5), c.dialRPC(node), new(api.AnswerBatch)
	again := &api.WriteRequest{Client: last.Client, Seq: last.Seq, Key: last.Key, Ops: []*api.Op{api.NewAdd("cod_cents", 1)}}
	require.NoError(t, rpc.read("Writes", &api.WriteBatch{Writes: []*api.WriteRequest{again}}, all))
	require.EqualValues(t, 4001, all.Answers[0].Results[0].GetTotal())
	require.NotEmpty(t, all.Lineage)
	outcomes := try(node, "/v1/outcomes", map[string]any{"ids": []write{next(2), last}}).Answers
	require.Equal(t, []string{"SUPERSEDED", "4001"}, []string{outcomes[0].Cause, outcomes[1].Results[0]["total"]})
}

func TestAShardWithoutAMajorityHoldsBackNoBatch(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 5, Shards: 16})
	replicasOf := func(key string) []string { return c.settle(c.Nodes()[0], "/v1/route?key="+key, nil).Replicas }
	lost, live := replicasOf("dead")[:2], ""
	for i := 0; live == ""; i++ {
		if key := fmt.Sprint("live-", i); !slices.Contains(replicasOf(key), lost[0]) {
			live = key
		}
	}
	seq := c.now(c.Nodes()[0])
	writes := []write{{Client: "hub", Seq: seq, Key: "dead", Ops: []op{add(1)}}, {Client: "hub", Seq: seq + 1, Key: live, Ops: []op{add(1)}}}
	rest := slices.DeleteFunc(slices.Clone(c.Nodes()), func(node *devcluster.Node) bool { return slices.Contains(lost, node.Name) })
	for _, name := range lost {
		c.Node(name).Kill()
	}

	var nodes errgroup.Group
	for _, node := range rest {
		nodes.Go(func() error {
			var answers []reply
			for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
				answers = try(node, "/v1/writes", map[string]any{"writes": writes}).Answers
				if len(answers) == 2 && answers[0].Stuck && answers[1].Outcome == "APPLIED" {
					return nil
				}
			}
			return fmt.Errorf("%s: %+v", node.Name, answers)
		})
	}
	require.NoError(t, nodes.Wait())
	read := map[string]any{"keys": []string{live, "dead"}}
	require.Equal(t, "UNKNOWN", try(rest[0], "/v1/records", read).Outcome)
	read["partial"] = true
	require.Eventually(t, func() bool { return try(rest[0], "/v1/records", read).Records[0].Found }, patience, 20*time.Millisecond)

	c.restart(c.Node(lost[0]), c.Node(lost[1]))
	for _, node := range rest {
		answers, err := c.settleBatch(func() *devcluster.Node { return node }, writes)
		require.NoError(t, err)
		require.Equal(t, "1", answers[0].Results[0]["total"])
	}
}
