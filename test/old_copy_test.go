package test

import (
	"crypto/rand"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/client"
	base "github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog/sealed"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// newForgetfulQueues keeps outcomes, and so the notes of histories' ends, for only seconds.
func newForgetfulQueues(t *testing.T) queues {
	effort.SkipUnlessThorough(t)
	return queuesIn(start(t, devcluster.Config{Shards: queueShards, Window: 10 * time.Second, KeepOutcomes: 15 * time.Second}))
}

// outlastOutcomes writes to shard 0 until that has forgotten all that has happened so far. It returns the last key.
func (q queues) outlastOutcomes() (key string) {
	n1 := q.Node("n1")
	first := write{Client: "first", Seq: q.settle(n1, "/v1/time", nil).Now, Key: queueKey(0, "counter/"), Ops: []op{add(1)}}
	require.Equal(q.t, "APPLIED", q.write(n1, first).Outcome)
	for i := 0; q.write(n1, first).Outcome == "APPLIED"; i++ {
		key = queueKey(0, fmt.Sprint("later/", i, "/"))
		q.add(key)
		time.Sleep(time.Second)
	}
	return key
}

// addAndSave returns the event once some nodes have it in their stores' files.
func (q queues) addAndSave(key string, nodes ...*devcluster.Node) string {
	q.add(key)
	for _, node := range nodes {
		q.await("a checkpoint", func() bool {
			found, _ := inStore(q.t, node, q.events[key])
			return found && q.metric(node, "store_buffered_bytes") == 0
		})
	}
	return q.events[key]
}

func (q queues) history(key string) (texts []string) {
	for _, event := range q.settle(q.Node("n1"), "/v1/history?field=history&key="+url.QueryEscape(key), nil).Events {
		texts = append(texts, event.Event)
	}
	return texts
}

// Both runs leave the nodes with the same evidence, so each needs the operator's word.
func TestARecoveryAsksAboutTheEventsOfAnOldCopy(t *testing.T) {
	t.Parallel()
	for choice, renew := range map[string]bool{"keep": false, "drop": true} {
		t.Run(choice, func(t *testing.T) {
			q, key := newForgetfulQueues(t), queueKey(0, "harmed/")
			q.leaveBehind("harmed/", func() string {
				if renew {
					_, err := q.hub.Write(t.Context(), key, client.Delete("history"))
					require.NoError(t, err)
					q.add(key)
				}
				return q.outlastOutcomes()
			})
			q.awaitStatus("1 of 4 shards are damaged on n1,n2")
			listing := fmt.Sprintf("shard 0: in doubt: key %q, field \"history\", events 1 to 1", key)
			require.Contains(t, begin(t, nil, "shard", "recover", q.addr()).succeeds(), listing)
			begin(t, nil, "shard", "recover", "--accept-loss", q.addr()).fails("--old-events keep")

			begin(t, nil, "shard", "recover", "--accept-loss", "--old-events", choice, q.addr()).succeeds()
			if renew {
				delete(q.events, key)
				require.Equal(t, "TRIMMED", q.settle(q.Node("n3"), "/v1/history?field=history&key="+key, nil).Cause)
			}
			q.requireEveryReplicaWhole()
		})
	}
}

func TestAnEventThatBothHaveShowsWhoseHistoryAnOldCopyHas(t *testing.T) {
	q := newForgetfulQueues(t)
	same, renewed := queueKey(0, "harmed/"), queueKey(0, "harmed/renewed/")
	q.add(renewed)
	q.add(renewed)
	texts := []string{q.events[same]}
	texts = append(texts, q.addAndSave(same, q.Nodes()...))
	q.leaveBehind("harmed/", func() string {
		_, err := q.hub.Write(t.Context(), renewed, client.Delete("history"))
		require.NoError(t, err)
		q.addAndSave(renewed, q.Nodes()[:2]...)
		q.add(renewed)
		return q.outlastOutcomes()
	})
	q.awaitStatus("1 of 4 shards are damaged on n1,n2")
	delete(q.events, same)
	q.recoverAllBut(0, renewed)
	require.Equal(t, texts, q.history(same))
}

// queuesBesideASpare leaves n4 empty.
func queuesBesideASpare(t *testing.T, flags ...string) queues {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Nodes: 4, Shards: queueShards, Flags: flags})
	for shard := range queueShards {
		begin(t, nil, "shard", "move", fmt.Sprint(shard), "--to", "n1,n2,n3", c.addr()).succeeds()
	}
	return queuesIn(c)
}

