package client

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client/session"
)

// request is a call and its way back to the caller.
type request struct {
	call    session.Call
	ctx     context.Context
	unwatch func() bool
	// The caller has one of these: it waits, or it has a callback for a write, a record, a page or a response.
	awaited chan struct{}
	written func(Receipt, error)
	got     func(*api.Record, error)
	paged   func(*api.HistoryPage, error)
	heard   func(*api.Response, error)

	// The end. None of this changes once the request is on driver.ended.
	receipt   Receipt
	record    *api.Record
	page      *api.HistoryPage
	route     *api.Route
	whole     *api.KeyedRecord
	response  *api.Response
	err       error
	final     bool // the session has forgotten the call
	nextEnded *request

	ops api.OpList
}

// spareRequests are asynchronous ones that nothing refers to any more. A busy program makes hundreds of thousands a second.
var spareRequests = sync.Pool{New: func() any { return new(request) }}

func newRequest(kind session.Kind, s SavedWrite) *request {
	r := spareRequests.Get().(*request)
	for _, op := range s.Ops {
		r.ops.Copy(op)
	}
	r.call.Write.Lineage = s.ID.Lineage
	r.call.Init(kind, s.ID.Client, s.ID.Seq, s.After, s.ID.Key, r.ops.Ops())
	r.call.Write.Then, r.call.Write.With, r.call.Chained = cloneAll(s.Then), cloneAll(s.With), kind == session.Write
	r.receipt.ID = s.ID
	return r
}

func newMapRequest() *request {
	r := new(request)
	r.call.Kind = session.Map
	return r
}

// submit hands r to the session, and then it is reported exactly once. Or it returns why not.
func (d *driver) submit(ctx context.Context, r *request) error {
	if answer := r.call.Check(); answer != nil {
		return refused(answer)
	}
	if err := r.receipt.ID.checkSeal(); err != nil {
		return err
	}
	if r.awaited == nil && r.written == nil && r.got == nil && r.paged == nil && r.heard == nil {
		return refused(api.Refusal(api.Cause_MALFORMED, "an asynchronous call needs a callback"))
	}
	// A retry takes its place in the order, even if nobody waits for it.
	if err := ctx.Err(); err != nil && r.call.Kind != session.Retry {
		return r.unanswered(err)
	}
	r.call.Owner, r.ctx = r, ctx
	now := d.lock()
	defer d.unlock()
	if err := d.session.Submit(now, &r.call); err != nil {
		return r.unanswered(err)
	}
	if ctx.Done() != nil {
		r.unwatch = context.AfterFunc(ctx, func() { d.giveUp(r) })
	}
	return nil
}

func (d *driver) await(ctx context.Context, r *request) error {
	r.awaited = make(chan struct{})
	if err := d.submit(ctx, r); err != nil {
		return err
	}
	<-r.awaited
	return r.err
}

// giveUp is for a request whose context has ended.
func (d *driver) giveUp(r *request) {
	if r.call.Chained {
		d.chains.Lock()
		defer d.chains.Unlock()
	}
	now := d.lock()
	defer d.unlock()
	// The goroutines of contexts that end together start in any order.
	first := &r.call
	if first.Chained {
		first = d.session.FirstUnsent(first, func(w *session.Call) bool { return w.Owner.(*request).ctx.Err() != nil })
	}
	why := first.Owner.(*request).ctx.Err()
	if trouble := d.session.Trouble(); trouble != nil {
		why = fmt.Errorf("%w (last trouble: %v)", why, trouble)
	}
	d.session.GiveUp(now, first, why)
}

// save runs under the lock, and gives the caller's function a goroutine of its own.
func (d *driver) save(r *request, save func(SavedWrite) error) {
	write := r.saved()
	d.goroutines.Go(func() {
		err := save(write)
		if err != nil {
			err = fmt.Errorf("saving the write: %v", err) // Whatever err is, it must not pass for an outcome.
			d.chains.Lock()
			defer d.chains.Unlock()
		}
		d.session.Saved(d.lock(), &r.call, err)
		d.unlock()
	})
}

