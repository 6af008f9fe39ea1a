package sink

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
)

// declareSearch also yields a row for every so many that it has passed, which tells a long search from a silent connection.
const declareSearch = `DECLARE search NO SCROLL CURSOR FOR SELECT ours FROM (
	SELECT shard %% $1::bigint = $2 AND (starts_with(key COLLATE "C", $3) OR starts_with(key COLLATE "C", $4)) AS ours, row_number() OVER () AS n FROM %s
	) AS numbered WHERE ours OR n %% 50000 = 0`

// hasRows reports whether the table has any of the share's. It may have to read them all, so only its steps have a time limit, and it keeps no other consumer out.
func (p *postgres) hasRows(ctx context.Context) (found bool, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	patience := time.AfterFunc(p.pageTime, func() {
		cancel(fmt.Errorf("%w: looking for earlier changes in %s: no answer for %v", ErrUnfinished, p.changes, p.pageTime))
	})
	defer patience.Stop()
	s, garbled := p.share, p.garble(ctx, p.share.Prefix)
	err := p.transact(ctx, func(tx pgx.Tx) error {
		// The server's own limit comes later, so that a slow step always counts as unfinished.
		_, err := tx.Exec(ctx, fmt.Sprintf(`SET LOCAL statement_timeout = %d`, 2*p.pageTime.Milliseconds()))
		if err == nil {
			_, err = tx.Exec(ctx, fmt.Sprintf(declareSearch, p.changes), s.Parts, s.Part%s.Parts, s.Prefix, garbled)
		}
		for err == nil && !found {
			err = tx.QueryRow(ctx, `FETCH search`).Scan(&found)
			patience.Reset(p.pageTime)
		}
		if errors.Is(err, pgx.ErrNoRows) {
			return nil
		}
		return err
	})
	if ctx.Err() != nil {
		return false, context.Cause(ctx)
	}
	return found, err
}
