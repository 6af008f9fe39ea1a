package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/desk"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
)

// A loader is one worker's part in filling the cluster. Each shard is sent to one node, which brings in the others.
type loader struct {
	*restorer
	// order has the shards band by band. Each worker has its own, so that few sort the same band.
	order []uint32
	// heldAt is when each shard was last known to be on some node, and rounds how often it had been sent by then.
	heldAt []time.Time
	rounds []uint32

	mu sync.Mutex
	// generations has those that this worker has been issued for each shard, and issued the latest.
	generations []uint64
	issued      uint64
	sent, whole int
	// failure is the last since any worker got a shard across, and failedAt the time of the first.
	failure  error
	failedAt time.Time
	// startedAt is set for the shards that are on their way.
	startedAt []time.Time
}

func (r *restorer) begun(view *admin.Whereabouts) bool {
	return r.origin.Began(view.Restore) && view.Restore.First != 0
}

// fill returns when every shard has all its replicas.
func (r *restorer) fill(ctx context.Context) error {
	shards := len(r.plan.Images)
	l := &loader{restorer: r, heldAt: make([]time.Time, shards), rounds: make([]uint32, shards)}
	l.generations, l.startedAt = make([]uint64, shards), make([]time.Time, shards)
	for shard := range uint32(shards) {
		l.order = append(l.order, shard)
	}
	turns := rand.Perm(r.plan.Bands())
	slices.SortStableFunc(l.order, func(a, b uint32) int { return cmp.Compare(turns[r.plan.BandOf(a)], turns[r.plan.BandOf(b)]) })
	r.show(l.progress)
	// The check may have taken hours.
	if err := r.cluster.persist(ctx, func() error { return r.cluster.look(ctx) }); err != nil {
		return err
	}
	return r.crew.work(ctx, shift{wanted: l.wanted, begin: l.issue, do: l.load, troubled: afterAnOutage})
}

func (l *loader) progress() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.failure != nil:
		return fmt.Sprintf("trying again: %v", l.failure)
	case l.sent < len(l.order):
		return fmt.Sprintf("%d of %d shards are sent; %v", l.sent, len(l.order), l.meter)
	}
	return fmt.Sprintf("all shards are sent, and %d of %d have all their replicas", l.whole, len(l.order))
}

func (l *loader) wanted(ctx context.Context) (claims []desk.Claim, over bool, _ error) {
	// A worker takes its shards from so many, which bounds the bands that it has on its disk.
	const choice = 4 * piecesAtOnce
	if err := l.cluster.persist(ctx, func() error { return l.cluster.lookEvery(ctx, retryPause) }); err != nil {
		return nil, false, err
	}
	view := l.cluster.view()
	rounds, taken := l.crew.tally()
	l.mu.Lock()
	defer l.mu.Unlock()
	begun := l.begun(view)
	if !begun && l.issued != 0 && view.Restore != nil && view.Restore.First > l.issued {
		return nil, false, errors.New("another restore, of another cut, has taken the cluster over. Let that one end, or stop it and run this again")
	}
	if begun {
		l.issued = max(l.issued, view.Restore.First)
	}

	l.sent, l.whole = 0, 0
	needed := make([]bool, l.plan.Bands())
	for _, shard := range l.order {
		s := view.Shards[shard]
		if rounds[shard] != l.rounds[shard] {
			l.rounds[shard], l.heldAt[shard], l.failure = rounds[shard], time.Now(), nil
		}
		if begun && s.Owner != 0 {
			if l.heldAt[shard] = time.Now(); s.Whole {
				l.whole++
			}
		}
		if time.Since(l.heldAt[shard]) <= timeout.Reload {
			l.sent++
			continue
		}
		if needed[l.plan.BandOf(shard)] = true; !taken[shard] && len(claims) < choice {
			up := slices.IndexFunc(s.Placement, func(node cluster.NodeID) bool { return view.Addrs[node] != "" })
			claims = append(claims, desk.Claim{Piece: shard, Round: rounds[shard], Node: s.Placement[max(up, 0)]})
		}
	}
	for band, needed := range needed {
		if !needed {
			l.shards.drop(band)
		}
	}
	return claims, begun && (view.Restore.Fence != 0 || l.whole == len(l.order)), nil
}

// issue gets a generation that no other worker has, and that is offered only once. A node that seemed to fail may have founded the last after all.
func (l *loader) issue(ctx context.Context, claims []desk.Claim) error {
	var shards []uint32
	for _, claim := range claims {
		shards = append(shards, claim.Piece)
	}
	var issued admin.Issued
	if err := l.step(ctx, "issue", shards, &issued); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, shard := range shards {
		l.generations[shard] = issued.Generation
	}
	l.issued = issued.Generation
	return nil
}

func (l *loader) load(ctx context.Context, claim desk.Claim) (done bool, _ error) {
	l.mu.Lock()
	generation := l.generations[claim.Piece]
	l.startedAt[claim.Piece] = time.Now()
	l.mu.Unlock()
	err := l.send(ctx, claim.Node, claim.Piece, generation)
	l.mu.Lock()
	l.startedAt[claim.Piece] = time.Time{}
	l.mu.Unlock()
	if err == nil {
		return true, nil
	}
	if err = fmt.Errorf("sending shard %d: %w", claim.Piece, err); isFinal(err) || errors.Is(err, archive.ErrBroken) || l.isOutage(err) {
		return false, err
	}
	return false, sleep.For(ctx, retryPause/2+rand.N(retryPause))
}

// isOutage notes a failure, and reports whether nothing has got anywhere for too long. A small node takes only a few shards at once, and refuses the rest.
func (l *loader) isOutage(failure error) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failure == nil || slices.ContainsFunc(l.startedAt, func(at time.Time) bool { return !at.IsZero() && time.Since(at) > timeout.Outage/2 }) {
		l.failedAt = time.Now()
	}
	l.failure = failure
	return time.Since(l.failedAt) > timeout.Outage
}

func (r *restorer) send(ctx context.Context, node cluster.NodeID, shard uint32, generation uint64) error {
	query := shardQuery(shard)
	query.Set("generation", fmt.Sprint(generation))
	return r.shards.withShard(ctx, shard, func(write func(context.Context, io.Writer) error) error {
		stream := func(ctx context.Context, w io.Writer) error {
			out := feed.NewWriter(counted{w, r.meter})
			_ = out.Message(r.plan.Images[shard].Summary) // The error is kept.
			if err := write(ctx, out); err != nil {
				return err
			}
			return out.End()
		}
		return pipe(ctx, stream, func(body io.Reader) error {
			req := request{node: node, method: "PUT", path: feed.LoadPath, query: query, body: body, patience: timeout.Stuck}
			return r.cluster.stream(ctx, req, func(io.Reader) error { return nil })
		})
	})
}

type counted struct {
	io.Writer
	meter *meter
}

func (c counted) Write(p []byte) (int, error) {
	c.meter.add(len(p))
	return c.Writer.Write(p)
}