// refuseAll ends every call, because the cluster refuses this client's credentials.
func (d *driver) refuseAll(refusal *RefusedError) {
	d.session.GiveUpAll(d.now, refusal.text())
	for r := d.ended; r != nil; r = r.nextEnded {
		if errors.Is(r.err, ErrNotSent) {
			own := *refusal
			r.err = &own
		}
	}
}

// Done implements [session.Host].
func (d *driver) Done(w *session.Call, response *api.Response, why error) {
	r := w.Owner.(*request)
	r.receipt = Receipt{ID: r.id(), Attempts: w.Attempts}
	r.err, r.final = r.take(response, why), why == nil
	if w.Kind == session.Attempt && why == nil {
		r.response, r.err = &api.Response{Now: response.Now, Lineage: d.session.Lineage(), Response: response.Response}, nil
	}
	r.nextEnded, d.ended = d.ended, r
}

// take keeps what the caller gets of a response, and returns the call's error.
func (r *request) take(response *api.Response, why error) error {
	if len(r.call.Write.With) > 0 {
		response.GetAnswer().RefillParts(&r.call.Write) // The write may have outlasted its window, and been looked up.
	}
	switch answer := response.GetAnswer(); {
	case why != nil && answer != nil:
		return r.unanswered(fmt.Errorf("%w: %w", why, refused(answer)))
	case why != nil:
		return r.unanswered(why)
	case response.GetNotFound() != nil:
		return ErrNotFound
	case answer == nil:
		r.record, r.page, r.route, r.whole = response.GetRecord(), response.GetHistory(), response.GetRoute(), response.GetWithEvents()
		return nil
	case answer.Outcome == api.Outcome_APPLIED:
		r.receipt.Results, r.receipt.With = answer.Results, answer.With
		return nil
	case answer.Outcome == api.Outcome_UNKNOWN:
		return r.unanswered(refused(answer))
	case r.mayHideAWrite(answer.Cause):
		// Another copy may have been let in.
		return r.unanswered(refused(answer).text())
	default:
		return refused(answer)
	}
}

// mayHideAWrite reports whether a refusal of r's credentials leaves open what
// became of its id. Only a first attempt that the token never allowed does not.
func (r *request) mayHideAWrite(cause api.Cause) bool {
	w := &r.call
	if cause == api.Cause_FORBIDDEN && w.Kind == session.Write && w.Attempts == 1 {
		return false
	}
	return w.Write.Seq != 0 && (cause == api.Cause_UNAUTHENTICATED || cause == api.Cause_FORBIDDEN)
}

// id is the one that the caller gave, or else the session's.
func (r *request) id() ID {
	w := &r.call.Write
	if r.receipt.ID.Seq != 0 || w.Seq == 0 {
		return r.receipt.ID
	}
	return ID{Client: w.Client, Seq: w.Seq, Key: w.Key, Lineage: w.Lineage, Seal: sealOf(w.Key)}
}

func (r *request) saved() SavedWrite {
	w := &r.call.Write
	return SavedWrite{ID: r.id(), After: r.call.After(), Ops: cloneAll(w.Ops), Then: cloneAll(w.Then), With: cloneAll(w.With)}
}

// unanswered returns the error for a call that ends without a final answer.
func (r *request) unanswered(why error) error {
	switch w := &r.call; {
	case w.Write.Seq != 0:
		// A saved write was sent by someone, even if not by this call.
		return &UnknownError{Write: r.saved(), Err: why}
	case w.Attempts == 0:
		return notSent(why)
	default:
		return unansweredRead(why)
	}
}

// report runs the callback, outside the client's lock.
func (r *request) report() {
	watched := r.unwatch != nil && !r.unwatch()
	switch {
	case r.awaited != nil:
		close(r.awaited)
		return
	case r.written != nil:
		r.written(r.receipt, r.err)
	case r.got != nil:
		r.got(r.record, r.err)
	case r.heard != nil:
		r.heard(r.response, r.err)
	default:
		r.paged(r.page, r.err)
	}
	// Otherwise the session, the goroutine of its context or that of its save may still have it.
	if r.final && !watched && r.call.Save == nil {
		*r = request{}
		spareRequests.Put(r)
	}
}
