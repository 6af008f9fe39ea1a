package test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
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

func keyIn(shard uint32, shards int, prefix string) string {
	for i := 0; ; i++ {
		if key := fmt.Sprint(prefix, i); api.ShardOf(key, shards) == shard {
			return key
		}
	}
}

func TestARecoveryCountsLostFollowUpsThoughAShardIsGone(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c := start(t, devcluster.Config{Nodes: 6, Shards: 3, Window: shortWindow})
	// Shard 2 stays where it began, so no other disk has ever had it.
	var lost, left []*devcluster.Node
	began := c.whereabouts()
	for id, name := range began.Names {
		if slices.Contains(began.Shards[2].Placement, id) {
			lost = append(lost, c.Node(name))
		} else {
			left = append(left, c.Node(name))
		}
	}
	survivor, asked := left[0], left[1]
	do := func(args ...string) *verb { return begin(t, nil, append(args, "--addr", asked.Listen)...) }
	move := func(shard string, to ...*devcluster.Node) {
		do("shard", "move", shard, "--to", to[0].Name+","+to[1].Name+","+to[2].Name).succeeds()
	}
	move("2", lost...)
	move("0", lost[0], lost[1], survivor)
	move("1", asked, left[2], survivor)
	library, err := client.Dial(t.Context(), client.Config{Name: "scanner", Addrs: []string{asked.Listen}})
	require.NoError(t, err)
	defer library.Close()

	survivor.Kill()
	driver := keyIn(1, 3, "driver/")
	for _, source := range []uint32{0, 2} {
		_, err = library.WriteThen(t.Context(), keyIn(source, 3, "parcel/"), []client.Op{client.Add("cod_cents", 1)}, client.Then(driver, client.Add("cash", 1)))
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool { return c.record(asked, driver).Counters["cash"] == "2" }, patience, 10*time.Millisecond)
	c.loseDisks(lost)

	recovery := do("shard", "recover", "--accept-loss")
	recovery.fails("1 shards have no replica left, such as shard 2")
	recovery.says("0 have lost their effects, 2 have lost their writes")

	list := do("refused", "list")
	list.fails("leaves out shards [2]")
	list.says("1 from shard 0 to shard 1")
	list.says("1 from shard 2 to shard 1")
}

// TestTheRefusedListGivesADeadShardSecondsOnly in cmd/waybill judges how long this takes, in virtual time.
func TestTheListOfRefusedFollowUpsPassesOverADeadShard(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 3, Shards: 3, Replicas: 1})
	for shard, node := range c.Nodes() {
		begin(t, nil, "shard", "move", fmt.Sprint(shard), "--to", node.Name, c.addr()).succeeds()
	}
	library, err := client.Dial(t.Context(), client.Config{Name: "scanner", Addrs: []string{c.Node("n1").Listen}})
	require.NoError(t, err)
	defer library.Close()
	var drivers []string
	for shard := range uint32(2) {
		driver := keyIn(shard, 3, "driver/")
		_, err = library.Write(t.Context(), driver, client.Add("cash", math.MaxInt64))
		require.NoError(t, err)
		_, err = library.WriteThen(t.Context(), keyIn(1-shard, 3, "parcel/"), []client.Op{client.Add("cod_cents", 1)}, client.Then(driver, client.Add("cash", 1)))
		require.NoError(t, err)
		require.Eventually(t, func() bool { return strings.Contains(c.verb(c.Node("n1"), "refused", "list"), driver) }, patience, 100*time.Millisecond)
		drivers = append(drivers, driver)
	}

	c.Node("n3").Kill()
	list := begin(t, nil, "refused", "list", "--addr", c.Node("n1").Listen)
	list.fails("leaves out shards [2]")
	for _, driver := range drivers {
		list.says(driver)
	}
}

func TestARecoveryListsTheFollowUpsThatItCost(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 5, Shards: 2, Window: shortWindow})
	survivor, n2, n3, n4 := c.Node("n1"), c.Node("n2"), c.Node("n3"), c.Node("n4")
	do := func(args ...string) string { return begin(t, nil, append(args, "--addr", n4.Listen)...).succeeds() }
	do("shard", "move", "0", "--to", "n2,n3,n1")
	do("shard", "move", "1", "--to", "n4,n5,n1")
	library, err := client.Dial(t.Context(), client.Config{Name: "scanner", Addrs: []string{n4.Listen}})
	require.NoError(t, err)
	defer library.Close()
	paid := [2]int{}
	pay := func(from, to uint32, times int) {
		driver := keyIn(to, 2, "driver/")
		for range times {
			_, err := library.WriteThen(t.Context(), keyIn(from, 2, "parcel/"), []client.Op{client.Add("cod_cents", 1)},
				client.Then(driver, client.Add("cash", 1), client.Append("history", "paid")))
			require.NoError(t, err)
		}
		paid[to] += times
		require.Eventually(t, func() bool { return c.record(n4, driver).Counters["cash"] == strconv.Itoa(paid[to]) }, patience, 10*time.Millisecond)
		require.Eventually(t, func() bool {
			status, err := (&admin.Client{Addr: n4.URL()}).Status(t.Context())
			return err == nil && status.ShardsOwned == 2 && status.FollowUps.Queued == 0
		}, patience, 50*time.Millisecond)
	}
	// With n3 down, the survivor is part of shard 0's majority.
	n3.Kill()
	pay(0, 1, 2)
	pay(1, 0, 2)
	// A shard's next follow-up takes the slot of its last, which could otherwise be sent again.
	pay(0, 0, 1)
	history := "/v1/history?field=history&key=" + keyIn(0, 2, "driver/")
	cursor := c.settle(n4, history+"&cursor=new", nil).Cursor
	c.restart(n3)
	survivor.Kill()
	pay(0, 1, 3)
	pay(1, 0, 5)
	pay(1, 1, 1)
	cursor = c.settle(n4, history+"&cursor="+cursor, nil).Cursor

	for _, lost := range []*devcluster.Node{n2, n3} {
		lost.Kill()
		require.NoError(t, lost.Wipe())
	}
	for _, node := range []*devcluster.Node{survivor, n2, n3} {
		require.NoError(t, node.Restart())
	}
	require.Eventually(t, func() bool { return len(c.whereabouts().Addrs) == 5 }, patience, 50*time.Millisecond)
	require.Contains(t, do("shard", "recover", "--accept-loss"), "5 have lost their effects, 3 have lost their writes, and 0 are in doubt")
	list := do("refused", "list")
	require.Contains(t, list, "lost their writes in a forced recovery: 3 from shard 0 to shard 1, written after 20")
	require.Contains(t, list, "lost them in a forced recovery: 5 from shard 1 to shard 0, written after 20")
	// The reader has seen 8 events, and 3 are left. The survivor may not know that all of those committed.
	rewound := c.settle(n4, history+"&cursor="+cursor, nil)
	require.Equal(t, "REWOUND", rewound.Cause)
	require.Contains(t, []string{"", "1", "2", "3"}, rewound.Position)

	paid[0] -= 5
	pay(0, 1, 1)
	pay(1, 0, 1)
}
