package link

import (
	"maps"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/load/ledger"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

// patience is how long an attempt is remembered without a response, at least.
// It covers a node that is paused with requests in its sockets.
const patience = 30 * time.Second

// maxOwnSends bounds the copies that a crude client piles up at a slow node. The
// library's attempts are never forgotten for their sake, or a write whose answer
// went unnoticed would be resent for ever.
const maxOwnSends = 4096

// send is one attempt.
type send struct {
	at time.Time
	// seq is 0 for a read.
	seq uint64
	// These are kept only for the trace.
	node    string
	request *api.Request
}

// write is one id.
type write struct {
	client      string
	lastSent    time.Time
	sends, open int
	// first is the memory of its first attempt.
	first send
	// delivered is set once a final answer has got through the link, and ended
	// once that was the answer to one of the library's own attempts.
	delivered, ended bool
	// outcome and digest are those of the first APPLIED or NOT_APPLIED answer.
	outcome api.Outcome
	digest  uint64

	// A crude client resends latest on link.
	link     client.Link
	latest   *api.Request
	resendAt time.Time
}

var spareWrites = sync.Pool{New: func() any { return new(write) }}

// sent notes an attempt, and returns its id's entry if it is a write.
func (t *Tap) sent(link client.Link, r *api.Request, now time.Time) *write {
	request := r.GetWrite()
	if request == nil && (t.config.Trace == nil || r.GetRecord() == nil) {
		return nil
	}
	if now.Sub(t.swept) > patience {
		t.sweep(now, patience, patience)
	} else if t.ownSends >= maxOwnSends {
		t.sweep(now, patience, 0)
	}
	var s *send
	w, known := t.writes.Get(request.GetSeq())
	if request != nil && !known {
		w = spareWrites.Get().(*write)
		*w = write{client: request.Client}
		t.writes.Put(request.Seq, w)
		s = &w.first
	} else {
		s = new(send)
	}
	s.at, s.seq = now, request.GetSeq()
	if t.config.Trace != nil {
		s.node, s.request = link.Addr(), withoutOps(r)
	}
	t.sends.Put(r.Tag, s)
	if r.Tag >= firstOwnTag {
		t.ownSends++
	}
	if request == nil {
		return nil
	}
	w.lastSent = now
	w.sends++
	w.open++
	return w
}

func withoutOps(r *api.Request) *api.Request {
	w := r.GetWrite()
	if w == nil {
		return proto.CloneOf(r)
	}
	id := &api.WriteRequest{Client: w.Client, Seq: w.Seq, After: w.After, Key: w.Key}
	return &api.Request{Request: &api.Request_Write{Write: id}}
}

// answered notes a response, which the link passes or loses.
func (t *Tap) answered(r *api.Response, pass bool) {
	s, found := t.sends.Get(r.Tag)
	if !found {
		return
	}

	final := r.GetAnswer().GetOutcome() != api.Outcome_UNKNOWN
	// The trace has the usual answer already, as that of the call.
	usual := pass && final && r.Tag < firstOwnTag
	w, known := t.writes.Get(s.seq)
	if known {
		t.compare(w, s.seq, r.GetAnswer())
		usual = usual && w.sends == 1
		w.delivered = w.delivered || pass && final
		w.ended = w.ended || pass && final && r.Tag < firstOwnTag
	}
	t.forget(r.Tag, s)
	if !usual {
		t.record(s, r)
	} else if known && s == &w.first && !t.config.Crude {
		spareWrites.Put(w) // Its only attempt has ended it.
	}
}

func (t *Tap) compare(w *write, seq uint64, a *api.Answer) {
	outcome := a.GetOutcome()
	if outcome != api.Outcome_APPLIED && outcome != api.Outcome_NOT_APPLIED {
		return
	}
	switch digest := ledger.Digest(a.Results); {
	case w.outcome == api.Outcome_OUTCOME_UNSPECIFIED:
		w.outcome, w.digest = outcome, digest
	case w.outcome != outcome || w.digest != digest:
		t.config.Findings.Add(ledger.WrongCopy, "write %s %d: the answer %v %v differs from an earlier %v",
			w.client, seq, outcome, a.Results, w.outcome)
	}
}

// forget drops an attempt, and its id once that can get no more answers.
func (t *Tap) forget(tag uint64, s *send) {
	t.sends.Del(tag)
	if tag >= firstOwnTag {
		t.ownSends--
	}
	if w, known := t.writes.Get(s.seq); known {
		w.open--
		if w.open == 0 && w.ended {
			t.writes.Del(s.seq)
		}
	}
}

// sweep gives up on the library's attempts that have been silent for age, and on the tap's after ownAge.
func (t *Tap) sweep(now time.Time, age, ownAge time.Duration) {
	t.swept = now
	// These maps must not change while they are walked.
	for tag, s := range maps.Collect(t.sends.All()) {
		if silence := now.Sub(s.at); silence >= age || tag >= firstOwnTag && silence >= ownAge {
			t.forget(tag, s)
			t.record(s, nil)
		}
	}
	for seq, w := range maps.Collect(t.writes.All()) {
		if now.Sub(w.lastSent) >= patience {
			t.writes.Del(seq)
		}
	}
}

func (t *Tap) record(s *send, r *api.Response) {
	if t.config.Trace != nil {
		t.config.Trace.Record(trace.Exchange{
			Kind: trace.Attempt, Sent: s.at, Received: time.Now(),
			Node: s.node, BadLink: t.config.Bad, Request: s.request, Response: r,
		})
	}
}
