package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func newQueuesToFill(t *testing.T) queues {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	return newQueues(t, binary)
}

func (q queues) restartAll() {
	for _, node := range q.Nodes() {
		require.NoError(q.t, node.Restart())
	}
}

// leaveBehind stops n3, and lets write add an event to shard 0. The others then get holes in a record, and lose their long logs.
func (q queues) leaveBehind(harmed string, write func() (key string)) {
	require.NoError(q.t, q.Node("n3").Stop())
	key, others := write(), []*devcluster.Node{q.Node("n1"), q.Node("n2")}
	for _, node := range others {
		q.await("a checkpoint", func() bool {
			found, _ := inStore(q.t, node, q.events[key])
			return found && q.metric(node, "store_buffered_bytes") == 0
		})
	}
	for _, node := range others {
		q.makeHolesIn(harmed, node, 0)
		require.NoError(q.t, os.RemoveAll(filepath.Join(node.Dir, "data", "long-log")))
	}
	// They serve until they give their copies up, and n3 could meanwhile catch up from their shared logs.
	for _, node := range others {
		require.NoError(q.t, node.Restart())
	}
	q.awaitStatus("1 of 4 shards are damaged on n1,n2")
	require.NoError(q.t, q.Node("n3").Restart())
	require.NoError(q.t, q.Node("n3").WaitServing(q.t.Context()))
}

// recoverAllBut demands that a forced recovery gives up one record's event, and keeps all the others.
func (q queues) recoverAllBut(shard uint32, lost string) {
	listing := begin(q.t, nil, "shard", "recover", "--accept-loss", q.addr()).succeeds()
	require.Contains(q.t, listing, fmt.Sprintf("shard %d: lost: key %q, field \"history\", events 1 to 1", shard, lost))
	require.Equal(q.t, 1, strings.Count(listing, "lost: key"), listing)
	delete(q.events, lost)
	q.requireEveryReplicaWhole()
	require.Equal(q.t, "TRIMMED", try(q.Node("n3"), "/v1/history?field=history&key="+lost, nil).Cause)
}

func TestCopiesWithDifferentHolesMendEachOther(t *testing.T) {
	q := newQueuesToFill(t)
	q.makeHoles(q.Node("n1"), 2)
	q.makeHoles(q.Node("n2"), 2)
	q.makeHolesIn("spared/", q.Node("n3"), 2)
	q.restartAll()
	q.requireEveryReplicaWhole()
	q.requireNothingSetAside()
}

func TestARecoveryFillsTheSurvivorsHolesFromOtherCopies(t *testing.T) {
	q := newQueuesToFill(t)
	for _, node := range q.Nodes() {
		if node.Name == "n3" {
			q.makeHoles(node, 2)
		} else {
			q.makeHolesIn("", node, 2)
		}
	}
	q.restartAll()
	q.awaitStatus("1 of 4 shards have no sound copy left, such as shard 2")
	q.recoverAllBut(2, queueKey(2, "harmed/"))
}

func TestAReplicaBeyondTheLongLogFillsTheHolesOfTheOthers(t *testing.T) {
	q := newQueuesToFill(t)
	q.leaveBehind("harmed/", func() string {
		q.add(queueKey(0, "later/"))
		return queueKey(0, "later/")
	})
	q.requireEveryReplicaWhole()
}

// The sound replica has another event at that position. It also lacks a later write, which the recovery must keep.
func TestHolesAreNotFilledFromAnEarlierHistoryOfTheirName(t *testing.T) {
	q := newQueuesToFill(t)
	renewed := queueKey(0, "harmed/")
	q.leaveBehind("harmed/", func() string {
		q.add(queueKey(0, "later/"))
		_, err := q.hub.Write(t.Context(), renewed, client.Delete("history"))
		require.NoError(t, err)
		q.add(renewed)
		return renewed
	})
	q.awaitStatus("1 of 4 shards are damaged on n1,n2")
	q.recoverAllBut(0, renewed)
}

func TestARecoveryWaitsForASoundCopyThatIsTooOldToGiveEvents(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	q := newQueues(t, buildCommit(t, releaseWithHoles))
	q.Node("n1").Argv[0], q.Node("n2").Argv[0] = binary, binary
	q.leaveBehind("harmed/", func() string {
		q.add(queueKey(0, "later/"))
		return queueKey(0, "later/")
	})
	q.awaitStatus("1 of 4 shards are damaged on n1,n2")
	begin(t, nil, "shard", "recover", "--accept-loss", "--addr", q.Addresses()[0]).fails("n3 may have events that shard 0 lacks here")
	q.Node("n3").Argv[0] = binary
	q.restart(q.Node("n3"))
	q.requireEveryReplicaWhole()
}

// Each copy came in a snapshot, which leaves its events in the tree, and has since lost another event.
func TestCopiesWithBadBlocksAmongCopiedEventsMendEachOther(t *testing.T) {
	q := newQueuesToFill(t)
	var keys []string
	for i := range q.Nodes() {
		keys = append(keys, queueKey(0, fmt.Sprint("apart/", i, "/")))
		q.add(keys[i])
		// This ends the pack, so the next event is in another.
		_, err := q.hub.Write(t.Context(), keys[i], client.Append("long-padding", strings.Repeat("x", 20000)))
		require.NoError(t, err)
	}
	q.addAndSave(queueKey(0, "later/"), q.Nodes()...)
	for _, node := range q.Nodes() {
		require.NoError(t, node.Stop())
		require.NoError(t, os.RemoveAll(filepath.Join(node.Dir, "data")))
		q.restart(node)
		q.requireEveryReplicaWhole()
	}
	for _, node := range q.Nodes() {
		require.NoError(t, node.Stop())
	}
	for i, node := range q.Nodes() {
		q.spoilEvent(node, q.events[keys[i]])
	}
	q.restartAll()
	for _, node := range q.Nodes() {
		q.awaitLogged(node, "a block of the store cannot be read")
	}
	q.requireEveryReplicaWhole()
}
