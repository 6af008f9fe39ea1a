// Package balancer keeps the map's placements good. One node, elected through
// the catalog, surveys the cluster, asks the planner what to change, and makes
// that edit. Owners do the moving, so a balancer may die at any step.
package balancer

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// Defaults for Config.
const (
	DefaultReplaceAfter = 5 * time.Minute
	DefaultMovesPerNode = 16
)

// Config tunes the balancer. Zero values stand for the defaults.
type Config struct {
	// ReplaceAfter is how long a node may be silent, or stuck, before its replicas are
	// rebuilt elsewhere.
	ReplaceAfter time.Duration
	// MovesPerNode bounds the shards that a node sends and receives at a time.
	MovesPerNode int
	Logger       *slog.Logger
}

// Run stands for balancer until ctx ends. The catalog must have been started.
func Run(ctx context.Context, c *catalog.Catalog, cfg Config) {
	cfg.ReplaceAfter = cmp.Or(cfg.ReplaceAfter, DefaultReplaceAfter)
	cfg.MovesPerNode = cmp.Or(cfg.MovesPerNode, DefaultMovesPerNode)
	cfg.Logger = cmp.Or(cfg.Logger, slog.Default())
	spare := &standby{catalog: c}
	c.TellAbsences(func() catalog.Absences { return spare.absent.tell(time.Now()) })
	var looks sync.WaitGroup
	defer looks.Wait()
	looks.Go(func() { spare.run(ctx, cfg.idlePause()) })
	c.Lead(ctx, func(ctx context.Context, office *catalog.Office) {
		cfg.Logger.Info("this node is now the balancer")
		defer cfg.Logger.Info("this node is no longer the balancer")
		b := &balancer{catalog: c, office: office, judge: newJudge(cfg), log: cfg.Logger}
		b.judge.absent = &spare.absent
		spare.relieve(ctx, func() { b.run(ctx) })
	})
}

type balancer struct {
	catalog *catalog.Catalog
	office  *catalog.Office
	judge   *judge
	log     *slog.Logger
}

var errStale = errors.New("the map changed during the survey")

func (b *balancer) run(ctx context.Context) {
	for {
		state, newer := b.catalog.Watch()
		busy, err := b.round(ctx, state)
		if errors.Is(err, catalog.ErrDeposed) || ctx.Err() != nil {
			return
		}
		if err != nil && !errors.Is(err, errStale) {
			b.log.Warn("the balancer can't use the catalog", "error", err)
			wait(ctx, time.Second, nil)
		}
		// Small shards finish moving within one pause, and so share a survey, an edit
		// and their syncs. A survey calls every node, so a larger cluster pauses longer.
		pause := max(shortestPause, time.Duration(len(state.Nodes))*2*time.Millisecond)
		wait(ctx, pause, nil)
		if !busy {
			wait(ctx, max(pause, b.judge.cfg.idlePause()), newer)
		}
	}
}

// idlePause is the time between surveys while nothing moves and nobody edits.
func (cfg Config) idlePause() time.Duration {
	return max(shortestPause, min(4*time.Second, cfg.ReplaceAfter/4))
}

const shortestPause = 250 * time.Millisecond

func wait(ctx context.Context, d time.Duration, interrupt <-chan struct{}) {
	select {
	case <-time.After(d):
	case <-interrupt:
	case <-ctx.Done():
	}
}

// round makes at most one edit, and reports whether to look again soon.
func (b *balancer) round(ctx context.Context, state *catalog.State) (busy bool, err error) {
	voters, err := b.office.Voters(ctx)
	if err != nil {
		return true, err
	}
	seen := survey.Take(ctx, b.catalog, &state.Map)
	d := b.judge.decide(time.Now(), state, seen, voters)
	if d.empty() {
		return d.unfinished, nil
	}
	_, err = b.office.Edit(ctx, func(s *catalog.State) error {
		// An operator's edit may have come first, and must not be overwritten.
		if s.Revision != state.Revision {
			return errStale
		}
		d.apply(s)
		return nil
	})
	if err == nil && len(d.changes) > 0 {
		b.log.Info("placed shards anew", "shards", len(d.changes), "first", d.changes[0].Shard, "on", d.changes[0].Nodes)
	}
	if err == nil && d.seats != nil {
		b.log.Info("changed the catalog's seats", "from", state.Seats, "to", d.seats)
	}
	if err == nil && d.keepers != nil && !d.keepers.Changing {
		b.log.Info("settled the keepers of statements", "count", len(d.keepers.List))
	}
	return true, err
}
