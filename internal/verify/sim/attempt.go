package sim

import (
	"fmt"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// The fields of every record.
const (
	counterField = "n"
	stateField   = "s"
	historyField = "h"
)

type writeID struct {
	client string
	seq    uint64
}

func idOf(w *api.WriteRequest) writeID { return writeID{client: w.Client, seq: w.Seq} }

func (id writeID) String() string { return fmt.Sprintf("%s/%d", id.client, int64(id.seq-epoch)) }

// write is one request id, and all that has been said and done about it.
type write struct {
	request *api.WriteRequest
	stamp   stamp
	// cancelled is set once a cancel has been sent, and toldExpired once its client has heard EXPIRED.
	cancelled, toldExpired bool
	// orphaned is set if its client gave up on its predecessor, and so must cancel it.
	orphaned bool
	// sends counts the attempts of a crude client under load.
	sends int
	// reached has when it was first given or forwarded to each machine, if it has a time to live.
	reached map[*machine]time.Duration

	// final is the first APPLIED or NOT_APPLIED that any node gave, and expired is set by the first EXPIRED.
	final   *api.Answer
	expired bool
	// undone is set if it had applied before a disaster, which lost it.
	undone bool
	// traceless is set if a look-up has then been told that it never arrived.
	traceless bool
	// inDoubt is how a survivor had decided it, in an entry that may never have committed.
	inDoubt *api.Answer
	// recorded is its completion record in the ledger, or nil.
	recorded *recorded
	// followsUp is set if this is no request, but stands for a follow-up among a record's changes.
	followsUp bool
	// isPart is set as well if that is the commit of a part.
	isPart bool
}

func (w *world) newWrite(request *api.WriteRequest) *write {
	if w.shape.lineages && request.Seq%2 == 0 {
		request.Lineage = w.layout().LineageName().String()
	}
	request.Strict = w.shape.strict && request.Seq%5 != 0
	wr := &write{request: request, stamp: w.stamp(request.Seq)}
	w.writes[idOf(request)] = wr
	return wr
}

func (wr *write) String() string { return idOf(wr.request).String() }

func (wr *write) id() *api.WriteID {
	return &api.WriteID{Client: wr.request.Client, Seq: wr.request.Seq, Key: wr.request.Key, Lineage: wr.request.Lineage}
}

func (wr *write) copy() *api.Request {
	return &api.Request{Request: &api.Request_Write{Write: wr.request}}
}

func (wr *write) cancel() *api.Request {
	return &api.Request{Request: &api.Request_Cancel{Cancel: wr.id()}}
}

func (wr *write) lookUp() *api.Request {
	id := wr.id()
	id.Trace = wr.request.Strict
	return &api.Request{Request: &api.Request_Outcome{Outcome: id}}
}

// reuse returns another write under the same id.
func (wr *write) reuse() *api.Request {
	other := wr.request.CloneVT()
	if len(other.With) > 0 {
		other.With = other.With[1:]
	} else if len(other.Then) > 0 {
		other.Then = other.Then[1:]
	} else {
		alter(other.Ops[0])
	}
	return &api.Request{Request: &api.Request_Write{Write: other}}
}

func recordRequest(key string) *api.Request {
	return &api.Request{Request: &api.Request_Record{Record: &api.KeyRequest{Key: key}}}
}

// attempt is one copy of a request that has reached a node. Its tag is its place in world.attempts.
type attempt struct {
	request *api.Request
	// call is the node's until it replies.
	call *call.Space
	// write is nil for a read.
	write   *write
	process *process
	arrived time.Duration
	// floor is how many of the shard's writes had been shown to clients by then.
	floor int
	// partDue is the record's latest part whose write had been decided by then, or nil.
	partDue *followUp
	// times were the shard's by then, and spellFrom is when its spell had begun, or 0.
	times     entry.Times
	spellFrom time.Duration
	skipShown uint64
	// rests are those of that spell.
	rests rests
	// tooOld is set if the id was plainly past its window by then.
	tooOld bool

	response *api.Response
	then     func(*api.Response)
}

// transmit sends a request to any node over the bad network, and calls then for each response that gets back.
func (w *world) transmit(request *api.Request, wr *write, then func(*api.Response)) {
	m := w.anyMember()
	w.carry(func() {
		w.submit(m, request, wr, func(response *api.Response) {
			w.carry(func() { then(response) })
		})
	})
}

// submit gives a request to a node. It returns nil if the node is down.
func (w *world) submit(m *machine, request *api.Request, wr *write, then func(*api.Response)) *attempt {
	p := m.process
	if p == nil || w.divided {
		return nil
	}
	a := &attempt{request: request, write: wr, process: p, arrived: w.now, floor: w.ledgerOf(request.Key()).shown, then: then}
	l := w.ledgerOf(request.Key())
	a.times, a.spellFrom, a.skipShown = l.last.times, l.spell.from, l.skipShown
	if wr != nil {
		wr.cancelled = wr.cancelled || request.GetCancel() != nil
		a.tooOld = w.tooOld(wr)
		w.noteReached(a, m)
	} else {
		a.rests = w.restsSoFar(l)
		a.partDue = w.partDue(request.Key())
	}
	sent := request.CloneVT()
	sent.Tag = uint64(len(w.attempts))
	w.attempts = append(w.attempts, a)
	if refusal := sent.Check(); refusal != nil {
		panic(refusal.Reason)
	}
	if w.log != nil {
		w.logf("%v gets #%d: %v", m, sent.Tag, a)
	}
	// Every other attempt comes as on the stream, and the rest as by HTTP.
	if a.call = new(call.Space); sent.Tag%2 == 0 || !a.call.TakePlain(api.AppendMessage(nil, sent), a) {
		a.call.Reset(sent, a)
	}
	a.call.Sender = call.SenderOfClient(a.call.Brief().Client())
	p.input.Calls = append(p.input.Calls, &a.call.Call)
	if w.shape.turns {
		p.laps.arrived = append(p.laps.arrived, a)
	}
	p.wake()
	return a
}

func (w *world) submitWrite(m *machine, wr *write) *attempt { return w.submit(m, wr.copy(), wr, nil) }

// Reply checks a response at the moment that the node gives it.
func (a *attempt) Reply(response *api.Response) {
	w := a.process.world
	if w.log != nil {
		w.logf("%v answers #%d: %v: %v", a.process.machine, response.Tag, a, response.Response)
	}
	w.addToDigest(api.AppendMessage(nil, response))
	w.checkReply(a, response)
	a.response = response
	switch {
	case a.write != nil:
		w.checkAnswer(a, response.GetAnswer())
		w.checkToldAfter(a, response)
		w.checkPartsTold(a, response)
	default:
		w.checkShowsPart(a, response)
		w.checkRead(a, response)
	}
	if a.then != nil {
		a.then(response)
	}
	spoil(a.call)
	a.call, a.then = nil, nil // A run keeps every attempt.
}

// spoil wipes an answered call, as the server would by using it again, so that any later use shows.
func spoil(c *call.Space) {
	if write := c.Request().GetWrite(); write != nil {
		for _, op := range write.Ops {
			*op = api.Op{}
		}
		for _, followUp := range write.Then {
			*followUp = api.FollowUp{}
		}
		for _, part := range write.With {
			for _, op := range part.Ops {
				*op = api.Op{}
			}
			*part = api.Part{}
		}
		*write = api.WriteRequest{}
	}
	*c.Request() = api.Request{}
	*c = call.Space{}
}

// reuses reports whether the attempt has other content than its id's write.
func (a *attempt) reuses() bool {
	return a.request.GetWrite() != nil && a.request.GetWrite() != a.write.request
}

func (a *attempt) String() string {
	switch r := a.request; {
	case a.write == nil:
		return fmt.Sprintf("read of %s", r.Key())
	case a.reuses():
		return fmt.Sprintf("reuse of %v", a.write)
	case r.GetCancel() != nil:
		return fmt.Sprintf("cancel of %v", a.write)
	case r.GetOutcome() != nil:
		return fmt.Sprintf("look-up of %v", a.write)
	default:
		return fmt.Sprintf("write %v to %s", a.write, r.Key())
	}
}
