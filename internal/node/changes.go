package node

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/engine/changes"
	"github.com/parcelwise/waybill/internal/model/call/fair"
)

const (
	// changesPoll is the rest between passes that have reached the end. It is most of a consumer's lag, and what makes a pass worth its cost.
	changesPoll = 100 * time.Millisecond
	// changesFill is how long passes go on to fill a page, when there is more.
	changesFill = 200 * time.Millisecond

	// A request holds so much memory for each shard. A page that is being made holds so many times its size.
	memoryPerShard, memoryPerByte = 256, 4
	// leastPage is the smallest that is worth making when memory is short.
	leastPage = 16 << 10
)

// consumers is what a node has for the consumers of changes. Their memory is their own, so none can keep a write out.
type consumers struct {
	memory           fair.Memory
	queries, resting *fair.Turns
	client           *http.Client
	// silent has the silence of each node that has failed a query.
	silent sync.Map
	owners func() changes.Owners
	given  atomic.Uint64
	lags   lags
	// abandoned counts the queries that were given up because their node was out of contact.
	abandoned atomic.Uint64
}

func (c *consumers) init(n *Node) {
	c.memory.Limit = n.config.Memory / 16
	c.queries, c.resting, c.client = fair.NewTurns(queriesAtOnce), fair.NewTurns(queriesAtOnce), n.newQueryClient()
	c.owners = sync.OnceValue(func() changes.Owners { return make(changes.Owners, n.catalog.Map().Shards) })
}

// A loan is the memory that one request holds.
type loan struct {
	*fair.Loan
	share *fair.Share
	of    *fair.Memory
}

// lend returns an empty loan, which the caller must end.
func (c *consumers) lend(ctx context.Context) loan {
	share := c.memory.Open(fair.SenderOf(ctx))
	return loan{share.Lend(ctx), share, &c.memory}
}

func (l loan) end() {
	l.Resize(0)
	l.share.Close()
}

// room returns how much more the loan could have.
func (l loan) room() int { return int(max(l.of.Limit-l.of.Used(), min(l.share.Due(), l.of.Limit/4))) }

// grow changes the loan's size if there is room, and reports so.
func (l loan) grow(to int) bool {
	before := l.Size()
	l.Resize(int64(to))
	fits := l.of.Used() <= l.of.Limit || l.share.Claim(0)
	if !fits {
		l.Resize(before)
	}
	return fits
}

// rest pays for a consumer's work. Only a few rest at once, as each waits until the work of all those is paid for.
func (n *Node) rest(ctx context.Context, busy time.Duration) {
	if n.consumers.resting.Enter(ctx) == nil {
		defer n.consumers.resting.Leave(ctx)
	}
	_ = n.background.Spend(ctx, busy) // It fails only if the consumer has gone.
}

// Changes answers a checked request with what render makes of its page, or else with the refusal. That counts as in memory until ctx ends.
func (n *Node) Changes(ctx context.Context, request *api.ChangesRequest, render func(*api.ChangePage, [][]byte) []byte) ([]byte, *api.Answer) {
	now := n.Now()
	if now == 0 || !n.running.Load() {
		return nil, withoutTime()
	}
	memory, layout := n.consumers.lend(ctx), n.catalog.Map()
	defer func() { context.AfterFunc(ctx, memory.end) }()
	if !memory.grow(leastPage + memoryPerShard*layout.Shards/int(max(request.Parts, 1)) + 32*len(request.Cursor)) {
		return nil, tooManyConsumers()
	}
	reader, refusal := changes.Open(request, layout, now)
	if refusal != nil {
		return nil, refusal
	}
	if refusal := n.fill(ctx, request, reader, memory); refusal != nil {
		return nil, refusal
	}
	began := time.Now()
	body := render(reader.Page(max(n.Now(), now)))
	memory.Resize(int64(len(body)))
	n.consumers.given.Add(uint64(reader.Count()))
	n.rest(ctx, time.Since(began))
	return body, nil
}

func withoutTime() *api.Answer {
	return api.Refusal(api.Cause_NOT_SERVING, "this node does not know the cluster's time: ask another")
}

func tooManyConsumers() *api.Answer {
	return api.Refusal(api.Cause_OVERLOADED, "this node has no room for another consumer of changes")
}

// fill makes passes until the page is worth sending.
func (n *Node) fill(ctx context.Context, request *api.ChangesRequest, reader *changes.Reader, memory loan) *api.Answer {
	began, idle, size, rest := time.Now(), int(memory.Size()), 0, time.Duration(0)
	if reader.AtEnd() && request.Until == 0 {
		rest = min(changesPoll, request.Wait())
	}
	for {
		if reader.Count() == 0 {
			// The consumer has all that there is up to here.
			n.consumers.lags.note(request.Name, reader.Through())
			memory.Resize(int64(idle))
		}
		if sleep.For(ctx, rest) != nil {
			return api.Refusal(api.Cause_NOT_SERVING, "this node is stopping: ask another")
		}
		if reader.Count() == 0 {
			// Pages get smaller as consumers get more.
			size = min(request.Size(), max(memory.room()/(4*memoryPerByte), leastPage))
			if !memory.grow(idle + memoryPerByte*size) {
				return tooManyConsumers()
			}
		}
		if refusal := n.pass(ctx, reader, size); refusal != nil {
			return refusal
		}
		if n.sendsAway(reader.Stuck()) {
			return api.Refusal(api.Cause_NOT_SERVING, "this node can't connect to those that have some shards' changes: ask another")
		}
		took := time.Since(began)
		filled := reader.AtEnd() || reader.Size() >= size/2 || took >= changesFill
		switch {
		case filled && (reader.HasNews() || took >= request.Wait()):
			return nil
		case reader.AtEnd():
			rest = min(changesPoll, request.Wait()-took)
		case reader.Advanced():
			rest = 0
		default:
			rest = changesPoll / 10
		}
	}
}

func (n *Node) pass(ctx context.Context, reader *changes.Reader, size int) *api.Answer {
	now, began, waited := n.Now(), time.Now(), time.Duration(0)
	if now == 0 {
		return withoutTime()
	}
	defer func() { n.rest(ctx, time.Since(began)-waited) }()
	return reader.Pass(n.catalog.Map(), n.consumers.owners(), now, size, func(exchanges []*changes.Exchange) {
		sent := time.Now()
		n.exchange(ctx, exchanges)
		waited += time.Since(sent)
	})
}
