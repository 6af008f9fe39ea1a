package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/byname"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/changes"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/storage/longlog"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/transport/peer"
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
	var query *changes.Query
	data, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxQuerySize))
	if err == nil {
		query, err = changes.DecodeQuery(data)
	}
	if err == nil {
		err = n.answerQuery(r.Context(), query, func(reply *changes.Reply) {
			encoded := reply.Encode()
			w.Header().Set("Content-Length", strconv.Itoa(len(encoded)))
			// If either fails, the other node asks again.
			_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(timeout.SlowClient))
			_, _ = w.Write(encoded)
		})
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

// answerQuery is work that yields to clients.
func (n *Node) answerQuery(ctx context.Context, query *changes.Query, send func(*changes.Reply)) error {
	// A node without the time may have been left behind by a recovery.
	if !n.running.Load() || n.Now() == 0 || n.Halted() || !n.transfers.TryRLock() {
		return errors.New("this node does not serve")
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

func (s *changeSource) Tips(shards []uint32, until uint64) ([]changes.Tip, error) {
	defer s.waitedSince(time.Now())
	return ask(s.ctx, s.node, func(c *core.Core) []changes.Tip { return c.Tips(shards, until) })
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

func (n *Node) newQueryClient() *http.Client {
	transport := &http.Transport{
		DialContext: new(byname.Dialer).DialPooled, TLSHandshakeTimeout: timeout.Handshake,
		MaxIdleConnsPerHost: queriesAtOnce, IdleConnTimeout: timeout.Stuck,
	}
	if credentials := n.config.Credentials; credentials != nil {
		return &http.Client{Transport: byname.Follow{RoundTripper: credentials.Transport(transport)}}
	}
	return &http.Client{Transport: byname.Follow{RoundTripper: transport}}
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
				if e.Reply, err = n.sendQuery(ctx, node.PeerAddr, e.Query); err != nil && ctx.Err() == nil {
					silent.Store(e.Node, n.mono())
				}
			})
		case n.mono()-since.(time.Duration) > timeout.MaxRedial && silent.CompareAndSwap(e.Node, since, n.mono()+queryTime):
			// No consumer waits while it is tried again.
			go func() {
				if _, err := n.sendQuery(n.failed, node.PeerAddr, e.Query.Empty()); err == nil {
					silent.Delete(e.Node)
				} else {
					silent.Store(e.Node, n.mono())
				}
			}()
		}
	}
}

func (n *Node) sendQuery(ctx context.Context, addr string, query *changes.Query) (*changes.Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTime+timeout.SlowClient)
	defer cancel()
	scheme := "http://"
	if n.config.Credentials != nil {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, scheme+addr+queryPath, bytes.NewReader(query.Encode()))
	if err != nil {
		return nil, err
	}
	late := time.AfterFunc(queryTime, cancel)
	response, err := peer.Do(n.consumers.client, request)
	late.Stop()
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK || uint64(response.ContentLength) > maxQuerySize {
		return nil, fmt.Errorf("%s answered a query with %s", addr, response.Status)
	}
	data := make([]byte, response.ContentLength)
	if _, err := io.ReadFull(response.Body, data); err != nil {
		return nil, err
	}
	return query.DecodeReply(data)
}
