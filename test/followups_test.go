package test

import (
	"maps"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/load"
	"github.com/parcelwise/waybill/internal/verify/load/ledger"
)

// cash sums what the load's parcels say was collected, and what its drivers hold.
func (c cluster) cash() (collected, held int) {
	for r := range maps.Values(c.export()) {
		cents, _ := strconv.Atoi(r.Counters[ledger.FieldCash]) // Most records have none.
		if strings.Contains(r.Key, "/driver/") {
			held += cents
		} else {
			collected += cents
		}
	}
	return collected, held
}

func TestMoneyIsConservedInARestore(t *testing.T) {
	config := devcluster.Config{Nodes: 3, Shards: 16, Window: shortWindow}
	old := start(t, config)
	fresh := old.another(config)
	stopLoad := old.runLoad(func(c *load.Config) { c.FollowUps, c.Mix = true, load.Mix{Cash: 1} })
	require.Eventually(t, func() bool { _, held := old.cash(); return held > 1_000_000 }, patience, 100*time.Millisecond)

	// The cut is taken while follow-ups are queued, on their way, and done but not yet removed.
	archive := t.TempDir()
	old.Node("n3").Kill()
	begin(t, nil, "backup", "--to", archive, "--addr", old.Node("n1").Listen).succeeds()
	old.destroy()
	stopLoad()

	begin(t, nil, "restore", "--from", archive, fresh.addr()).succeeds()
	operator := &admin.Client{Addr: fresh.Node("n1").URL()}
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		status, _ := operator.Status(fresh.t.Context()) // With an error it has no shards.
		require.Equal(t, config.Shards, status.ShardsOwned)
		require.Zero(t, status.FollowUps)
		collected, held := fresh.cash()
		require.Greater(t, collected, 1_000_000)
		require.Equal(t, collected, held)
	}, patience, 100*time.Millisecond)
}
