package node

import (
	"context"
	"errors"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/engine/list"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// This file has both ends of a query for a list, which goes to the peer port of a node with the replicas.

const (
	listPath = "/list"
	// proofTime is how long a query waits for its shards' proofs. Other nodes are then asked for those that have none.
	proofTime = 750 * time.Millisecond
	// A query may take a reader for so many shards, up to a few.
	shardsPerReader, readersPerQuery = 100, 4
)

func (n *Node) sendListQuery(ctx context.Context, to cluster.NodeID, query *list.Query) (*list.Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, listQueryTime)
	defer cancel()
	node, listed := n.catalog.Map().Node(to)
	if !listed {
		return nil, errors.New("the node has left the cluster")
	}
	if node.Name == n.config.Catalog.Name {
		return n.answerOwnListQuery(ctx, query)
	}
	data, err := n.postQuery(ctx, node.PeerAddr+listPath, query.Encode(), listQueryTime)
	if err != nil {
		return nil, err
	}
	return list.DecodeReply(data)
}

// answerOwnListQuery returns in time even if this node's disk has stalled.
func (n *Node) answerOwnListQuery(ctx context.Context, query *list.Query) (*list.Reply, error) {
	var reply *list.Reply
	done := make(chan error, 1)
	go func() {
		var err error
		reply, err = n.answerListQuery(ctx, query)
		done <- err
	}()
	select {
	case err := <-done:
		return reply, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// serveListQuery answers another node's.
func (n *Node) serveListQuery(w http.ResponseWriter, r *http.Request) {
	servePeer(w, r, func(ctx context.Context, data []byte, send func([]byte)) error {
		query, err := list.DecodeQuery(data)
		if err != nil {
			return err
		}
		reply, err := n.answerListQuery(ctx, query)
		if err == nil {
			send(reply.Encode())
		}
		return err
	})
}

func (n *Node) answerListQuery(ctx context.Context, query *list.Query) (*list.Reply, error) {
	if !n.beginQuery() {
		return nil, errNotServing
	}
	defer n.transfers.RUnlock()
	return list.Serve(query, n.catalog.Map(), &listSource{ctx: ctx, node: n})
}

// listSource implements list.Source.
type listSource struct {
	ctx     context.Context
	node    *Node
	proving core.Proving
}

func (s *listSource) Prove(shards []uint32) (map[uint32]entry.Times, uint64, error) {
	p := &s.proving
	p.Waiting, p.Times = slices.Clone(shards), make(map[uint32]entry.Times, len(shards))
	for began := time.Now(); ; {
		done, err := ask(s.ctx, s.node, func(c *core.Core) bool {
			c.Prove(p)
			return len(p.Waiting) == 0
		})
		if err != nil {
			return nil, 0, err
		}
		if now := s.node.Now(); now == 0 {
			return nil, 0, errNotServing
		} else if done || time.Since(began) > proofTime {
			return p.Times, now, nil
		}
		if err := sleep.For(s.ctx, time.Millisecond+time.Since(began)/8); err != nil {
			return nil, 0, err
		}
	}
}

// List shares the shards among a few readers, if the node has processors to spare.
func (s *listSource) List(shards []uint32, from string, into state.Collector) error {
	n, readers := s.node, 1
	queued, leave := context.WithTimeout(s.ctx, listQueryTime/2)
	defer leave()
	if n.lists.readers.Enter(queued) != nil {
		return list.ErrBusy
	}
	for readers < min(len(shards)/shardsPerReader, readersPerQuery) && n.Prompt() && n.lists.readers.TryEnter(s.ctx) {
		readers++
	}
	shared := &sharedCollector{Collector: into}
	shared.through.Store(into.Through())
	var all errgroup.Group
	for i := range readers {
		all.Go(func() error {
			return n.readForList(s.ctx, shards[i*len(shards)/readers:(i+1)*len(shards)/readers], from, shared)
		})
	}
	return all.Wait()
}

// readForList gives its reader's turn back only after a rest, which the page need not wait for.
func (n *Node) readForList(ctx context.Context, shards []uint32, from string, into state.Collector) error {
	var err error
	busy := ownTime(runtime.Gosched, func(yield func()) { err = n.store.List(shards, from, into, yield) })
	if errors.Is(err, state.ErrDamaged) || errors.Is(err, state.ErrBadBlock) {
		n.fail(err)
	}
	go func() {
		defer n.lists.readers.Leave(ctx)
		_ = n.lists.budget.Spend(n.failed, busy) // It fails only if the node has.
	}()
	return err
}

// ownTime returns how long work takes, less the time that it yields. That is other goroutines', and on a busy node may be a thousand times as long.
func ownTime(yield func(), work func(yield func())) time.Duration {
	began := time.Now()
	work(func() {
		yielded := time.Now()
		yield()
		began = began.Add(time.Since(yielded))
	})
	return time.Since(began)
}

type sharedCollector struct {
	mu sync.Mutex
	state.Collector
	through atomic.Value
}

func (c *sharedCollector) Begin() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Collector.Begin()
}

func (c *sharedCollector) Through() string { return c.through.Load().(string) }

func (c *sharedCollector) Take(shard uint32, key, head []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.Collector.Take(shard, key, head); c.Collector.Through() != c.Through() {
		c.through.Store(c.Collector.Through())
	}
}

func (s *listSource) Kept() (bool, []uint32, error) {
	type since struct {
		kept    bool
		skipped []uint32
	}
	found, err := ask(s.ctx, s.node, func(c *core.Core) since { return since{c.Kept(&s.proving), s.proving.Skipped()} })
	return found.kept, found.skipped, err
}
