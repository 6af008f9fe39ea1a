package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client/session"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/route"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/transport/turn"
)

// readFrames is about how many requests one read of a socket brings.
const readFrames = 160

// copyShare is the part of a request's cost that a copy has, as copies are read in bulk and answered from a cache.
// It is not measured, but set so that goodput under crude clients is about that of the drill `overload`.
const copyShare = 64

// port stands for package server: a node's connections to its clients.
type port struct {
	node *chargedNode
	// lap has the connections with unread requests.
	lap turn.Lap[*conn]
	// turns counts those that were seen waiting, and have been read since.
	turns    int
	forecast turn.Forecast
	// answered has the replies of the present round, and unsent those that wait for the port's thread.
	answered, unsent []reply
	// open counts the calls that the core has not answered. None is read once there are most.
	open, most, room int
	// behind means that the last pass left connections without a turn.
	overloaded, behind bool
	passes             int
}

// conn is one connection between a client and a process.
type conn struct {
	caller *caller
	// link is nil until its dial has ended well.
	dialling *dialling
	link     *session.Link
	node     *chargedNode
	// unread is the node's socket. Unless it is read, the client is told so at noticeAt.
	unread   []frame
	noticeAt time.Duration
	// toldToWait adds up the times in those notices, since its last turn.
	toldToWait  time.Duration
	seenWaiting bool
	// open has the tags that the node has read and not answered.
	open []uint64
	// copies has an item for each open write, with the copies that have come since.
	copies map[*write][]frame
	share  turn.Share
	// sentIn is the last of the port's passes that had a reply for it.
	sentIn int
	// toldNews counts the changes of owner that a hub server has been sent or spared.
	toldNews uint64
	// closed is set once the client has let go of it, and severed once either end may have missed something.
	closed, severed bool
}

// frame is a request on its way.
type frame struct {
	tag uint64
	// It is either a write with the after that it was sent with, or another request.
	write   *write
	after   uint64
	request *api.Request
	arrived time.Duration
	// pestering marks a crude client's extra copy.
	pestering bool
}

type reply struct {
	conn     *conn
	response *api.Response
}

func (p *port) start(n *chargedNode) {
	p.node, p.most = n, call.Capacity(n.run.scenario.hardware.memory/waitingShare)*3/4
	p.room = p.most
	p.watch()
}

func (p *port) waiting() []*conn { return slices.Concat(p.lap.Queue, p.lap.Owed) }

// watch tells clients that they are held back, as their pings lie unread.
func (p *port) watch() {
	n := p.node
	lap := p.forecast.Look(p.lap.Len(), p.turns)
	p.turns = 0
	for _, c := range p.waiting() {
		c.seenWaiting = true
		if n.cpu.speed > 0 && n.world.now >= c.noticeAt && len(c.unread) > 0 {
			next := timeout.AfterNotice(c.toldToWait, lap)
			c.noticeAt, c.toldToWait = n.world.now+next, c.toldToWait+next
			notice := api.Refusal(api.Cause_OVERLOADED, "requests are waiting their turn").Response()
			notice.RetryAfterMicros = uint32(next.Microseconds())
			p.unsent = append(p.unsent, reply{c, notice})
		}
	}
	p.work()
	n.after(turn.WatchInterval, p.watch)
}

// accept shakes hands.
func (p *port) accept(c *conn, then func()) {
	n := p.node
	n.run.conns, c.toldNews = append(n.run.conns, c), n.core.News().Count()
	n.run.figures.Handshakes++
	n.cpu.run(handshakeThread, c.caller.handshake, then)
}

// seeOff is for a planned stop. It ends the connections one by one.
func (p *port) seeOff() {
	r := p.node.run
	open := slices.DeleteFunc(slices.Clone(r.conns), func(c *conn) bool { return c.node != p.node || c.closed || c.severed })
	for _, c := range open {
		if len(c.open)+len(c.unread) == 0 {
			c.sever()
		}
		r.runFor(min(timeout.Farewell/time.Duration(len(open)), time.Duration(r.scenario.hardware.weight)*time.Millisecond))
	}
}

// close is for a process that has ended. Its machine resets the connections, if it can.
func (p *port) close() {
	for _, c := range p.node.run.conns {
		if c.node == p.node {
			c.sever()
		}
	}
}

