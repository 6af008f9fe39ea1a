package system

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"github.com/parcelwise/waybill/bench/internal/transfers"
	"github.com/parcelwise/waybill/bench/peers/host"
)

// A row of transfers is a completion record, with the new totals of both records.
const transfersSchema = `CREATE TABLE transfers (id bigint PRIMARY KEY, totals bigint[] NOT NULL)`

// transferOne applies a transfer, or finds its original results. Rows are locked in the order
// of their keys, so nothing deadlocks. That puts the busy record last, and so keeps its lock shortest.
const transferOne = `
WITH seen AS (SELECT totals FROM transfers WHERE id = $1),
added AS (
	INSERT INTO records SELECT * FROM (VALUES ($2::text, 1), ($3::text, -1)) v WHERE NOT EXISTS (SELECT FROM seen) ORDER BY 1
	ON CONFLICT (key) DO UPDATE SET total = records.total + excluded.total RETURNING total),
noted AS (INSERT INTO transfers SELECT $1, array_agg(total) FROM added HAVING count(*) > 0 RETURNING totals)
SELECT totals FROM noted UNION ALL SELECT totals FROM seen`

// transferSet does that for many transfers, with one update for each key.
const transferSet = `
WITH batch AS MATERIALIZED (
	SELECT b.*, (SELECT totals FROM transfers WHERE id = b.id) AS seen
	FROM unnest($1::bigint[], $2::text[], $3::text[]) AS b (id, own, other)),
changes AS (
	SELECT id, own AS key, 1 AS amount FROM batch WHERE seen IS NULL
	UNION ALL SELECT id, other, -1 FROM batch WHERE seen IS NULL),
added AS (
	INSERT INTO records SELECT key, sum(amount) FROM changes GROUP BY key ORDER BY key
	ON CONFLICT (key) DO UPDATE SET total = records.total + excluded.total RETURNING key, total),
results AS (
	SELECT id, total + amount - sum(amount) OVER (PARTITION BY key ORDER BY id DESC) AS total
	FROM changes JOIN added USING (key)),
noted AS (INSERT INTO transfers SELECT id, array_agg(total) FROM results GROUP BY id RETURNING totals)
SELECT totals FROM noted UNION ALL SELECT seen FROM batch WHERE seen IS NOT NULL`

type transfer struct {
	id         int64
	own, other string
	done       chan error
}

// PostgresTransfers sends the load to a new cluster, and checks that the records add up afterwards.
func PostgresTransfers(ctx context.Context, trial Trial, load *transfers.Load) error {
	if err := installPostgres(ctx); err != nil {
		return err
	}
	servers := &host.Servers{Dir: trial.Dir, CPUs: trial.ServerCPUs}
	defer servers.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	started, err := startPostgres(ctx, trial, servers)
	if err != nil {
		return err
	}
	c := started.(*postgresClient)
	if _, err := c.control.Exec(ctx, transfersSchema); err != nil {
		return err
	}
	queues := make([]chan transfer, c.Queues())
	for i := range queues {
		queues[i] = make(chan transfer, load.Clients)
	}
	for i, conn := range c.conns {
		go c.serveTransfers(ctx, conn, queues[i%len(queues)])
	}
	var sent atomic.Int64
	seed := maphash.MakeSeed()
	totals, err := load.Run(ctx, func(_ context.Context, _ int, own, other string) error {
		t := transfer{sent.Add(1), own, other, make(chan error, 1)}
		busy := max(own, other) // A truck's key sorts after a bag's.
		queues[maphash.String(seed, busy)%uint64(len(queues))] <- t
		return <-t.done
	})
	if err != nil {
		return err
	}
	maps.DeleteFunc(totals, func(_ string, total int64) bool { return total == 0 })
	stored, err := c.Stored(ctx)
	if err == nil && !maps.Equal(stored.Totals, totals) {
		err = errors.New("the records do not add up")
	}
	return err
}

// serveTransfers puts whatever is waiting into one transaction, until ctx ends.
func (c *postgresClient) serveTransfers(ctx context.Context, conn *pgx.Conn, queue chan transfer) {
	for {
		var batch []transfer
		select {
		case first := <-queue:
			batch = append(batch, first)
		case <-ctx.Done():
			return
		}
		for len(batch) < c.batch && len(queue) > 0 { // Only single transfers share a queue.
			batch = append(batch, <-queue)
		}
		err := sendTransfers(ctx, conn, batch)
		for _, t := range batch {
			t.done <- err
		}
	}
}

func sendTransfers(ctx context.Context, conn *pgx.Conn, batch []transfer) error {
	statement, args := transferOne, []any{batch[0].id, batch[0].own, batch[0].other}
	if len(batch) > 1 {
		var ids []int64
		var own, other []string
		for _, t := range batch {
			ids, own, other = append(ids, t.id), append(own, t.own), append(other, t.other)
		}
		statement, args = transferSet, []any{ids, own, other}
	}
	tag, err := conn.Exec(ctx, statement, args...)
	if err == nil && tag.RowsAffected() != int64(len(batch)) {
		err = fmt.Errorf("%d answers to %d transfers", tag.RowsAffected(), len(batch))
	}
	return err
}
