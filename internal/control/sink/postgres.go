package sink

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/parcelwise/waybill/api"
)

// The table of changes has no index, as each would slow the copying. Users add those that their queries need.
const (
	createChanges = `CREATE TABLE %s (
		lineage text NOT NULL, shard integer NOT NULL, position bigint NOT NULL, time timestamptz NOT NULL, key text NOT NULL,
		kind text NOT NULL, client text, seq bigint, ops jsonb, results jsonb, record jsonb, original text)`
	copyChanges   = `COPY %s (lineage, shard, position, time, key, kind, client, seq, ops, results, record, original) FROM STDIN (FORMAT binary)`
	createCursors = `CREATE TABLE %s (
		prefix text, part bigint, parts bigint, cursor text NOT NULL, through timestamptz, PRIMARY KEY (prefix, part, parts))`
)

// maxNameSize is where PostgreSQL cuts a name short.
const maxNameSize = 63

// postgres copies a page and moves its cursor in one transaction, which fails unless the cursor is still the one that the page follows.
type postgres struct {
	conn     *pgx.Conn
	pageTime time.Duration
	// These tables' names are quoted.
	changes, cursors string
	share            Share
	cursor           string
	// hasRow is set once the share has its own among the cursors.
	hasRow bool
}

func openPostgres(ctx context.Context, address string, share Share, pageTime time.Duration) (Sink, error) {
	config, err := pgx.ParseConfig(address)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnfit, err)
	}
	if err := checkUnheeded(config); err != nil {
		return nil, err
	}
	// A named statement would outlive this client on a pooler's connection, and stop the next one.
	config.DefaultQueryExecMode = pgx.QueryExecModeExec
	table := cmp.Or(config.RuntimeParams["table"], "waybill_changes")
	delete(config.RuntimeParams, "table")
	if len(table[strings.LastIndex(table, ".")+1:]) >= maxNameSize {
		return nil, fmt.Errorf("%w: the table's name must be under %d bytes, or that of its cursors would be cut to the same", ErrUnfit, maxNameSize)
	}
	p := &postgres{pageTime: pageTime, changes: quote(table), cursors: quote(table + "_cursors"), share: share}
	connecting, cancel := context.WithTimeout(ctx, pageTime)
	defer cancel()
	if p.conn, err = pgx.ConnectConfig(connecting, config); err != nil {
		return nil, err
	}
	if encoding := p.conn.PgConn().ParameterStatus("server_encoding"); encoding != "UTF8" && encoding != "SQL_ASCII" {
		err = fmt.Errorf("%w: the database's encoding is %s, which lacks some characters of UTF8", ErrUnfit, encoding)
	} else if err = p.prepare(ctx, table); err == nil && p.cursor == "" {
		err = p.checkNew(ctx, table)
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

func quote(table string) string { return pgx.Identifier(strings.Split(table, ".")).Sanitize() }

// checkUnheeded refuses the settings by which psql would choose or refuse a server, and which pgx passes over in silence. In a URL, the server refuses them.
func checkUnheeded(config *pgx.ConnConfig) error {
	for _, name := range []string{"PGSSLCRL", "PGSSLCRLDIR", "PGHOSTADDR", "PGREQUIREPEER", "PGREQUIRESSL", "PGSSLMINPROTOCOLVERSION", "PGGSSENCMODE"} {
		// Go asks for TLS 1.2 anyway.
		if value := os.Getenv(name); !slices.Contains([]string{"", "0", "disable", "prefer", "TLSv1", "TLSv1.1", "TLSv1.2"}, value) {
			return fmt.Errorf("%w: %s is set, and unlike psql this program can't heed it", ErrUnfit, name)
		}
	}
	if config.TLSConfig == nil && !slices.ContainsFunc(config.Fallbacks, func(f *pgconn.FallbackConfig) bool { return f.TLSConfig != nil }) {
		return nil
	}
	home, _ := os.UserHomeDir()
	list := filepath.Join(home, ".postgresql", "root.crl")
	if _, err := os.Stat(list); err == nil {
		return fmt.Errorf("%w: unlike psql, this program can't heed %s", ErrUnfit, list)
	}
	return nil
}

func (p *postgres) transact(ctx context.Context, work func(pgx.Tx) error) error {
	// A consumer that hangs must not keep its successor out for good. A database or a role may give its sessions any encoding.
	const begin = `BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL client_encoding = 'UTF8';
		SET LOCAL idle_in_transaction_session_timeout = '30s'; SET LOCAL statement_timeout = %d`
	return pgx.BeginTxFunc(ctx, p.conn, pgx.TxOptions{BeginQuery: fmt.Sprintf(begin, p.pageTime.Milliseconds())}, work)
}

// lockShares keeps other consumers from making tables and adding cursors, until the transaction ends.
const lockShares = `SELECT pg_advisory_xact_lock(hashtext('waybill changes'))`

// prepare makes the tables, and finds the share's cursor.
func (p *postgres) prepare(ctx context.Context, table string) error {
	ctx, cancel := context.WithTimeout(ctx, p.pageTime)
	defer cancel()
	garbled, garbledTable := p.garble(ctx, p.share.Prefix), p.garble(ctx, table)
	return p.transact(ctx, func(tx pgx.Tx) error {
		if err := checkGarbledTable(ctx, tx, table, garbledTable); err != nil {
			return err
		}
		if err := p.makeTables(ctx, tx); err != nil {
			return err
		}
		if garbled != p.share.Prefix {
			if _, err := tx.Exec(ctx, `UPDATE `+p.cursors+` SET prefix = $1 WHERE prefix = $2`, p.share.Prefix, garbled); err != nil {
				return err
			}
		}
		found, _, err := p.findCursor(ctx, tx)
		p.cursor, p.hasRow = found.Cursor, found.Share == p.share
		return err
	})
}

// checkNew refuses a share that has rows and no cursor.
func (p *postgres) checkNew(ctx context.Context, table string) error {
	hasRows, err := p.hasRows(ctx)
	if err != nil || !hasRows {
		return err
	}
	// Another consumer may just have committed its first page.
	if err := p.prepare(ctx, table); err != nil || p.cursor != "" {
		return err
	}
	return p.share.refuseOrphans(p.changes, p.cursors)
}

// garble returns text as the program of format 5 stored it, which sent it in the session's encoding. If that fails here, it failed then, and nothing was stored.
func (p *postgres) garble(ctx context.Context, text string) string {
	garbled := []byte(text)
	_ = p.conn.QueryRow(ctx, `SELECT convert_to($1, 'UTF8')`, text).Scan(&garbled)
	return string(garbled)
}

// checkGarbledTable refuses to start afresh beside the tables that the program of format 5 made for the same URL.
func checkGarbledTable(ctx context.Context, tx pgx.Tx, table, garbled string) error {
	if garbled == table {
		return nil
	}
	for _, ending := range []string{"", "_cursors"} {
		var left bool
		err := tx.QueryRow(ctx, `SELECT to_regclass($1) IS NULL AND to_regclass($2) IS NOT NULL`, quote(table+ending), quote(garbled+ending)).Scan(&left)
		if err != nil {
			return err
		}
		if left {
			return fmt.Errorf("%w: an earlier release garbled the name %q, and copied to %q. To go on from there, put table=%s in the URL, "+
				"or use ALTER TABLE ... RENAME TO ... to name that table %[2]q, and the one that ends in _cursors %[5]q", ErrUnfit, table, garbled, url.QueryEscape(garbled), table+"_cursors")
		}
	}
	return nil
}

func (p *postgres) makeTables(ctx context.Context, tx pgx.Tx) error {
	if _, err := tx.Exec(ctx, lockShares); err != nil {
		return err
	}
	// IF NOT EXISTS would need the right to create tables even where they exist.
	for create, table := range map[string]string{createChanges: p.changes, createCursors: p.cursors} {
		var missing bool
		err := tx.QueryRow(ctx, `SELECT to_regclass($1) IS NULL`, table).Scan(&missing)
		if missing {
			_, err = tx.Exec(ctx, fmt.Sprintf(create, table))
		}
		if err != nil {
			return err
		}
	}
	var orphaned bool
	if err := tx.QueryRow(ctx, `SELECT NOT EXISTS (TABLE `+p.cursors+`) AND EXISTS (TABLE `+p.changes+`)`).Scan(&orphaned); err != nil || !orphaned {
		return err
	}
	return p.share.refuseOrphans(p.changes, p.cursors)
}

type cursorRow struct {
	Share
	Cursor string
}

// findCursor returns the row that the share goes on from: its own, that of a share which it is a part of, or none.
// Rows with an empty cursor have brought no change, and so bar nobody.
func (p *postgres) findCursor(ctx context.Context, tx pgx.Tx) (found cursorRow, empty []Share, _ error) {
	rows, _ := tx.Query(ctx, `SELECT prefix, part, parts, cursor FROM `+p.cursors) // The rows have the error.
	all, err := pgx.CollectRows(rows, pgx.RowToStructByPos[cursorRow])
	for _, row := range all {
		switch s := p.share; {
		case !s.overlaps(row.Share):
		case row.Cursor == "":
			empty = append(empty, row.Share)
		case row.Prefix == s.Prefix && s.Parts%row.Parts == 0:
			found = row
		default:
			return found, nil, s.refuse(row.Share)
		}
	}
	return found, empty, err
}

// addRow gives the share a cursor of its own, if it has none.
func (p *postgres) addRow(ctx context.Context, tx pgx.Tx) error {
	if _, err := tx.Exec(ctx, lockShares); err != nil {
		return err
	}
	found, empty, err := p.findCursor(ctx, tx)
	if err != nil || found.Share == p.share {
		return err
	}
	var edits pgx.Batch
	remove := `DELETE FROM ` + p.cursors + ` WHERE (prefix, part, parts) = ($1, $2, $3)`
	for _, s := range empty {
		edits.Queue(remove+` AND cursor = ''`, s.Prefix, s.Part, s.Parts).Exec(changedOne)
	}
	if s := p.share; found.Cursor == "" {
		edits.Queue(`INSERT INTO `+p.cursors+` VALUES ($1, $2, $3, '')`, s.Prefix, s.Part, s.Parts)
	} else {
		// A cursor is good for any part of its share. Its old consumer finds its row gone.
		edits.Queue(`WITH old AS (`+remove+` RETURNING *) INSERT INTO `+p.cursors+`
			SELECT prefix, generate_series(part, $4::bigint, parts), $4, cursor, through FROM old`, s.Prefix, found.Part, found.Parts, s.Parts)
	}
	return tx.SendBatch(ctx, &edits).Close()
}

func (p *postgres) Cursor() string { return p.cursor }

func (p *postgres) Put(ctx context.Context, page *api.ChangePage) error {
	follows, hasRow := p.cursor, p.hasRow
	p.cursor, p.hasRow = page.Cursor, true
	if !hasRow && follows != "" {
		// A split commits by itself. While the old consumer runs, its cursor may never be the one that this page follows.
		if err := p.transact(ctx, func(tx pgx.Tx) error { return p.addRow(ctx, tx) }); err != nil {
			return err
		}
	}
	return p.transact(ctx, func(tx pgx.Tx) error {
		if len(page.Changes) > 0 {
			if _, err := p.conn.PgConn().CopyFrom(ctx, newRows(page), fmt.Sprintf(copyChanges, p.changes)); err != nil {
				return err
			}
		}
		// These come last, so that their locks are held only for a moment.
		if !hasRow && follows == "" {
			if err := p.addRow(ctx, tx); err != nil {
				return err
			}
		}
		moved, err := tx.Exec(ctx, `UPDATE `+p.cursors+` SET cursor = $5, through = nullif($6, timestamptz 'epoch') WHERE (prefix, part, parts, cursor) = ($1, $2, $3, $4)`,
			p.share.Prefix, p.share.Part, p.share.Parts, follows, page.Cursor, time.UnixMicro(int64(page.Through)))
		return cmp.Or(err, changedOne(moved))
	})
}

func changedOne(done pgconn.CommandTag) error {
	if done.RowsAffected() != 1 {
		return ErrOvertaken
	}
	return nil
}

func (p *postgres) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = p.conn.Close(ctx) // The server undoes what is not committed.
}
