package sink

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"regexp"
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
	createCursors = `CREATE TABLE %s (
		prefix text, part bigint, parts bigint, cursor text NOT NULL, through timestamptz, PRIMARY KEY (prefix, part, parts))`
)

var changeColumns = []string{"lineage", "shard", "position", "time", "key", "kind", "client", "seq", "ops", "results", "record", "original"}

// postgres copies a page and moves its cursor in one transaction, which fails unless the cursor is still the one that the page follows.
type postgres struct {
	conn    *pgx.Conn
	changes pgx.Identifier
	// cursors is quoted.
	cursors string
	share   Share
	cursor  string
}

func openPostgres(ctx context.Context, address string, share Share) (Sink, error) {
	config, err := pgx.ParseConfig(address)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnfit, err)
	}
	table := cmp.Or(config.RuntimeParams["table"], "waybill_changes")
	delete(config.RuntimeParams, "table")
	p := &postgres{changes: strings.Split(table, "."), cursors: pgx.Identifier(strings.Split(table+"_cursors", ".")).Sanitize(), share: share}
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
	for create, table := range map[string]string{createChanges: p.changes.Sanitize(), createCursors: p.cursors} {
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
			var r row
			rows := pgx.CopyFromSlice(len(page.Changes), func(i int) ([]any, error) { return r.of(page.Lineage, page.Changes[i]), nil })
			if _, err := tx.CopyFrom(ctx, p.changes, changeColumns, rows); err != nil {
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

// A row is the space for one change's values.
type row struct {
	values [12]any
	json   [3][]byte
}

// escapes matches those in JSON that could be taken for a NUL's.
var escapes = regexp.MustCompile(`\\\\|\\u0000`)

func (r *row) of(lineage string, c *api.Change) []any {
	const client, seq, firstJSON, original = 6, 7, 8, 11
	// PostgreSQL has no NUL in any text. It becomes U+FFFD, and the change is then also kept as it was.
	hasNUL := strings.ContainsRune(c.Key, 0) || strings.ContainsRune(c.Client, 0)
	r.values = [12]any{lineage, c.Shard, int64(c.Position), time.UnixMicro(int64(c.Time)), strings.ReplaceAll(c.Key, "\x00", "\uFFFD"), c.Kind.String()}
	r.json = [3][]byte{r.json[0][:0], r.json[1][:0], r.json[2][:0]}
	if c.Client != "" {
		r.values[client], r.values[seq] = strings.ReplaceAll(c.Client, "\x00", "\uFFFD"), int64(c.Seq)
		r.json[0], r.json[1] = c.AppendOpsJSON(r.json[0]), c.AppendResultsJSON(r.json[1])
	} else if c.Record != nil {
		r.json[2] = c.Record.AppendJSON(r.json[2])
	}
	for i, text := range r.json {
		if bytes.Contains(text, []byte(`\u0000`)) {
			text = escapes.ReplaceAllFunc(text, func(escape []byte) []byte {
				if escape[1] == '\\' {
					return escape
				}
				hasNUL = true
				return []byte("\uFFFD")
			})
		}
		if len(text) > 0 {
			r.values[firstJSON+i] = text
		}
	}
	if hasNUL {
		r.values[original] = string(c.AppendJSON(nil))
	}
	return r.values[:]
}