// sever breaks the connection. The client hears of it at once, or else when it next sends to a machine that answers.
func (c *conn) sever() {
	c.drop()
	c.severed = true
	if r := c.node.run; !c.node.health.dark {
		r.after(r.costs[costLatency], c.broke)
	}
}

// drop forgets the unread requests.
func (c *conn) drop() {
	if len(c.unread) > 0 {
		c.node.run.noteKept(c.node.process, c.unread[0].arrived)
	}
	c.unread = nil
}

// noteKept takes the arrival of a request that has lain at a node until now.
func (r *loadRun) noteKept(p *process, arrived time.Duration) {
	r.figures.LongestKept = max(r.figures.LongestKept, r.now-max(arrived, p.pausedUntil))
}

func (c *conn) arrive(f frame) {
	p := &c.node.port
	if c.severed || c.node.health.dark {
		c.sever()
		return
	}
	if c.closed {
		return
	}
	f.arrived = c.node.world.now
	if c.unread = append(c.unread, f); len(c.unread) == 1 {
		p.lap.Queue, c.noticeAt = append(p.lap.Queue, c), f.arrived+timeout.FirstNotice
	}
	p.work()
}

// release lets the replies of a round go.
func (p *port) release() {
	for _, r := range p.answered {
		if at := slices.Index(r.conn.open, r.response.Tag); at >= 0 {
			r.conn.open = slices.Delete(r.conn.open, at, at+1)
		}
	}
	p.unsent = append(p.unsent, p.answered...)
	p.answered = p.answered[:0]
	p.work()
}

// work is one pass of the port's thread: it reads what there is room for, and sends what there is.
func (p *port) work() {
	n := p.node
	if n.cpu.busy(portThread) || n.cpu.speed == 0 {
		return
	}
	var work time.Duration
	left := p.lap.Pass(turn.Frames/n.run.scenario.hardware.weight, func() bool {
		return work < turn.PassTime && p.open < min(p.most, p.room*3/4+1)
	}, func(c, _ *conn) int {
		requests, copies := p.giveTurn(c)
		work += p.cost(requests, min(requests+copies, 1)) + n.costs.of(costRequest, uint64(copies))/copyShare
		return requests
	})
	p.behind = left+len(p.lap.Owed) > 0
	replies := p.unsent
	if p.unsent = nil; len(replies) == 0 && work == 0 {
		return
	}
	p.passes++
	conns := 0
	for _, r := range replies {
		if r.conn.sentIn != p.passes {
			r.conn.sentIn = p.passes
			conns++
		}
	}
	n.cpu.run(portThread, work+p.cost(len(replies), conns), func() {
		p.send(replies)
		p.work()
	})
}

// cost is that of reading frames from so many connections, or of writing them: half of a request's each.
// Two thirds of it is the system call, which a connection's frames share, unless it stands for many connections.
func (p *port) cost(frames, conns int) time.Duration {
	if p.node.run.scenario.hardware.peers > 1 {
		conns = frames
	}
	return p.node.costs.of(costRequest, uint64(frames+2*conns)) / 6
}

func (p *port) giveTurn(c *conn) (requests, copies int) {
	if !c.share.Crude || len(c.open) == 0 {
		requests, copies = p.read(c)
	}
	if more := len(c.unread) > 0; !p.lap.KeepOwed(c, &c.share, more) && more {
		p.lap.Queue = append(p.lap.Queue, c)
	}
	return requests, copies
}

// read returns how many of a connection's requests it has read, and how many copies among them.
func (p *port) read(c *conn) (requests, copies int) {
	weight := p.node.run.scenario.hardware.weight
	size := c.share.Begin(turn.Frames/c.caller.weight, c.toldToWait)
	if c.seenWaiting {
		p.turns++
	}
	c.toldToWait, c.seenWaiting = 0, false
	for ; len(c.unread) > 0 && requests < size && copies < readFrames/weight; c.unread = c.unread[1:] {
		f := c.unread[0]
		switch others, open := c.copies[f.write]; {
		case open && f.after == f.write.request.After:
			if !slices.Contains(c.open, f.tag) {
				c.open, c.copies[f.write] = append(c.open, f.tag), append(others, f)
			}
			copies++
			c.share.Copy(p.overloaded)
		case f.pestering && f.write.final != nil:
			copies++ // The client has the cached reply already, or gets it after its next pong.
			c.share.Copy(p.overloaded)
		default:
			p.take(c, f)
			requests++
			c.share.Request()
		}
	}
	if c.share.End(p.overloaded && len(c.unread) > 0, turn.MaxExcess/weight) && len(c.open) == 0 {
		c.sever()
	}
	return requests, copies
}

