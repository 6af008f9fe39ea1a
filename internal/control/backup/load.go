package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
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
	// pieces has the shards of each piece, which is named after the first.
	pieces map[uint32][]uint32
	// order has the pieces band by band. Each worker has its own, so that few sort the same band.
	order []uint32
	// heldAt is when each shard was last known to be on some node, and rounds how often each piece had been sent by then.
	heldAt []time.Time
	rounds []uint32

	mu sync.Mutex
	// errands has the pieces that are on their way, and issued is the latest generation of this cut that is known.
	errands     map[uint32]errand
	issued      uint64
	sent, whole int
	// failure is the last since any worker got a shard across, and failedAt the time of the first.
	failure  error
	failedAt time.Time
}

// An errand is the shards of a piece that have been issued a generation.
type errand struct {
	shards     []uint32
	generation uint64
	began      time.Time
}

func (r *restorer) begun(view *admin.Whereabouts) bool {
	return r.origin.Began(view.Restore) && view.Restore.First != 0
}

// fill returns when every shard has all its replicas.
func (r *restorer) fill(ctx context.Context) error {
	shards := len(r.plan.Images)
	l := &loader{restorer: r, heldAt: make([]time.Time, shards), rounds: make([]uint32, shards), errands: map[uint32]errand{}}
	l.pieces = bundle(r.plan)
	l.order = slices.Sorted(maps.Keys(l.pieces))
	turns := rand.Perm(r.plan.Bands())
	slices.SortStableFunc(l.order, func(a, b uint32) int { return cmp.Compare(turns[r.plan.BandOf(a)], turns[r.plan.BandOf(b)]) })
	r.show(l.progress)
	// The check may have taken hours.
	if err := r.cluster.persist(ctx, func() error { return r.cluster.look(ctx) }); err != nil {
		return err
	}
	return r.crew.work(ctx, shift{wanted: l.wanted, begin: l.issue, do: l.load, troubled: afterAnOutage})
}

// bundle makes one piece of several small shards, as each piece costs an edit of the catalog.
func bundle(plan *archive.Plan) map[uint32][]uint32 {
	const fewestPieces, small = 64, 64 << 20
	sizes := make([]int64, len(plan.Images))
	copy(sizes, plan.Manifest.Logged)
	pieces := map[uint32][]uint32{}
	first, size := uint32(0), int64(0)
	for shard := range uint32(len(sizes)) {
		sizes[shard] += plan.Images[shard].Size
		if size+sizes[shard] > small || len(pieces[first]) >= len(sizes)/fewestPieces || plan.BandOf(shard) != plan.BandOf(first) {
			first, size = shard, 0
		}
		pieces[first], size = append(pieces[first], shard), size+sizes[shard]
	}
	return pieces
}

// missing returns the shards of a piece that are to be sent.
func (l *loader) missing(piece uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(l.pieces[piece]), func(shard uint32) bool { return time.Since(l.heldAt[shard]) <= timeout.Reload })
}

// founder returns the node to send a shard to.
func founder(view *admin.Whereabouts, shard uint32) cluster.NodeID {
	placement := view.Shards[shard].Placement
	return placement[max(slices.IndexFunc(placement, func(node cluster.NodeID) bool { return view.Addrs[node] != "" }), 0)]
}

func (l *loader) progress() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.failure != nil:
		return fmt.Sprintf("trying again: %v", l.failure)
	case l.sent < len(l.heldAt):
		return fmt.Sprintf("%d of %d shards are sent; %v", l.sent, len(l.heldAt), l.meter)
	}
	return fmt.Sprintf("all shards are sent, and %d of %d have all their replicas", l.whole, len(l.heldAt))
}

