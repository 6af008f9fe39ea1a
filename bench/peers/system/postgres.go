package system

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/bench/peers/load"
)

// A row of writes is both the event and its completion record. Should two
// copies of an id race, its primary key fails the second one's transaction.
// Old parcels get no events, which would never be read.
const postgresSchema = `
CREATE TABLE records (key text, total bigint NOT NULL) WITH (fillfactor = 70);
INSERT INTO records SELECT 'parcel/' || ((n * %d) & 4294967295), 0 FROM generate_series(%d::bigint, %d) n;
ALTER TABLE records ADD PRIMARY KEY (key);
VACUUM (FREEZE) records;
CREATE TABLE writes (id bigint PRIMARY KEY, key text NOT NULL, total bigint NOT NULL, event bytea);
`

// postgresOne applies a write, or finds its original result.
const postgresOne = `
WITH seen AS (SELECT total FROM writes WHERE id = $1),
added AS (
	INSERT INTO records SELECT $2::text, $3::bigint WHERE NOT EXISTS (SELECT FROM seen)
	ON CONFLICT (key) DO UPDATE SET total = records.total + excluded.total RETURNING total),
noted AS (INSERT INTO writes SELECT $1, $2, total, $4 FROM added)
SELECT total, false FROM added UNION ALL SELECT total, true FROM seen`

// postgresSet does that for many writes, with one update for each key. A
// write's result is its key's new total, less the amounts that come after it.
const postgresSet = `
WITH batch AS MATERIALIZED (
	SELECT b.*, (SELECT total FROM writes WHERE id = b.id) AS seen
	FROM unnest($1::bigint[], $2::text[], $3::bigint[], $4::bytea[]) WITH ORDINALITY AS b (id, key, amount, event, place)),
added AS (
	INSERT INTO records SELECT key, sum(amount) FROM batch WHERE seen IS NULL GROUP BY key
	ON CONFLICT (key) DO UPDATE SET total = records.total + excluded.total RETURNING key, total),
fresh AS (
	SELECT place, id, key, event,
		(total + amount - sum(amount) OVER (PARTITION BY key ORDER BY place DESC))::bigint AS total
	FROM batch JOIN added USING (key) WHERE seen IS NULL),
noted AS (INSERT INTO writes SELECT id, key, total, event FROM fresh)
SELECT place, total, false FROM fresh UNION ALL SELECT place, seen, true FROM batch WHERE seen IS NOT NULL
ORDER BY place`

// postgresClient adds each write to its key's total and stores its event, in
// one transaction for each batch. The result is the new total.
type postgresClient struct {
	control *pgx.Conn
	conns   []*pgx.Conn
	batch   int
	asSet   bool
}

// The connections end with their server.
func newPostgresClient(ctx context.Context, control *pgx.Conn, settings Settings) (*postgresClient, error) {
	c := &postgresClient{control: control, batch: settings.count("batch"), asSet: settings["mode"] == "set"}
	for range settings.count("conns") {
		conn, err := pgx.ConnectConfig(ctx, control.Config())
		if err != nil {
			return nil, err
		}
		c.conns = append(c.conns, conn)
	}
	return c, nil
}

// Queues gives each connection its own keys, so that batches never wait for
// each other's row locks, or deadlock. Single writes share a plain pool.
func (c *postgresClient) Queues() int {
	if c.batch == 1 {
		return 1
	}
	return len(c.conns)
}

func (c *postgresClient) Serve(ctx context.Context, queue *load.Queue) error {
	group, ctx := errgroup.WithContext(ctx)
	for i := queue.Number; i < len(c.conns); i += c.Queues() {
		group.Go(func() error {
			for {
				batch := queue.Take(ctx, c.batch)
				if batch == nil {
					return nil
				}
				if err := c.send(ctx, c.conns[i], queue, batch); err != nil {
					return err
				}
			}
		})
	}
	return group.Wait()
}

func (c *postgresClient) send(ctx context.Context, conn *pgx.Conn, queue *load.Queue, batch []*load.Write) error {
	type answer struct {
		total     int64
		duplicate bool
	}
	var answers []answer
	var next answer
	var pipeline pgx.Batch
	if c.asSet && len(batch) > 1 {
		pipeline.Queue(postgresSet, postgresColumns(batch)...).Query(func(rows pgx.Rows) error {
			_, err := pgx.ForEachRow(rows, []any{nil, &next.total, &next.duplicate}, func() error {
				answers = append(answers, next)
				return nil
			})
			return err
		})
	} else {
		for _, w := range batch {
			pipeline.Queue(postgresOne, w.ID, w.Key.String(), w.Amount, w.Event()).QueryRow(func(row pgx.Row) error {
				err := row.Scan(&next.total, &next.duplicate)
				answers = append(answers, next)
				return err
			})
		}
	}
	// Rows arrive before the commit, so they are answers only once the pipeline has closed.
	if err := conn.SendBatch(ctx, &pipeline).Close(); err != nil {
		return err
	}
	if len(answers) != len(batch) {
		return fmt.Errorf("%w: %d answers to %d writes", load.ErrWrong, len(answers), len(batch))
	}
	for i, w := range batch {
		queue.Answer(w, answers[i].total, answers[i].duplicate)
	}
	return nil
}

func postgresColumns(batch []*load.Write) []any {
	n := len(batch)
	ids, keys, amounts, events := make([]int64, n), make([]string, n), make([]int64, n), make([][]byte, n)
	for i, w := range batch {
		ids[i], keys[i], amounts[i], events[i] = int64(w.ID), w.Key.String(), int64(w.Amount), w.Event()
	}
	return []any{ids, keys, amounts, events}
}

func (c *postgresClient) Stored(ctx context.Context) (load.Stored, error) {
	stored := load.Stored{Totals: map[string]int64{}}
	if err := checkStandbys(ctx, c.control); err != nil {
		return stored, err
	}
	if err := c.control.QueryRow(ctx, `SELECT count(*) FROM writes`).Scan(&stored.Writes); err != nil {
		return stored, err
	}
	var key string
	var total int64
	rows, _ := c.control.Query(ctx, `SELECT key, total FROM records WHERE total <> 0`) // ForEachRow returns its error.
	_, err := pgx.ForEachRow(rows, []any{&key, &total}, func() error {
		stored.Totals[key] = total
		return nil
	})
	return stored, err
}
