package main

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"

	_ "modernc.org/sqlite"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

// No key keeps an invoice from being written twice. The cursor alone does that.
const schema = `
CREATE TABLE IF NOT EXISTS invoices (parcel TEXT NOT NULL, driver TEXT NOT NULL, cents INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS cursors (feed TEXT PRIMARY KEY, cursor TEXT NOT NULL);`

// The feed is trimmed to between one and two times this many events, so that a database from a recent backup can catch up.
const keptEvents = 100

func open(path string) (*sql.DB, error) {
	return sql.Open("sqlite", "file:"+path+"?_pragma=busy_timeout(60000)&_pragma=journal_mode(WAL)&_pragma=synchronous(FULL)")
}

// bill writes an invoice for each delivery, until ctx ends.
func bill(ctx context.Context, c *client.Client, path string) error {
	db, err := open(path)
	if err != nil {
		return err
	}
	defer db.Close()
	cursor, err := savedCursor(ctx, db)
	if err != nil {
		return err
	}
	consumer, trimmed := c.Consume(feedKey, feedField, cursor), uint64(0)
	for {
		page, err := consumer.Next(ctx)
		if err != nil {
			return err // After client.ErrLostPlace, a person must decide where to go on.
		}
		if err := save(ctx, db, cursor, page); err != nil {
			return err
		}
		cursor = page.Cursor
		if last := page.Events[len(page.Events)-1].Position; last >= trimmed+2*keptEvents {
			trimmed = last - keptEvents
			if _, err := c.Write(ctx, feedKey, client.Trim(feedField, trimmed+1)); err != nil {
				return err
			}
		}
	}
}

func savedCursor(ctx context.Context, db *sql.DB) (cursor string, err error) {
	if _, err := db.ExecContext(ctx, schema); err != nil {
		return "", err
	}
	if _, err := db.ExecContext(ctx, `INSERT OR IGNORE INTO cursors VALUES (?, '')`, feedKey); err != nil {
		return "", err
	}
	err = db.QueryRowContext(ctx, `SELECT cursor FROM cursors WHERE feed = ?`, feedKey).Scan(&cursor)
	return cursor, err
}

var errOvertaken = errors.New("another process is billing this feed")

// save commits a page's invoices together with its cursor. It moves the cursor only
// from where this process found it, so two that run by mistake cannot both bill a page.
func save(ctx context.Context, db *sql.DB, from string, page *api.HistoryPage) error {
	tx, err := db.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer tx.Rollback()
	moved, err := tx.ExecContext(ctx, `UPDATE cursors SET cursor = ? WHERE feed = ? AND cursor = ?`, page.Cursor, feedKey, from)
	if err != nil {
		return err
	}
	if count, err := moved.RowsAffected(); count != 1 {
		return errors.Join(errOvertaken, err)
	}
	for _, event := range page.Events {
		var d delivery
		if err := json.Unmarshal([]byte(event.Event), &d); err != nil {
			return err
		}
		if _, err := tx.ExecContext(ctx, `INSERT INTO invoices VALUES (?, ?, ?)`, d.Parcel, d.Driver, d.Cents); err != nil {
			return err
		}
	}
	return tx.Commit()
}
