package load

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/load/ledger"
	"github.com/parcelwise/waybill/internal/verify/load/meter"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

// span is a call's time with the library. A write's seq was stamped within it.
type span struct {
	began, ended time.Duration
}

// openWrite is a write that the library has. It is used again, as the generator's collections delay its writes.
type openWrite struct {
	seat    *seat
	member  *member
	arrival arrival
	write   ledger.Write
	began   time.Duration
	// done is the method end.
	done func(client.Receipt, error)
	ops  api.OpList
}

var spareWrites sync.Pool

// write hands w to the library, which retries until the client is closed.
func (s *seat) write(m *member, a arrival, w ledger.Write) {
	o, ok := spareWrites.Get().(*openWrite)
	if !ok {
		o = new(openWrite)
		o.done = o.end
	}
	r := s.run
	key, ops, then := r.ledger.Key(w.Target), r.ledger.OpsIn(&o.ops, w), r.ledger.Then(w)
	o.seat, o.member, o.arrival, o.write, o.began = s, m, a, w, r.now()
	if err := m.client.WriteThenAsync(context.Background(), key, ops, then, o.done); err != nil {
		o.end(client.Receipt{}, err)
	}
}

func (o *openWrite) end(receipt client.Receipt, err error) {
	s, r, w := o.seat, o.seat.run, o.write
	call := span{o.began, r.now()}
	if r.trace != nil && receipt.ID.Seq != 0 {
		s.record(o.arrival, call, receipt.Attempts, writeRequest(receipt.ID, r.ledger.Ops(w), r.ledger.Then(w)), answerResponse(receipt, err))
	}
	s.endWrite(o.member, o.arrival, w, call, receipt, err)
	spareWrites.Put(o)
}

func (s *seat) endWrite(m *member, a arrival, w ledger.Write, call span, receipt client.Receipt, err error) {
	r := s.run
	s.took(w.Target, call)
	wait := call.ended - a.due()
	if err == nil {
		r.ledger.Applied(w, receipt.ID, receipt.Results)
		if r.FollowUps && !s.bad {
			r.landings.offer(w, receipt.ID, a.due())
		}
	} else if !r.failed(w, call, receipt.ID, err) {
		wait = meter.Never
	}
	r.meter.Record(s.group(a), a.due(), wait, err == nil)
	s.recordRoute(a, w.Target, wait)

	s.mu.Lock()
	s.counts.count(s.bad, receipt.Attempts, err)
	if err == nil {
		s.last, s.wrote = w.Target, true
		r.ledger.CheckOrder(&m.order, w, receipt.ID, call.began, receipt.Results)
		r.retries.offer(w, call, receipt, s.random)
	}
	s.endAndUnlock(m)
}

// inWindow reports whether an id is surely young, if the monotonic clock makes it so old.
func (r *run) inWindow(age time.Duration) bool {
	return age+trace.Leap(r.Launched) < r.cluster.window
}

// failed judges a write that was not acknowledged, and reports whether its
// client learned its outcome.
//
// The load's conditions always hold, it cancels nothing, and the library keeps
// its writes in order. So only a write that outlived the window may be refused.
func (r *run) failed(w ledger.Write, call span, id client.ID, err error) (known bool) {
	inWindow := r.inWindow(call.ended - call.began)
	refused := errors.Is(err, client.ErrNotApplied) || errors.Is(err, client.ErrExpired)
	if refused && inWindow || errors.Is(err, client.ErrInvalid) {
		r.findings.Add(ledger.WrongRefusal, "%s, write %s %d, after %v: %v",
			r.ledger.Key(w.Target), id.Client, id.Seq, call.ended-call.began, err)
	}
	if errors.Is(err, client.ErrUnknown) || errors.Is(err, client.ErrExpired) {
		r.doubts.add(w, id)
		return false
	}
	r.ledger.NotApplied(w)
	return errors.Is(err, client.ErrNotApplied)
}

func (s *seat) read(m *member, a arrival, target ledger.Target) {
	r := s.run
	read := r.beginRead(target)
	key, began := r.ledger.Key(read.Target()), r.now()
	done := func(record *api.Record, err error) {
		call := span{began, r.now()}
		if r.trace != nil {
			request := recordRequest(key)
			request.GetRecord().MaxStaleMillis = api.StaleMillis(r.MaxStale)
			s.record(a, call, 0, request, recordResponse(record, err))
		}
		if r.MaxStale == 0 {
			s.took(target, call)
		}
		wait := meter.Never
		if err == nil || errors.Is(err, client.ErrNotFound) {
			r.ledger.EndRead(read, record)
			wait = call.ended - a.due()
		} else if errors.Is(err, client.ErrInvalid) {
			r.findings.Add(ledger.WrongRefusal, "a read of %s: %v", key, err)
		}
		r.meter.Record(s.group(a), a.due(), wait, false)
		s.recordRoute(a, target, wait)
		s.mu.Lock()
		s.endAndUnlock(m)
	}
	if err := m.client.MaxStale(r.MaxStale).GetAsync(context.Background(), key, done); err != nil {
		done(nil, err)
	}
}

func (s *seat) took(target ledger.Target, call span) {
	if !s.bad {
		s.run.ledger.Took(target, call.ended-call.began)
	}
}

func (s *seat) record(a arrival, call span, attempts int, request *api.Request, response *api.Response) {
	zero := s.run.zero
	s.run.trace.Record(trace.Exchange{
		Kind: trace.Call, Due: zero.Add(a.due()), Sent: zero.Add(call.began), Received: zero.Add(call.ended),
		BadLink: s.onBadLink(a), Attempts: attempts, Request: request, Response: response,
	})
}
