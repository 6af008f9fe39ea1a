package server

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/prefetch"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/transport/turn"
)

const tooManyAnswers = "too many answers are waiting to be sent"

// carrier moves a stream's bytes. Its methods are called from any goroutine, and do not block.
type carrier interface {
	// wake says that the outbox is no longer empty.
	wake()
	// hangUp ends the connection.
	hangUp()
	// delivered counts the bytes that the client's machine has acknowledged, if that can be known.
	delivered() int64
}

// stream is the protocol of one upgraded connection, without the I/O. One
// goroutine at a time gives it input. Replies come from any.
type stream struct {
	server     *Server
	pass       pass
	lapsed     atomic.Pointer[api.Answer] // why it takes no more requests
	carrier    carrier
	open       atomic.Int64 // the work of its open calls
	quota      *quota       // its reader's
	intake     *intake      // its poller's, if it has one
	replies    *replies     // the same
	held       atomic.Bool  // it has requests, and is not being read
	behind     atomic.Bool  // its last turn left input
	failed     atomic.Bool  // it takes no more input
	share      turn.Share
	toldToWait atomic.Int64 // the times in its notices, since its last turn
	toldNews   atomic.Uint64
	turns      atomic.Int64
	received   atomic.Int64 // bytes, ever, also those of a TLS record that is not yet whole
	chores     int          // not yet paid for
	in         inbox
	copies     copies
	calls      openCalls
	out        outbox
	seen       sighting
}

func newStream(server *Server, pass *pass, early []byte, by carrier) *stream {
	st := new(stream)
	st.start(server, pass, early, by)
	return st
}

func (st *stream) start(server *Server, pass *pass, early []byte, by carrier) {
	st.server, st.pass, st.quota, st.carrier = server, *pass, server.pumps, by
	st.in.start(server.buffersOf(pass), early)
	if pass.news != nil {
		st.toldNews.Store(pass.news.Count())
	}
	st.copies.vacancies = &server.vacancies
	st.out.buffered, st.out.writer, st.out.frames = st.in.buffered, by, st.out.room[:0]
}

// These say about how many bytes of a stream an ordinary request or response touches, and how many of its carrier's
// lie before them. They serve only to prefetch those.
const (
	hotForRequest = unsafe.Offsetof(stream{}.out) + unsafe.Offsetof(outbox{}.mu)
	hotForReply   = unsafe.Offsetof(stream{}.out) + unsafe.Offsetof(outbox{}.room) + 256
	hotCarrier    = 96
)

func (st *stream) prefetch(hot uintptr) { prefetch.Around(st, hotCarrier, hot) }

// prefetchAccess follows prefetch.
func (st *stream) prefetchAccess() {
	prefetch.Object(st.pass.account)
	prefetch.Object(st.pass.grant)
}

// end is the last call by the goroutine that gives the stream its input.
func (st *stream) end() {
	st.hold(false)
	st.in.close()
	st.out.close()
	st.copies.close()
	st.server.forget(st)
}

// room returns space for the next read. If there is none, the stream is failing.
func (st *stream) room(bulk bool) []byte {
	room, err := st.in.room(bulk)
	if err != nil {
		st.fail(droppedNoMemory, overloaded(err.Error()))
	}
	return room
}

// fail tells the client why its stream ends, and leaves hanging up to watch.
// Closing a socket that has unread input resets it, and the notice could be lost.
func (st *stream) fail(reason string, notice *api.Answer) {
	st.server.metrics.dropped(reason)
	st.notify(notice)
	st.in.close()
	st.failed.Store(true)
}

func (st *stream) handle(message []byte, now time.Time) {
	c := st.intake.newCall()
	if !st.prepare(c, message, now) {
		st.chores += len(message) / bytesPerChore
		c.clear()
		st.intake.recycle(c)
		return
	}
	st.intake.submit(st.server.backend, st.quota, &c.call.Call, st.countOpen(c.load, 1))
}

