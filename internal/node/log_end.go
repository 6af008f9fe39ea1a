package node

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/shard"
)

// A damaged replica that no snapshot has mended offers the end of its log to the members that wait for it: see shard/log_end.go.

const (
	logEndPath = "/log-end"
	logEndSize = 256 << 10
)

// A logEndQuery without entries asks only how far the member has got.
type logEndQuery struct {
	Cluster string
	Summary []byte
	After   raftlog.EntryID
	Entries []raftlog.Entry
}

type logEndReply struct {
	Last  raftlog.EntryID
	Waits bool
}

func (n *Node) serveLogEnd(w http.ResponseWriter, r *http.Request) {
	serveJSON(n, w, r, func(ctx context.Context, q *logEndQuery) (logEndReply, error) {
		from, err := shard.DecodeSummary(q.Summary)
		if err != nil || q.Cluster != n.catalog.Map().ID {
			return logEndReply{}, errors.Join(errOtherCluster, err)
		}
		return ask(ctx, n, func(c *core.Core) (reply logEndReply) {
			reply.Last, reply.Waits = c.TakeLogEnd(&from, q.After, q.Entries)
			return reply
		})
	})
}

// offerLogEnds asks no node again that has failed to answer.
func (n *Node) offerLogEnds(ctx context.Context, shards []uint32) {
	var silent []cluster.NodeID
	for _, id := range shards {
		own, _, _ := n.remainsOf(ctx, id)
		if own == nil || len(n.entriesAfter(ctx, id, own.Applied)) == 0 {
			continue
		}
		for _, member := range own.Group.Nodes() {
			node, listed := n.catalog.Map().Node(member)
			if !listed || member == own.Replica.Node() || slices.Contains(silent, member) {
				continue
			}
			if err := n.offerLogEnd(ctx, own, node); err != nil {
				n.config.Logger.Debug("could not offer the end of a damaged replica's log", "shard", id, "to", node.Name, "error", err)
				silent = append(silent, member)
			}
		}
	}
}

func (n *Node) offerLogEnd(ctx context.Context, own *shard.Summary, to cluster.Node) error {
	for q := (logEndQuery{Cluster: n.catalog.Map().ID, Summary: own.Encode().Data}); ; {
		var reply logEndReply
		err := n.postJSON(ctx, to.PeerAddr+logEndPath, q, &reply, timeout.Longest)
		if err != nil || !reply.Waits || reply.Last == q.After {
			return err
		}
		q.After, q.Entries = reply.Last, n.entriesAfter(ctx, own.Shard, reply.Last)
	}
}

// entriesAfter returns none if the node is stopping.
func (n *Node) entriesAfter(ctx context.Context, id uint32, last raftlog.EntryID) []raftlog.Entry {
	entries, _ := ask(ctx, n, func(c *core.Core) []raftlog.Entry { return c.EntriesAfter(id, last, logEndSize) })
	return entries
}
