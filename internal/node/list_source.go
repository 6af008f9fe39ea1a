package node

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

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
	servePeer(w, r, func(data []byte, send func([]byte)) error {
		query, err := list.DecodeQuery(data)
		if err != nil {
			return err
		}
		reply, err := n.answerListQuery(r.Context(), query)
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

// List keeps its turn while it rests, so all lists together yield to writes.
func (s *listSource) List(shards []uint32, from string, into state.Collector) error {
	n := s.node
	if err := n.lists.readers.Acquire(s.ctx, 1); err != nil {
		return err
	}
	began := time.Now()
	err := n.store.List(shards, from, into)
	if errors.Is(err, state.ErrDamaged) || errors.Is(err, state.ErrBadBlock) {
		n.fail(err)
	}
	busy := time.Since(began)
	go func() {
		defer n.lists.readers.Release(1)
		_ = n.lists.budget.Spend(n.failed, busy) // It fails only if the node has.
	}()
	return err
}

func (s *listSource) Kept() (bool, error) {
	return ask(s.ctx, s.node, func(c *core.Core) bool { return c.Kept(&s.proving) })
}
