package sink

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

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

// postgres copies a page and moves its cursor in one transaction, which fails unless the cursor is still the one that the page follows.
type postgres struct {
	conn *pgx.Conn
	// These tables' names are quoted.
	changes, cursors string
	share            Share
	cursor           string
}

func openPostgres(ctx context.Context, address string, share Share) (Sink, error) {
	config, err := pgx.ParseConfig(address)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnfit, err)
	}
	table := cmp.Or(config.RuntimeParams["table"], "waybill_changes")
	delete(config.RuntimeParams, "table")
	quote := func(name string) string { return pgx.Identifier(strings.Split(name, ".")).Sanitize() }
	p := &postgres{changes: quote(table), cursors: quote(table + "_cursors"), share: share}
	if p.conn, err = pgx.ConnectConfig(ctx, config); err != nil {
		return nil, err
	}
	if encoding := p.conn.PgConn().ParameterStatus("server_encoding"); encoding != "UTF8" && encoding != "SQL_ASCII" {
		err = fmt.Errorf("%w: the database's encoding is %s, which lacks some characters of UTF8", ErrUnfit, encoding)
	} else {
		err = p.transact(ctx, func(tx pgx.Tx) error { return p.prepare(ctx, tx) })
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

func (p *postgres) transact(ctx context.Context, work func(pgx.Tx) error) error {
	// A consumer that hangs must not keep its successor out for good.
	const begin = `BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL idle_in_transaction_session_timeout = '30s'; SET LOCAL statement_timeout = '60s'`
	return pgx.BeginTxFunc(ctx, p.conn, pgx.TxOptions{BeginQuery: begin}, work)
}

// prepare makes the tables and the share's cursor, while no other consumer does.
func (p *postgres) prepare(ctx context.Context, tx pgx.Tx) error {
	if _, err := tx.Exec(ctx, `SELECT pg_advisory_xact_lock(hashtext('waybill changes'))`); err != nil {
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
	rows, _ := tx.Query(ctx, `SELECT prefix, part, parts FROM `+p.cursors) // The rows have the error.
	shares, err := pgx.CollectRows(rows, pgx.RowToStructByPos[Share])
	if err != nil {
		return err
	}
	var filled bool
	if err := tx.QueryRow(ctx, `SELECT $1 AND EXISTS (TABLE `+p.changes+`)`, len(shares) == 0).Scan(&filled); err != nil || filled {
		return cmp.Or(err, fmt.Errorf("%w: %s has rows and %s has no cursor, so changes could come twice", ErrUnfit, p.changes, p.cursors))
	}
	s, at := p.share, slices.IndexFunc(shares, p.share.overlaps)
	switch {
	case at < 0:
		_, err = tx.Exec(ctx, `INSERT INTO `+p.cursors+` VALUES ($1, $2, $3, '')`, s.Prefix, s.Part, s.Parts)
	case shares[at] == s:
	case shares[at].Prefix == s.Prefix && s.Parts%shares[at].Parts == 0:
		// A cursor is good for any part of its share. Its old consumer finds its row gone.
		_, err = tx.Exec(ctx, fmt.Sprintf(`WITH old AS (DELETE FROM %[1]s WHERE (prefix, part, parts) = ($1, $2, $3) RETURNING *)
			INSERT INTO %[1]s SELECT prefix, generate_series(part, $4::bigint, parts), $4, cursor, through FROM old`, p.cursors),
			s.Prefix, shares[at].Part, shares[at].Parts, s.Parts)
	default:
		err = s.refuse(shares[at])
	}
	if err != nil {
		return err
	}
	return tx.QueryRow(ctx, `SELECT cursor FROM `+p.cursors+` WHERE (prefix, part, parts) = ($1, $2, $3)`, s.Prefix, s.Part, s.Parts).Scan(&p.cursor)
}

func (p *postgres) Cursor() string { return p.cursor }

func (p *postgres) Put(ctx context.Context, page *api.ChangePage) error {
	follows := p.cursor
	p.cursor = page.Cursor
	return p.transact(ctx, func(tx pgx.Tx) error {
		if len(page.Changes) > 0 {
			if _, err := p.conn.PgConn().CopyFrom(ctx, newRows(page), fmt.Sprintf(copyChanges, p.changes)); err != nil {
				return err
			}
		}
		// This comes last, so that the row is locked only for a moment.
		moved, err := tx.Exec(ctx, `UPDATE `+p.cursors+` SET cursor = $5, through = nullif($6, timestamptz 'epoch') WHERE (prefix, part, parts, cursor) = ($1, $2, $3, $4)`,
			p.share.Prefix, p.share.Part, p.share.Parts, follows, page.Cursor, time.UnixMicro(int64(page.Through)))
		if err == nil && moved.RowsAffected() != 1 {
			return ErrOvertaken
		}
		return err
	})
}

func (p *postgres) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = p.conn.Close(ctx) // The server undoes what is not committed.
}