func (p *port) take(c *conn, f frame) {
	n, request := p.node, f.request
	n.run.note(f.write, "read by", n)
	if !n.started && request.GetPing() == nil {
		p.unsent = append(p.unsent, p.reply(c, f, api.Refusal(api.Cause_NOT_SERVING, "this node is starting").Response()))
		return
	}
	if f.write != nil {
		f.write.request.After, request = f.after, f.write.copy()
		if _, open := c.copies[f.write]; !open {
			c.copies[f.write] = nil
		}
	}
	switch body := request.Request.(type) {
	case *api.Request_Ping:
		pong := &api.Response{Response: &api.Response_Pong{Pong: &api.Pong{Open: slices.Clone(c.open)}}}
		if p.overloaded {
			pong.RetryAfterMicros = uint32((timeout.NextNotice / 2).Microseconds())
		}
		p.unsent = append(p.unsent, p.reply(c, f, pong))
		return
	case *api.Request_Map:
		p.unsent = append(p.unsent, p.reply(c, f, n.shardMap(body.Map.GetOwners())))
		return
	}
	p.open++
	c.open = append(c.open, f.tag)
	n.world.submit(n.machine, request, f.write, func(response *api.Response) {
		p.open--
		p.answered = append(p.answered, p.reply(c, f, response))
		for _, other := range c.copies[f.write] {
			p.answered = append(p.answered, p.reply(c, other, response))
		}
		delete(c.copies, f.write)
	})
}

func (p *port) reply(c *conn, to frame, response *api.Response) reply {
	p.node.run.note(to.write, response.GetAnswer().GetCause().String()+" from", p.node)
	if !c.closed && !c.severed {
		p.node.run.noteKept(p.node.process, to.arrived)
	}
	return reply{c, &api.Response{
		Tag: to.tag, Now: p.node.clusterTime(), Hint: response.Hint, RetryAfterMicros: response.RetryAfterMicros, Response: response.Response,
	}}
}

func (p *port) send(replies []reply) {
	n := p.node
	if n.health.dark || len(replies) == 0 {
		return
	}
	replies = p.withNews(replies)
	n.world.after(n.costs[costLatency], func() {
		for _, r := range replies {
			if !r.conn.closed && !r.conn.severed {
				r.conn.receive(r.response)
			}
		}
	})
}

// withNews puts the notices of new owners before the replies to hub servers.
func (p *port) withNews(replies []reply) []reply {
	var notices []reply
	for _, r := range replies {
		if c := r.conn; c.dialling.dial.Direct {
			var changes []route.Change
			changes, c.toldNews = p.node.core.News().AppendSince(nil, c.toldNews, route.Latest)
			for _, change := range changes {
				notices = append(notices, reply{c, &api.Response{Hint: &api.Hint{Shard: change.Shard, Node: uint32(change.Node), Term: change.Term}}})
			}
		}
	}
	return append(notices, replies...)
}

// shardMap is the node's best guess at each shard's owner.
func (n *chargedNode) shardMap(owners bool) *api.Response {
	layout := n.machine.layout
	m := &api.ShardMap{Shards: uint32(layout.Shards), WindowMicros: uint64(layout.Window.Microseconds())}
	for _, node := range layout.Nodes {
		m.Nodes = append(m.Nodes, &api.NodeAddress{Id: uint32(node.ID), Name: node.Name, Address: node.Name, Zone: fmt.Sprint("z", zoneOf(node.ID))})
	}
	for shard, placement := range layout.Placements {
		if !owners {
			break
		}
		hint := n.core.Hint(uint32(shard))
		if hint.Term == 0 {
			hint.Node = placement.Nodes[0]
		}
		m.Owners, m.Terms = append(m.Owners, uint32(hint.Node)), append(m.Terms, hint.Term)
	}
	return &api.Response{Response: &api.Response_Map{Map: m}}
}
