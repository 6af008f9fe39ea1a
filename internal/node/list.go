package node

import (
	"context"
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/cores"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/engine/list"
	"github.com/parcelwise/waybill/internal/model/call/fair"
	"github.com/parcelwise/waybill/internal/transport/pace"
)

const (
	// A page takes listTime at most, which outlasts a failover. One node gets listQueryTime, so that others can still be asked.
	listTime, listQueryTime = 4 * time.Second, 2 * time.Second
	// listRest is between the passes of one page, from the third on.
	listRest = 20 * time.Millisecond
	// A node that has failed a query is asked last for so long.
	listGrudge = 10 * time.Second
	// listMemory is the most that a page holds while it is made.
	listMemory = 8 * api.MaxListSize
	// fewWrites is in bytes since the last checkpoint.
	fewWrites = 256 << 10
)

// lists is what a node has for pages of records. Its memory and its share of the processors are its own, so no list can keep a write out.
type lists struct {
	// pages bounds those that are being gathered, and readers the goroutines that read the store.
	pages, readers *fair.Turns
	budget         pace.Budget
	// failed has, by node, the monotonic time at which it last failed a query.
	failed sync.Map
}

func (l *lists) init(n *Node) {
	readers := max(cores.Count()/2, 1)
	l.pages, l.readers = fair.NewTurns(min(max(int(n.config.Memory/16/listMemory), 1), 2*readers)), fair.NewTurns(readers)
	// Lists alone can make the processors run short, and then there is nothing to yield to.
	l.budget.Overloaded = func() bool { return n.Overloaded() || n.Gather() > 0 && n.store.Buffered() > fewWrites }
}

// List answers a checked request with its page, or else with the refusal. A record without Found may have expired, and must be read alone.
func (n *Node) List(ctx context.Context, request *api.ListRequest) (*api.RecordPage, *api.Answer) {
	if n.Now() == 0 || !n.running.Load() {
		return nil, withoutTime()
	}
	ctx, cancel := context.WithTimeout(ctx, listTime)
	defer cancel()
	queued, leave := context.WithTimeout(ctx, listTime-listQueryTime)
	defer leave()
	if n.lists.pages.Enter(queued) != nil {
		return nil, api.Refusal(api.Cause_OVERLOADED, "this node has too many lists to make")
	}
	defer n.lists.pages.Leave(ctx)

	gathering, guide := list.Gather(request, n.catalog.Map()), listGuide{n, n.mono()}
	exchange := func(exchanges []*list.Exchange) { n.exchangeLists(ctx, exchanges) }
	for rest := time.Duration(0); !gathering.Pass(guide, exchange); rest = listRest {
		if sleep.For(ctx, rest) != nil || ctx.Err() != nil {
			return nil, gathering.Refusal()
		}
	}
	page, err := gathering.Page()
	if err != nil {
		return nil, api.Refusal(api.Cause_NOT_SERVING, "a node has sent a record that is malformed: "+err.Error())
	}
	if page.Now = n.Now(); page.Now == 0 {
		return nil, withoutTime()
	}
	return page, nil
}

// listGuide implements list.Guide for a page.
type listGuide struct {
	node  *Node
	began time.Duration
}

func (g listGuide) Owner(shard uint32) cluster.NodeID { return g.node.core.Hint(shard).Node }

func (g listGuide) Silent(node cluster.NodeID) bool {
	at, failed := g.node.lists.failed.Load(node)
	return failed && g.began-at.(time.Duration) < listGrudge
}

// exchangeLists sends queries side by side.
func (n *Node) exchangeLists(ctx context.Context, exchanges []*list.Exchange) {
	var all sync.WaitGroup
	for _, e := range exchanges {
		all.Go(func() {
			if reply, err := n.sendListQuery(ctx, e.Node, e.Query); err == nil {
				e.Reply = reply
			} else if ctx.Err() == nil {
				n.lists.failed.Store(e.Node, n.mono())
			}
		})
	}
	all.Wait()
}
