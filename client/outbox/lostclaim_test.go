// Five nodes under the race detector take minutes on a crowded machine.
//go:build !race

package outbox_test

import (
	"bytes"
	"fmt"
	"os/exec"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
	"github.com/parcelwise/waybill/client/outbox/internal/mirror"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func TestABackupDoesNotRepeatTheFollowUpOfAWriteThatWasLostWithItsClaim(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	t.Run("outcomes are kept", func(t *testing.T) { loseClaimAndWrite(t, 0, false, followedUp) })
	t.Run("outcomes are forgotten", func(t *testing.T) { loseClaimAndWrite(t, 5*window, false, followedUp) })
	t.Run("stream tables need no clock", func(t *testing.T) { loseClaimAndWrite(t, 10*window, true, followedUp) })
}

func TestABackupDoesNotRepeatThePartOfAWriteThatWasLostWithItsClaim(t *testing.T) {
	effort.SkipUnlessThorough(t)
	t.Parallel()
	loseClaimAndWrite(t, 0, true, outbox.Write{Key: "parcel", Ops: collection, With: []client.Part{client.With("driver", collection...)}})
}

var (
	collection = []client.Op{client.Add("cod_cents", 4000)}
	followedUp = outbox.Write{Key: "parcel", Ops: collection, Then: []client.FollowUp{client.Then("driver", collection...)}}
)

// loseClaimAndWrite waits for outcomes to go, unless keep is 0.
func loseClaimAndWrite(t *testing.T, keep time.Duration, withTables bool, write outbox.Write) {
	cluster := startCluster(t, devcluster.Config{Nodes: 5, KeepOutcomes: keep, Unfinalized: !withTables})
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
	if keep != 0 {
		awaitForgetting(t, bystander.Client, "parcel", "driver")
	}
	if withTables {
		// Both clocks were wrong at the put. The backup's write looks young, and the one that was never sent looks old.
		shiftClock(t, backup, 30*24*time.Hour)
		shiftClock(t, bystander, -30*24*time.Hour)
	} else if keep != 0 {
		// The first is now as much in doubt as the backup.
		bystander = configFor(t, bystander.Client.Addrs...)
		queueOffline(t, bystander, write)
	}

	require.ErrorIs(t, await(t, open(t, backup), 1).Err, client.ErrExpired)
	requireTotal(t, open(t, bystander), 1, 4000)
	awaitOneMore()
}

// shiftClock changes a closed outbox's file, as if the device's clock had been so far ahead at each put.
func shiftClock(t *testing.T, config outbox.Config, by time.Duration) {
	log, records, err := mirror.Open(config.Path)
	require.NoError(t, err)
	require.Len(t, records, 1)
	since := regexp.MustCompile(`"since":(\d+)`).FindSubmatch(records[0])
	require.NotNil(t, since, "%s", records[0])
	was, err := strconv.ParseInt(string(since[1]), 10, 64)
	require.NoError(t, err)
	require.NoError(t, log.Replace(bytes.Replace(records[0], since[0], fmt.Append(nil, `"since":`, was+by.Microseconds()), 1), 0))
	require.NoError(t, log.Close())
}

// awaitForgetting returns once the shards of the keys have forgotten all outcomes so far.
func awaitForgetting(t *testing.T, config client.Config, keys ...string) {
	box, c := open(t, configFor(t, config.Addrs...)), dial(t, config)
	var ids []client.ID
	for _, key := range keys {
		number, err := box.Put(outbox.Write{Key: key, Ops: []client.Op{client.Add("other", 1)}})
		require.NoError(t, err)
		ids = append(ids, await(t, box, number).ID)
	}
	for _, id := range ids {
		require.EventuallyWithT(t, func(check *assert.CollectT) {
			_, err := c.Outcome(t.Context(), id)
			assert.ErrorIs(check, err, client.ErrExpired)
		}, patience, 200*time.Millisecond)
	}
}
