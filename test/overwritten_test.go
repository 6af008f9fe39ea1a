package test

import (
	"errors"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/control/catalog/sealed"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/transport/peer"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// held returns what a node would tell a forced recovery.
func held(t *testing.T, node *devcluster.Node, clusterID string) (held feed.Held) {
	query := url.Values{"cluster": {clusterID}, feed.Protocol: {peer.Protocol}}
	response, err := http.Get(node.URL() + admin.Prefix + feed.RemainsPath + "?" + query.Encode())
	require.NoError(t, err)
	require.NoError(t, errors.Join(feed.NewReader(response.Body).JSON(&held), response.Body.Close()))
	return held
}

// An owner logs a write that never commits, and the other two replicas refuse its id before their disks are lost.
// The two nodes outside the shard stay up, and know where the next term began.
func TestRecoveryLeavesOutWhatAWitnessKnowsToBeOverwritten(t *testing.T) {
	recoverBesideWitnesses(t, false)
}

func TestAWitnessKeepsItsWordThroughARestart(t *testing.T) { recoverBesideWitnesses(t, true) }

func hasSavedTerm(node *devcluster.Node, term uint64) bool {
	var saved map[uint32]shard.TermStarts
	err := sealed.ReadJSON(filepath.Join(node.Dir, "data", "witnessed-terms"), &saved)
	return err == nil && len(saved[0]) > 0 && saved[0][len(saved[0])-1].Term >= term
}

func recoverBesideWitnesses(t *testing.T, restartWitnesses bool) {
	effort.SkipUnlessThorough(t)
	// Followers that are stopped for longer than the cluster lease wait for the dead owner. They stand still through a
	// write's 4 s and a restart, which can pass the least lease of 10 s on a crowded machine. This window makes it 24 s.
	c := start(t, devcluster.Config{Nodes: 5, Shards: 1, Window: 6 * time.Minute})
	c.collect(c.Node("n1"), "parcel")
	clusterID := c.whereabouts().Cluster
	var replicas, witnesses []*devcluster.Node
	for _, node := range c.Nodes() {
		if len(held(t, node, clusterID).Replicas) > 0 {
			replicas = append(replicas, node)
		} else {
			witnesses = append(witnesses, node)
		}
	}

	var owner *devcluster.Node
	var followers []*devcluster.Node
	var survivor shard.Remains
	var id write
	for tries := 1; ; tries++ {
		owner, _ = c.roles("parcel")
		followers = slices.DeleteFunc(slices.Clone(replicas), func(node *devcluster.Node) bool { return node == owner })
		id = write{Client: "scanner", Seq: max(c.now(owner), id.Seq+1), Key: "parcel"}
		request := id
		request.Ops = []op{add(4000)}
		for _, node := range followers {
			c.freeze(node)
		}
		require.Equal(t, "UNKNOWN", try(owner, "/v1/write", request).Outcome)
		survivor = held(t, owner, clusterID).Replicas[0]
		for _, node := range replicas {
			node.Kill()
		}
		if slices.ContainsFunc(survivor.Unsure, func(w shard.UnsureWrite) bool { return w.Seq == id.Seq }) {
			break
		}
		// The owner's lease had lapsed before the write came, so no disk has it.
		require.Less(t, tries, 20)
		c.restart(replicas...)
	}

	for _, node := range followers {
		require.NoError(t, node.Restart())
	}
	require.Equal(t, "NOT_APPLIED", c.settle(followers[0], "/v1/cancel", id).Outcome)
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(witnesses, func(node *devcluster.Node) bool {
			return held(t, node, clusterID).Terms[0].Keeps(survivor, survivor.Applied) != shard.WholeLog
		})
	}, patience, 50*time.Millisecond)
	for _, node := range followers {
		node.Kill()
		require.NoError(t, node.Wipe())
	}
	for _, node := range witnesses {
		if restartWitnesses {
			told := held(t, node, clusterID).Terms[0]
			require.Eventually(t, func() bool { return len(told) == 0 || hasSavedTerm(node, told[len(told)-1].Term) }, patience, 50*time.Millisecond)
			node.Kill()
			require.NoError(t, node.Restart())
		}
	}
	for _, node := range replicas {
		require.NoError(t, node.Restart())
	}
	require.Eventually(t, func() bool { return len(c.whereabouts().Addrs) == len(c.Nodes()) }, patience, 50*time.Millisecond)

	said := begin(t, nil, "shard", "recover", "--accept-loss", c.addr()).succeeds()
	require.Contains(t, said, "never committed")
	require.Equal(t, "4000", c.record(owner, "parcel").Counters["cod_cents"])
}
