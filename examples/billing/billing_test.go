package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/devcluster/devtest"
)

const (
	// asExample makes the test's program run as the example's.
	asExample = "BILLING_TEST_AS_EXAMPLE"
	// patience is far longer than anything should take.
	patience = 90 * time.Second
)

var binary string

func TestMain(m *testing.M) {
	if os.Getenv(asExample) != "" {
		main()
		return
	}
	devtest.Main(m, &binary)
}

func TestEachDeliveryIsBilledOnceWhileProcessesAreKilled(t *testing.T) {
	const drivers, kills = 4, 30
	cluster, err := devcluster.Start(t.Context(), devcluster.Config{Dir: t.TempDir(), Binary: binary, Shards: 8})
	require.NoError(t, err)
	defer cluster.Close()
	c, err := client.Dial(t.Context(), client.Config{Name: "scanner", Addrs: cluster.Addresses()})
	require.NoError(t, err)
	defer c.Close()
	path := filepath.Join(t.TempDir(), "billing.db")
	db, err := open(path)
	require.NoError(t, err)
	defer db.Close()
	_, err = savedCursor(t.Context(), db)
	require.NoError(t, err)

	var delivered [drivers][]delivery
	var scanners sync.WaitGroup
	var enough atomic.Bool
	for i := range drivers {
		scanners.Go(func() { delivered[i] = drive(t, c, fmt.Sprint(i), &enough) })
	}
	for kill := 1; kill <= kills || countInvoices(db) < 3*keptEvents; kill++ {
		stop, before := startBilling(t, cluster, path), countInvoices(db)
		grows := func() bool { return countInvoices(db) > before }
		require.Eventually(t, grows, patience, time.Millisecond)
		if kill%10 == 5 {
			// The process must find the feed's next owner by itself.
			route, err := c.Route(t.Context(), feedKey)
			require.NoError(t, err)
			cluster.Node(route.Owner).Kill()
			before = countInvoices(db) + 20
			require.Eventually(t, grows, patience, time.Millisecond)
			require.NoError(t, cluster.Node(route.Owner).Restart())
			require.NoError(t, cluster.WaitReady(t.Context()))
		}
		time.Sleep(rand.N(20 * time.Millisecond))
		stop()
	}
	enough.Store(true)
	scanners.Wait()

	defer startBilling(t, cluster, path)()
	require.EventuallyWithT(t, func(check *assert.CollectT) {
		for i, want := range delivered {
			require.ElementsMatch(check, want, invoicesOf(check, db, fmt.Sprint(i)))
			cash := int64(0)
			for _, d := range want {
				cash += d.Cents
			}
			driver, err := c.Get(t.Context(), fmt.Sprint("driver/", i))
			require.NoError(check, err)
			require.Equal(check, cash, driver.Counters["cash_cents"])
		}
		_, err = c.History(t.Context(), feedKey, feedField, 1, 1)
		require.ErrorIs(check, err, client.ErrLostPlace, "the feed is trimmed")
	}, patience, 100*time.Millisecond)
	t.Logf("%d invoices", countInvoices(db))
}

// drive delivers one parcel after another, and taps each twice.
func drive(t *testing.T, c *client.Client, driver string, enough *atomic.Bool) (delivered []delivery) {
	for ctx := t.Context(); !enough.Load() && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		d := delivery{Parcel: fmt.Sprint(driver, "-", len(delivered)), Driver: driver, Cents: 1 + rand.Int64N(10_000)}
		first, second := deliver(ctx, c, d), deliver(ctx, c, d)
		if !errors.Is(second, context.Canceled) {
			assert.NoError(t, first)
			assert.ErrorIs(t, second, client.ErrNotApplied)
		}
		delivered = append(delivered, d)
	}
	return delivered
}

func startBilling(t *testing.T, cluster *devcluster.Cluster, path string) (kill func()) {
	process := exec.CommandContext(t.Context(), os.Args[0], "-addr", strings.Join(cluster.Addresses(), ","), "bill", path)
	process.Env, process.Stderr = append(os.Environ(), asExample+"=1"), os.Stderr
	require.NoError(t, process.Start())
	return func() {
		require.NoError(t, process.Process.Kill())
		require.ErrorContains(t, process.Wait(), "killed", "it must not end by itself")
	}
}

func countInvoices(db *sql.DB) (count int) {
	_ = db.QueryRow(`SELECT count(*) FROM invoices`).Scan(&count) // The caller asks again.
	return count
}

func invoicesOf(t require.TestingT, db *sql.DB, driver string) (invoices []delivery) {
	rows, err := db.Query(`SELECT parcel, driver, cents FROM invoices WHERE driver = ?`, driver)
	require.NoError(t, err)
	defer rows.Close()
	for rows.Next() {
		var d delivery
		require.NoError(t, rows.Scan(&d.Parcel, &d.Driver, &d.Cents))
		invoices = append(invoices, d)
	}
	require.NoError(t, rows.Err())
	return invoices
}
