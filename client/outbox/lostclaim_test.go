// Five nodes under the race detector take minutes on a crowded machine.
//go:build !race

package outbox_test

import (
	"fmt"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func TestABackupDoesNotRepeatTheFollowUpOfAWriteThatWasLostWithItsClaim(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	cluster := startCluster(t, devcluster.Config{Nodes: 5})
	verb := func(args ...string) {
		assert.Eventually(t, func() bool {
			output, err := exec.Command(binary, append(args, "--addr", cluster.Node("n1").URL())...).CombinedOutput()
			t.Logf("%s", output)
			return err == nil
		}, patience, 100*time.Millisecond)
	}
	// All shards but the follow-up's are to be lost, as the claim may be in any.
	kept := api.ShardOf("driver", 8)
	var moves sync.WaitGroup
	for shard := range uint32(8) {
		to := "n3,n4,n5"
		if shard == kept {
			to = "n1,n2,n3"
		}
		moves.Go(func() { verb("shard", "move", fmt.Sprint(shard), "--to", to) })
	}
	moves.Wait()
	ops := []client.Op{client.Add("cod_cents", 4000)}
	write := outbox.Write{Key: "parcel", Ops: ops, Then: []client.FollowUp{client.Then("driver", ops...)}}
	bystander := configFor(t, cluster.Node("n1").Address())
	queueOffline(t, bystander, write)
	reader, total := dial(t, bystander.Client), int64(0)
	awaitOneMore := func() {
		total += 4000
		require.Eventually(t, func() bool {
			record, err := reader.Get(t.Context(), "driver")
			return err == nil && record.Counters["cod_cents"] == total
		}, patience, 20*time.Millisecond)
	}

	cluster.Node("n3").Kill()
	var backup outbox.Config
	for claimsIn := kept; claimsIn == kept; {
		config := configFor(t, cluster.Node("n1").Address())
		queueOffline(t, config, write)
		backup = backUp(t, config)
		box := open(t, config)
		claimsIn = api.ShardOf(api.ClaimKey(requireTotal(t, box, 1, total+4000).ID.Client), 8)
		require.NoError(t, box.Close())
		awaitOneMore()
	}
	for _, node := range cluster.Nodes()[3:] {
		node.Kill()
		require.NoError(t, node.Wipe())
	}
	for _, node := range cluster.Nodes()[2:] {
		require.NoError(t, node.Restart())
	}
	verb("shard", "recover", "--accept-loss")

	require.ErrorIs(t, await(t, open(t, backup), 1).Err, client.ErrExpired)
	requireTotal(t, open(t, bystander), 1, 4000)
	awaitOneMore()
}
