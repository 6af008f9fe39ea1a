package node

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/changes"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/storage/longlog"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// This file has both ends of a query for changes, which goes to the peer port of a node with the replicas.

const (
	queryPath = "/changes"
	// queriesAtOnce bounds those that a node works on, or is sending the reply to.
	queriesAtOnce = 8
	// maxQuerySize bounds a query and its reply.
	maxQuerySize = 2 * api.MaxChangesSize
	// A node that has not begun to reply within queryTime is passed over until it answers again, and its shards' other replicas are asked.
	queryTime = timeout.Dial
)

// serveQuery answers another node's.
func (n *Node) serveQuery(w http.ResponseWriter, r *http.Request) {
	servePeer(w, r, func(data []byte, send func([]byte)) error {
		query, err := changes.DecodeQuery(data)
		if err != nil {
			return err
		}
		return n.answerQuery(r.Context(), query, func(reply *changes.Reply) { send(reply.Encode()) })
	})
}

// answerQuery is work that yields to clients.
func (n *Node) answerQuery(ctx context.Context, query *changes.Query, send func(*changes.Reply)) error {
	if !n.beginQuery() {
		return errNotServing
	}
	defer n.transfers.RUnlock()
	if err := n.consumers.queries.Acquire(ctx, 1); err != nil {
		return err
	}
	defer n.consumers.queries.Release(1)
	query.Room = min(query.Room, int(n.config.Memory/(64*queriesAtOnce)))
	source, began := &changeSource{ctx: ctx, node: n}, time.Now()
	reply, err := changes.Serve(query, n.catalog.Map(), source)
	if errors.Is(err, state.ErrDamaged) || errors.Is(err, state.ErrBadBlock) {
		n.fail(err)
	}
	if err = errors.Join(err, n.background.Spend(ctx, time.Since(began)-source.waited)); err == nil {
		send(reply)
	}
	return err
}

// changeSource implements changes.Source for one query.
type changeSource struct {
	ctx  context.Context
	node *Node
	// waited is the time that it has spent waiting for rounds.
	waited time.Duration
}

func (s *changeSource) waitedSince(began time.Time) { s.waited += time.Since(began) }

func (s *changeSource) Tips(shards, starts []uint32, until uint64) ([]changes.Tip, error) {
	defer s.waitedSince(time.Now())
	prover := &listSource{ctx: s.ctx, node: s.node}
	if len(starts) > 0 {
		if _, _, err := prover.Prove(starts); err != nil {
			return nil, err
		}
	}
	return ask(s.ctx, s.node, func(c *core.Core) []changes.Tip { return c.Tips(shards, until, &prover.proving) })
}

func (s *changeSource) Read(cursors []longlog.Cursor, maxSize int) []longlog.Run {
	return s.node.core.LongLog().Read(cursors, maxSize)
}

func (s *changeSource) Pin(shard uint32, use func(changes.Records) error) error {
	began := time.Now()
	var records changes.Records
	// To give up on the answer would leave the shard pinned.
	snapshot, err := ask(context.Background(), s.node, func(c *core.Core) state.Snapshot {
		replica := c.Source(shard)
		if replica == nil {
			return nil
		}
		summary := replica.Summary()
		records.Generation, records.Index, records.Times = summary.Replica.Generation(), summary.Applied.Index, summary.Times
		return s.node.store.Export(shard)
	})
	if s.waitedSince(began); snapshot == nil {
		return err
	}
	records.Scan = func(after string, visit func(key, head []byte) error) error {
		return s.node.store.Scan(snapshot, after, visit)
	}
	return errors.Join(use(records), snapshot.Close())
}

// exchange sends queries side by side.
func (n *Node) exchange(ctx context.Context, exchanges []*changes.Exchange) {
	var all sync.WaitGroup
	defer all.Wait()
	layout, silent := n.catalog.Map(), &n.consumers.silent
	for _, e := range exchanges {
		node, listed := layout.Node(e.Node)
		since, wasSilent := silent.Load(e.Node)
		switch {
		case !listed:
		case node.Name == n.config.Catalog.Name:
			all.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, timeout.SlowClient)
				defer cancel()
				_ = n.answerQuery(ctx, e.Query, func(reply *changes.Reply) { e.Reply = reply }) // Other replicas are asked then.
			})
		case !wasSilent:
			all.Go(func() {
				var err error
				if e.Reply, err = n.sendQuery(ctx, node, e.Query); err != nil && ctx.Err() == nil {
					silent.Store(e.Node, n.mono())
				}
			})
		case n.mono()-since.(time.Duration) > timeout.MaxRedial && silent.CompareAndSwap(e.Node, since, n.mono()+queryTime):
			// No consumer waits while it is tried again.
			go func() {
				if _, err := n.sendQuery(n.failed, node, e.Query.Empty()); err == nil {
					silent.Delete(e.Node)
				} else {
					silent.Store(e.Node, n.mono())
				}
			}()
		}
	}
}

// sendQuery gives up as soon as the heartbeats do. A pass may meet a lost region's nodes one after another, or in the middle of a reply.
func (n *Node) sendQuery(ctx context.Context, to cluster.Node, query *changes.Query) (*changes.Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for sleep.For(ctx, timeout.SecondLook) == nil {
			// If asking fails, the query ends too.
			if lost, _ := ask(ctx, n, func(c *core.Core) bool { return c.OutOfContact(to.ID) }); lost {
				cancel()
			}
		}
	}()
	data, err := n.postQuery(ctx, to.PeerAddr+queryPath, query.Encode(), queryTime)
	if err != nil {
		return nil, err
	}
	return query.DecodeReply(data)
}
