package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/changes"
	"github.com/parcelwise/waybill/internal/engine/core"
)

// This file gets queries for changes to their nodes. If only the link to one is cut, they go through a third.
// The consumer would not leave by itself, as it still gets pages of the other shards. So if there is no way at all, it is sent away.

// relayParameter names the node that a query is to be passed on to.
const relayParameter = "for"

// A silence is that of a node which does not answer this one.
type silence struct {
	// since is the monotonic time of the last try.
	since time.Duration
	// via, unless 0, is a node that it does answer.
	via cluster.NodeID
	// shutOut says that the last try found no way, though its heartbeats came throughout.
	shutOut bool
}

// exchange sends queries side by side.
func (n *Node) exchange(ctx context.Context, exchanges []*changes.Exchange) {
	var all sync.WaitGroup
	defer all.Wait()
	layout := n.catalog.Map()
	for _, e := range exchanges {
		switch node, listed := layout.Node(e.Node); {
		case !listed:
		case node.Name == n.config.Catalog.Name:
			all.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, timeout.SlowClient)
				defer cancel()
				_ = n.answerQuery(ctx, e.Query, timeout.SlowClient, func(reply *changes.Reply) { e.Reply = reply }) // Other replicas are asked then.
			})
		default:
			if via, found := n.wayTo(node, e.Query); found {
				all.Go(func() {
					var err error
					if e.Reply, err = n.sendQuery(ctx, node, via, e.Query); err != nil && !errors.Is(err, errBusy) && ctx.Err() == nil {
						n.consumers.silent.Store(e.Node, silence{since: n.mono()})
					}
				})
			}
		}
	}
}

// wayTo returns the node to send a query to: its own, or a third. No consumer waits while a silent one is tried again.
func (n *Node) wayTo(to cluster.Node, query *changes.Query) (via cluster.NodeID, found bool) {
	known, isSilent := n.consumers.silent.Load(to.ID)
	if !isSilent {
		return to.ID, true
	}
	s := known.(silence)
	if n.mono()-s.since > timeout.MaxRedial && n.consumers.silent.CompareAndSwap(to.ID, s, silence{n.mono() + 2*queryTime, s.via, s.shutOut}) {
		go n.seekWay(to, s.via, query.Empty())
	}
	return s.via, s.via != 0
}

// seekWay tries a silent node itself, and then through the last third that worked, or any other.
func (n *Node) seekWay(to cluster.Node, via cluster.NodeID, probe *changes.Query) {
	silent, wasLive := &n.consumers.silent, n.findsLive(to.ID)
	if _, err := n.sendQuery(n.failed, to, to.ID, probe); err == nil {
		silent.Delete(to.ID)
		return
	}
	thirds := slices.DeleteFunc(slices.Clone(n.catalog.Map().Nodes), func(node cluster.Node) bool {
		_, isSilent := silent.Load(node.ID)
		return isSilent || node.ID == to.ID || node.Name == n.config.Catalog.Name
	})
	if via == 0 && len(thirds) > 0 {
		via = thirds[rand.IntN(len(thirds))].ID
	}
	if _, err := n.sendQuery(n.failed, to, via, probe); err != nil {
		via = 0
	}
	silent.Store(to.ID, silence{n.mono(), via, via == 0 && wasLive && n.findsLive(to.ID)})
}

func (n *Node) findsLive(node cluster.NodeID) bool {
	live, _ := ask(n.failed, n, func(c *core.Core) bool { return c.Live(node) }) // It fails only if this node does.
	return live
}

// sendsAway reports whether a consumer had better ask elsewhere for its stuck shards, as this node can't query a live replica of one.
// It says so for one second in four: other nodes may be no better off, and consumers must still get what each of them has.
func (n *Node) sendsAway(stuck []uint32) bool {
	if n.mono()/time.Second%4 != 0 {
		return false
	}
	layout := n.catalog.Map()
	for _, shard := range stuck {
		for _, node := range layout.Placements[shard].Nodes {
			if known, isSilent := n.consumers.silent.Load(node); isSilent && known.(silence).shutOut {
				return true
			}
		}
	}
	return false
}

var errUnlisted = errors.New("the cluster has no such node")

func (n *Node) sendQuery(ctx context.Context, to cluster.Node, via cluster.NodeID, query *changes.Query) (*changes.Reply, error) {
	first, listed := n.catalog.Map().Node(via)
	if !listed {
		return nil, errUnlisted
	}
	path := queryPath
	if via != to.ID {
		path += "?" + url.Values{relayParameter: {to.Name}}.Encode()
	}
	data, err := n.postWhileInContact(ctx, first, path, query.Encode())
	if err != nil {
		return nil, err
	}
	return query.DecodeReply(data)
}

// relayQuery passes another node's on. The memory of its reply counts against that node's consumers.
func (n *Node) relayQuery(ctx context.Context, name string, query []byte, send func(reply []byte)) error {
	if !n.running.Load() {
		return errNotServing
	}
	nodes := n.catalog.Map().Nodes
	at := slices.IndexFunc(nodes, func(node cluster.Node) bool { return node.Name == name })
	if at < 0 {
		return errUnlisted
	}
	reply, err := n.postWhileInContact(ctx, nodes[at], queryPath, query)
	if err == nil {
		send(reply)
	}
	return err
}

var errOutOfContact = errors.New("the node has stopped answering heartbeats")

// postWhileInContact gives up as soon as the heartbeats do. A pass may meet a lost region's nodes one after another, or in the middle of a reply.
func (n *Node) postWhileInContact(ctx context.Context, to cluster.Node, path string, query []byte) ([]byte, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for sleep.For(ctx, timeout.SecondLook) == nil {
			// If asking fails, the query ends too.
			if lost, _ := ask(ctx, n, func(c *core.Core) bool { return c.OutOfContact(to.ID) }); lost {
				cancel(errOutOfContact)
			}
		}
	}()
	reply, err := n.postQuery(ctx, to.PeerAddr+path, query, queryTime)
	if errors.Is(err, errOutOfContact) {
		n.consumers.abandoned.Add(1)
	}
	return reply, err
}