func (l *loader) wanted(ctx context.Context) (claims []desk.Claim, over bool, _ error) {
	// A worker takes its pieces from so many, which bounds the bands that it has on its disk.
	const choice = 4 * piecesAtOnce
	if err := l.cluster.persist(ctx, func() error { return l.cluster.lookEvery(ctx, retryPause) }); err != nil {
		return nil, false, err
	}
	view := l.cluster.view()
	rounds, taken := l.crew.tally()
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.checkNotTakenOver(view); err != nil {
		return nil, false, err
	}
	begun := l.begun(view)
	if begun {
		l.issued = max(l.issued, view.Restore.First)
	}

	l.sent, l.whole = 0, 0
	needed := make([]bool, l.plan.Bands())
	for _, piece := range l.order {
		sent := rounds[piece] != l.rounds[piece]
		if sent {
			l.rounds[piece], l.failure = rounds[piece], nil
		}
		for _, shard := range l.pieces[piece] {
			s := view.Shards[shard]
			if sent || begun && s.Owner != 0 {
				l.heldAt[shard] = time.Now()
			}
			if begun && s.Owner != 0 && s.Whole {
				l.whole++
			}
		}
		missing := l.missing(piece)
		if l.sent += len(l.pieces[piece]) - len(missing); len(missing) == 0 {
			continue
		}
		if needed[l.plan.BandOf(piece)] = true; !taken[piece] && len(claims) < choice {
			claims = append(claims, desk.Claim{Piece: piece, Round: rounds[piece], Node: founder(view, missing[rand.N(len(missing))])})
		}
	}
	for band, needed := range needed {
		if !needed {
			l.shards.drop(band)
		}
	}
	return claims, begun && (view.Restore.Fence != 0 || l.whole == len(l.heldAt)), nil
}

// checkNotTakenOver needs the lock.
func (l *loader) checkNotTakenOver(view *admin.Whereabouts) error {
	if !l.begun(view) && l.issued != 0 && view.Restore != nil && view.Restore.First > l.issued {
		return errors.New("another restore, of another cut, has taken the cluster over. Let that one end, or stop it and run this again")
	}
	return nil
}

// issue gets a generation that no other worker has, and that is offered only once. A node that seemed to fail may have founded the last after all.
func (l *loader) issue(ctx context.Context, claims []desk.Claim) error {
	// A generation would take the cluster back from a later restore, which the view that chose the pieces may not show yet.
	if err := l.cluster.persist(ctx, func() error { return l.cluster.look(ctx) }); err != nil {
		return err
	}
	l.mu.Lock()
	err := l.checkNotTakenOver(l.cluster.view())
	l.mu.Unlock()
	if err != nil {
		return err
	}
	var all []uint32
	missing := map[uint32][]uint32{}
	for _, claim := range claims {
		missing[claim.Piece] = l.missing(claim.Piece)
		all = append(all, missing[claim.Piece]...)
	}
	var issued admin.Issued
	if err := l.step(ctx, "issue", all, &issued); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for piece, shards := range missing {
		l.errands[piece] = errand{shards, issued.Generation, time.Now()}
	}
	l.issued = issued.Generation
	return nil
}

func (l *loader) run(ctx context.Context, e errand) error {
	// Neighbouring pieces would otherwise go to the same nodes in step.
	for _, i := range rand.Perm(len(e.shards)) {
		shard := e.shards[i]
		if err := l.send(ctx, founder(l.cluster.view(), shard), shard, e.generation); err != nil {
			return fmt.Errorf("sending shard %d: %w", shard, err)
		}
	}
	return nil
}

func (l *loader) load(ctx context.Context, claim desk.Claim) (done bool, _ error) {
	l.mu.Lock()
	e := l.errands[claim.Piece]
	l.mu.Unlock()
	err := l.run(ctx, e)
	l.mu.Lock()
	delete(l.errands, claim.Piece)
	l.mu.Unlock()
	if err == nil {
		return true, nil
	}
	if isFinal(err) || errors.Is(err, archive.ErrBroken) || l.isOutage(err) {
		return false, err
	}
	return false, sleep.For(ctx, retryPause/2+rand.N(retryPause))
}

// isOutage notes a failure, and reports whether nothing has got anywhere for too long. A small node takes only a few shards at once, and refuses the rest.
func (l *loader) isOutage(failure error) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	isLong := func(e errand) bool { return time.Since(e.began) > timeout.Outage/2 }
	if l.failure == nil || slices.ContainsFunc(slices.Collect(maps.Values(l.errands)), isLong) {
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