// With two of its three seats lost, the catalog can't take back that n3 is gone.
func TestANodeThatCountsAsGoneFillsHolesToo(t *testing.T) {
	q := queuesBesideASpare(t, "--replace-after=6s")
	n1 := q.Node("n1")
	require.NoError(t, q.Node("n3").Stop())
	q.await("n3 counts as gone", func() bool {
		var saved base.Map
		err := sealed.ReadJSON(filepath.Join(n1.Dir, "data", "catalog", "map"), &saved)
		former, _ := saved.NodeNamed("n3")
		return err == nil && former.Gone
	})
	q.makeHoles(n1, 0)
	for _, node := range []*devcluster.Node{q.Node("n2"), q.Node("n4")} {
		node.Kill()
		require.NoError(t, node.Wipe())
	}
	q.restartAll()
	q.awaitLogged(n1, "got a shard's missing events")
}

func TestACopyWithABadBlockAmongItsHeadsGivesEventsInDoubt(t *testing.T) {
	q := newQueuesToFill(t)
	n1, n3, state := q.Node("n1"), q.Node("n3"), rand.Text()
	_, err := q.hub.Write(t.Context(), queueKey(0, "other/"), client.Set("state", state))
	require.NoError(t, err)
	q.addAndSave(queueKey(1, "later/"), q.Nodes()...)
	for _, node := range q.Nodes() {
		require.NoError(t, node.Stop())
	}
	q.makeHoles(n1, 0)
	q.makeHoles(q.Node("n2"), 0)
	q.spoilEvent(n3, state)
	require.NoError(t, n3.Restart())
	q.awaitLogged(n3, "a block of the store cannot be read")
	require.NoError(t, n1.Restart())
	require.NoError(t, q.Node("n2").Restart())
	q.awaitStatus("no sound copy left, such as shard 0")
	listing := fmt.Sprintf("shard 0: in doubt: key %q", queueKey(0, "harmed/"))
	require.Contains(t, begin(t, nil, "shard", "recover", q.addr()).succeeds(), listing)
}

func TestAFormerMemberFillsTheHolesOfThePresentOnes(t *testing.T) {
	q := queuesBesideASpare(t)
	c, former, newest := q.cluster, q.Node("n3"), q.Node("n4")
	require.NoError(t, former.Stop())
	begin(t, nil, "shard", "move", "0", "--to", "n1,n2,n4", c.addr()).succeeds()
	q.add(queueKey(0, "later/"))
	require.NoError(t, newest.Stop())
	require.NoError(t, os.RemoveAll(filepath.Join(newest.Dir, "data")))
	q.makeHoles(q.Node("n1"), 0)
	q.makeHoles(q.Node("n2"), 0)
	// They serve for some seconds, as the silent member may be old. The former one must not be told to delete its copy meanwhile.
	for _, node := range q.Nodes()[:3] {
		require.NoError(t, node.Restart())
	}
	q.await("the missing events", func() bool {
		return slices.ContainsFunc(q.Nodes()[:2], func(node *devcluster.Node) bool {
			log, _ := os.ReadFile(node.Log) // A log that can't be read has no such line.
			return strings.Contains(string(log), "got a shard's missing events")
		})
	})
	require.NoError(t, newest.Restart())
	q.requireEveryReplicaWhole()
}
