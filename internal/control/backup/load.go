package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
)

// fill returns when every shard has all its replicas. Each is sent to one node, which brings in the others.
func (r *restorer) fill(ctx context.Context) error {
	// heldAt is when each shard was last known to be on some node.
	heldAt := make([]time.Time, len(r.plan.Images))
	var sent, whole atomic.Int64
	r.show(func() string {
		if int(sent.Load()) < len(heldAt) {
			return fmt.Sprintf("%d of %d shards are sent; %v", sent.Load(), len(heldAt), r.meter)
		}
		return fmt.Sprintf("all shards are sent, and %d of %d have all their replicas", whole.Load(), len(heldAt))
	})
	return r.cluster.watch(ctx, func(view *admin.Whereabouts) (done bool, err error) {
		begun := r.origin.Began(view.Restore) && view.Restore.First != 0
		if begun && view.Restore.Fence != 0 {
			return true, nil
		}
		if !begun && r.issued != 0 && view.Restore != nil && view.Restore.First > r.issued {
			return false, final{errors.New("another restore, of another cut, has taken the cluster over. Let that one end, or stop it and run this again")}
		}
		var missing []uint32
		whole.Store(0)
		for i, s := range view.Shards {
			switch {
			case begun && s.Owner != 0:
				if heldAt[i] = time.Now(); s.Whole {
					whole.Add(1)
				}
			case !begun || time.Since(heldAt[i]) > timeout.Reload:
				missing, heldAt[i] = append(missing, uint32(i)), time.Time{}
			}
		}
		if sent.Store(int64(len(heldAt) - len(missing))); len(missing) == 0 {
			return int(whole.Load()) == len(heldAt), nil
		}
		before := sent.Load()
		err = r.load(ctx, missing, func(shard uint32) {
			heldAt[shard] = time.Now()
			sent.Add(1)
		})
		if sent.Load() > before && !isFinal(err) {
			err = ctx.Err() // A round that got somewhere is no outage.
		}
		// Nobody has looked at the others meanwhile.
		for i, at := range heldAt {
			if !at.IsZero() {
				heldAt[i] = time.Now()
			}
		}
		return false, err
	})
}

// load offers each shard once, under a new generation. A node that seemed to fail may have founded the last after all.
func (r *restorer) load(ctx context.Context, shards []uint32, loaded func(shard uint32)) error {
	var issued admin.Issued
	if err := r.step(ctx, "issue", shards, &issued); err != nil {
		return final{err}
	}
	r.issued = issued.Generation
	view, byNode := r.cluster.view(), map[cluster.NodeID][]uint32{}
	for _, shard := range shards {
		placement := view.Shards[shard].Placement
		up := slices.IndexFunc(placement, func(node cluster.NodeID) bool { return view.Addrs[node] != "" })
		node := placement[max(up, 0)]
		byNode[node] = append(byNode[node], shard)
	}

	// Each holds a part of an image in memory.
	const shardsAtOnce = 48
	places := make(chan struct{}, shardsAtOnce)
	var nodes sync.WaitGroup
	var mu sync.Mutex
	var failure error
	for node, shards := range byNode {
		nodes.Go(func() {
			// A failure starts no more shards. Those under way go on, as a small node takes only a few at once and refuses the rest.
			group, failed := errgroup.WithContext(ctx)
			group.SetLimit(perNode)
			for _, shard := range shards {
				group.Go(func() error {
					places <- struct{}{}
					defer func() { <-places }()
					if err := failed.Err(); err != nil {
						return err
					}
					if err := r.send(ctx, node, shard, issued.Generation); err != nil {
						return fmt.Errorf("sending shard %d: %w", shard, err)
					}
					loaded(shard)
					return nil
				})
			}
			err := group.Wait()
			mu.Lock()
			defer mu.Unlock()
			failure = errors.Join(failure, err)
		})
	}
	if nodes.Wait(); failure != nil && !isFinal(failure) && ctx.Err() == nil {
		r.Say("trying again: " + failure.Error())
	}
	return failure
}

func (r *restorer) send(ctx context.Context, node cluster.NodeID, shard uint32, generation uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	body, pipe := io.Pipe()
	written := make(chan error, 1)
	go func() {
		err := r.writeShard(ctx, feed.NewWriter(counted{pipe, r.meter}), r.plan.Images[shard])
		pipe.CloseWithError(err)
		written <- err
	}()
	query := shardQuery(shard)
	query.Set("generation", fmt.Sprint(generation))
	req := request{node: node, method: "PUT", path: feed.LoadPath, query: query, body: body, patience: timeout.Stuck}
	err := r.cluster.stream(ctx, req, func(io.Reader) error { return nil })
	cancel()
	_ = body.Close()
	if failure := <-written; errors.Is(failure, archive.ErrBroken) {
		return final{failure}
	}
	return err
}

func (r *restorer) writeShard(ctx context.Context, out *feed.Writer, image *archive.Image) error {
	if err := out.Message(image.Summary); err != nil {
		return err
	}
	for _, name := range image.Parts {
		r.fetching <- struct{}{}
		part, err := r.plan.Series.Get(ctx, name)
		<-r.fetching
		if err != nil {
			return err
		}
		if _, err := out.Write(part); err != nil {
			return err
		}
	}
	if err := r.spool.writeTo(out, image.Shard); err != nil {
		return err
	}
	return out.End()
}

type counted struct {
	io.Writer
	meter *meter
}

func (c counted) Write(p []byte) (int, error) {
	c.meter.add(len(p))
	return c.Writer.Write(p)
}
