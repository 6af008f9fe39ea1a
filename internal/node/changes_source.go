package node

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/changes"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/storage/longlog"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// This file answers a query for changes, which comes to the peer port of a node with the replicas.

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
	servePeer(w, r, func(ctx context.Context, data []byte, send func([]byte)) error {
		if name := r.URL.Query().Get(relayParameter); name != "" {
			return n.relayQuery(ctx, name, data, send)
		}
		query, err := changes.DecodeQuery(data)
		if err != nil {
			return err
		}
		return n.answerQuery(ctx, query, queryTime/2, func(reply *changes.Reply) { send(reply.Encode()) })
	})
}

// answerQuery is work that yields to clients. Patience is how long it may wait for its turn.
func (n *Node) answerQuery(ctx context.Context, query *changes.Query, patience time.Duration, send func(*changes.Reply)) error {
	if !n.beginQuery() {
		return errNotServing
	}
	defer n.transfers.RUnlock()
	queued, leave := context.WithTimeout(ctx, patience)
	defer leave()
	if n.consumers.queries.Enter(queued) != nil {
		return errBusy
	}
	defer n.consumers.queries.Leave(ctx)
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