// prepare makes c the call for message, or else answers it and returns false.
func (st *stream) prepare(c *streamCall, message []byte, now time.Time) bool {
	plain := st.lapsed.Load() == nil && c.call.TakePlain(message, c) && st.pass.allows(c.call.Brief())
	if !plain && !st.decode(c, message) {
		return false
	}
	server, brief := st.server, c.call.Brief()
	refusal := server.calls.refusal(&st.pass, c.call.Waits(), st.mine())
	if refusal == nil && c.call.History() != nil && !st.out.buffered.hasRoom(0) {
		refusal = overloaded(tooManyAnswers) // Its page would be read only to be thrown away.
	}
	if refusal != nil {
		st.refuse(kindOfCall(&c.call.Call), c.call.Tag(), refusal)
		return false
	}
	c.slot, c.first = st.calls.add(c.call.Tag(), now)
	c.stream, c.replies, c.started, c.kind = st, st.replies, now, kindOfCall(&c.call.Call)
	if brief.IsWrite() {
		c.original = st.copies.note(message, brief.Seq, time.Duration(server.window.Load()), now)
	}
	c.load = loadOf(&c.call.Call)
	st.pass.sign(&c.call.Call)
	return true
}

// decode is for a request that is not plain, or not allowed. It answers those that make no call.
func (st *stream) decode(c *streamCall, message []byte) bool {
	request, err := api.DecodeRequest(message)
	if err != nil {
		st.refuse(kindOther, request.Tag, malformed(fmt.Errorf("the frame does not hold a Request: %w", err)))
		return false
	}
	if refusal := cmp.Or(st.lapsed.Load(), call.Check(request), st.pass.forbids(request)); refusal != nil {
		st.refuse(kindOf(request), request.Tag, refusal)
		return false
	}
	switch body := request.Request.(type) {
	case *api.Request_Ping:
		st.sendPong(request.Tag)
	case *api.Request_Map:
		st.sendMap(request, body.Map)
	default:
		c.call.Reset(request, st.pass.replier(request, c))
		return true
	}
	return false
}

func (st *stream) sendMap(request *api.Request, wish *api.MapRequest) {
	st.chores += mapChores
	shardMap := st.server.backend.Map(wish.GetOwners())
	if shardMap == nil {
		st.refuse(kindOther, request.Tag, api.Refusal(api.Cause_NOT_SERVING, unknownCluster))
		return
	}
	if client := wish.GetClient(); client != "" {
		shardMap = &api.ShardMap{Shards: shardMap.Shards, WindowMicros: shardMap.WindowMicros, Writable: st.pass.mayWriteAs(client)}
		shardMap.Stuck = st.server.door.stuck.list()
	}
	st.send(st.server.stamp(&api.Response{Tag: request.Tag, Lineage: st.server.lineage(), Response: &api.Response_Map{Map: shardMap}}))
}

// countOpen is openWork.count for one of the stream's calls.
func (st *stream) countOpen(l load, sign int64) (work int64) {
	work = st.server.calls.count(st.pass.account, l, sign)
	st.open.Add(sign * int64(l.work))
	return work
}

func (st *stream) refuse(k kind, tag uint64, refusal *api.Answer) {
	st.chores++
	response := st.server.stamp(refusal.Response())
	response.Tag = tag
	st.server.metrics.answered(k, response)
	st.send(response)
}

// notify tells the client something about the stream as a whole, under tag 0.
func (st *stream) notify(notice *api.Answer) { st.send(st.server.stamp(notice.Response())) }

func (st *stream) send(response *api.Response) { st.sendEncoded(api.AppendMessage(nil, response)) }

func (st *stream) sendEncoded(response []byte) {
	gather := st.server.gather.micros()
	if !st.out.add(response, gather) {
		// UNKNOWN is true of any request, and far smaller than the answer.
		instead, large := overloaded(tooManyAnswers).Response(), decodeOwn(response)
		instead.Tag, instead.Now = large.Tag, large.Now
		st.out.add(api.AppendMessage(nil, instead), gather)
	}
}

// hold marks the stream as left unread, or as read again.
func (st *stream) hold(held bool) {
	if st.held.Swap(held) == held {
		return
	}
	if held {
		st.server.calls.held.Add(1)
	} else {
		st.server.calls.held.Add(-1)
	}
}

func (st *stream) owesAnswers() bool {
	return st.open.Load() > 0 || st.held.Load() || st.out.unsent.Load() > 0
}
