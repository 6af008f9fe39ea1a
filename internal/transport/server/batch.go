package server

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/digest"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/model/call"
)

// A batch is only a way to carry writes. Each becomes a call of its own, as on the stream, and the backend
// gets them all in one Submit. The one thing that the port adds is their order: see chain.

// form is what tells a batch of writes from one of look-ups, which goes the same way.
type form struct {
	kind kind
	// list is the name of the one field, in JSON.
	list  string
	shape shape
	// wrap makes a Request of an encoded element, and decode of one in any JSON.
	wrap   func(buf, element []byte) []byte
	decode func(text []byte) (*api.Request, error)
	// late is the cause for what has no answer in time. Of a look-up, STILL_OPEN would say that the id has not applied.
	late api.Cause
}

var (
	ofWrites   = &form{kindWrite, "writes", shapeOf(new(api.WriteRequest).ProtoReflect().Descriptor()), api.AppendWriteRequest, decodeAnyWrite, api.Cause_STILL_OPEN}
	ofOutcomes = &form{kindOutcome, "ids", shapeOf(new(api.WriteID).ProtoReflect().Descriptor()), api.AppendOutcomeRequest, decodeLookUp, api.Cause_TIMED_OUT}
)

// batch is one request's writes. Only its request's goroutine uses it, except for what a reply touches.
type batch struct {
	*visit
	form  *form
	calls []*batchCall
	steps []step
	// scratch holds one encoded request at a time.
	scratch []byte

	// A reply touches these, also after the request has ended.
	open    atomic.Int32
	settled chan struct{}
}

// batchCall is one write of a batch. If it is answered in time, it is then used again.
type batchCall struct {
	batch *batch
	// Once answered is set, it has its response, or else that is in encoded.
	answered atomic.Bool
	response *api.Response
	encoded  []byte
	room     [80]byte

	call call.Space
}

var spareBatchCalls = sync.Pool{New: func() any { return new(batchCall) }}

// step is a write that later ones of its client to its shard must follow. Its call is nil if it is not in the batch.
type step struct {
	line line
	seq  uint64
	call *batchCall
}

type line struct {
	client digest.Sum
	shard  uint32
}

// batch serves a batch, which split takes apart. It returns the answers, or else the response that refuses the batch whole.
func (v *visit) batch(f *form, split func(*batch, []byte) error) (*api.AnswerBatch, *api.Response) {
	b := &batch{visit: v, form: f, settled: make(chan struct{})}
	refusal := v.take(func(data []byte) *api.Answer {
		if v.shards.Load() == 0 {
			return api.Refusal(api.Cause_NOT_SERVING, unknownCluster)
		}
		if err := split(b, data); err != nil {
			return malformed(err)
		}
		return nil
	})
	if refusal != nil {
		return nil, v.refuse(refusal)
	}
	defer v.leave()
	started := time.Now()
	if f == ofWrites {
		b.chain()
	}
	b.submit()
	late := time.NewTimer(timeout.Batch)
	defer late.Stop()
	select {
	case <-b.settled:
	case <-late.C:
		go v.door.watchLate(b.settled)
	case <-v.stopped:
	}
	return b.collect(time.Since(started)), nil
}

// watchLate counts a batch that has been answered in part as overdue, from when the backend should have answered the rest until it has.
func (d *door) watchLate(settled <-chan struct{}) {
	select {
	case <-settled:
		return
	case <-time.After(timeout.Reply - timeout.Batch):
	}
	d.overdue.Add(1)
	defer d.overdue.Add(-1)
	select {
	case <-settled:
	case <-d.stopped:
	}
}

// splitMessage is split for protobuf.
func splitMessage(b *batch, message []byte) error {
	return api.SplitBatch(message, func(write []byte) {
		if err := b.addEncoded(write); err != nil {
			b.addInvalid(api.SalvageID(write), malformed(err), len(write))
		}
	})
}

// addEncoded adds a write, unless it is not fit to be decoded.
func (b *batch) addEncoded(write []byte) error {
	b.scratch = b.form.wrap(b.scratch[:0], write)
	c := spareBatchCalls.Get().(*batchCall)
	if c.call.TakePlain(b.scratch, c) && b.pass.allows(c.call.Brief()) {
		b.addValid(c)
		return nil
	}
	c.recycle()
	request, err := api.DecodeRequest(b.scratch)
	if err == nil {
		b.add(request, len(write))
	}
	return err
}

// add adds a write that has been decoded from so many bytes.
func (b *batch) add(request *api.Request, size int) {
	if refusal := cmp.Or(call.Check(request), b.pass.forbids(request)); refusal != nil {
		b.addInvalid(request.GetWrite(), refusal, size)
		return
	}
	c := spareBatchCalls.Get().(*batchCall)
	c.call.Reset(request, b.pass.replier(request, c))
	b.addValid(c)
}

func (b *batch) addValid(c *batchCall) {
	brief := c.call.Brief()
	c.batch, b.calls = b, append(b.calls, c)
	b.steps = append(b.steps, step{b.lineOf(brief.ClientID, brief.KeyID.Hash), brief.Seq, c})
}

// addInvalid takes what could be read of the write. Its `after` still names an earlier write that the rest must follow.
func (b *batch) addInvalid(w *api.WriteRequest, refusal *api.Answer, size int) {
	c := spareBatchCalls.Get().(*batchCall)
	c.refuse(refusal)
	b.calls = append(b.calls, c)
	b.pass.account.pay(1 + size/bytesPerChore)
	if w.GetAfter() >= api.MinSeq && (w.After < w.Seq || w.Seq < api.MinSeq) {
		b.steps = append(b.steps, step{line: b.lineOf(digest.String(w.Client), api.HashOf(w.Key)), seq: w.After})
	}
}

func (b *batch) lineOf(client digest.Sum, keyHash uint64) line {
	return line{client, api.ShardOfHash(keyHash, int(b.shards.Load()))}
}

// chain sorts the writes by seq, and has each name the one before it in its line. Without
// that, a write that was held up on its way to the owner would be superseded by the next.
func (b *batch) chain() {
	slices.SortStableFunc(b.steps, func(x, y step) int { return cmp.Compare(x.seq, y.seq) })
	// A copy of a line's last write follows what that does.
	type end struct{ last, before uint64 }
	ends := make(map[line]end, min(len(b.steps), int(b.shards.Load())))
	for _, l := range b.steps {
		e := ends[l.line]
		if l.seq > e.last {
			e = end{last: l.seq, before: e.last}
			ends[l.line] = e
		}
		if l.call != nil && l.call.call.Brief().After < e.before {
			b.scratch = l.call.call.SetAfter(e.before, b.scratch)
		}
	}
}

// submit judges each write by itself, as if it had come alone.
func (b *batch) submit() {
	calls := make([]*call.Call, 0, len(b.steps))
	for _, l := range b.steps {
		c := l.call
		if c == nil {
			continue
		}
		refusal := cmp.Or(b.door.calls.refusal(b.pass, false, b.pass.openWork()), b.stuckRefusal(codec.ViewString(c.call.Brief().Key()), 0))
		if refusal == nil {
			refusal = b.crowded()
		}
		if refusal != nil {
			c.refuse(refusal)
			continue
		}
		b.pass.sign(&c.call.Call)
		b.countOpen(b.pass.account, &c.call.Call, 1)
		calls = append(calls, &c.call.Call)
	}
	b.pass.account.pay(len(b.steps) - len(calls))
	b.open.Store(int32(len(calls)))
	if len(calls) == 0 {
		close(b.settled)
		return
	}
	b.backend.Submit(calls...)
}

// collect gives UNKNOWN for the writes that are still open. Those go on, and a retry finds what became of them.
func (b *batch) collect(waited time.Duration) *api.AnswerBatch {
	all := &api.AnswerBatch{Answers: make([]*api.Answer, len(b.calls)), Now: b.backend.Now(), Lineage: b.lineage(), Shards: b.shards.Load()}
	var decoded api.Response
	late := b.form.late
	if b.overdue.Load() > 0 { // It is this node that is stuck, and clients leave one only for that cause.
		late = api.Cause_TIMED_OUT
	}
	for i, c := range b.calls {
		response := &decoded
		switch {
		case !c.answered.Load():
			response = api.Refusal(late, "this had no answer when the rest of its batch did: retry the same id").Response()
		case c.response != nil:
			response = c.response
			response.Response = &api.Response_Answer{Answer: b.sign(response.GetAnswer().CloneVT())}
			c.recycle()
		default:
			if err := response.Decode(c.encoded); err != nil {
				panic(err) // This node has encoded it.
			}
			c.recycle()
		}
		answer := b.unlessShut(response).GetAnswer()
		all.Answers[i], answer.Now = answer, cmp.Or(response.Now, all.Now)
		all.Now = max(all.Now, answer.Now)
		b.metrics.count(b.kind, answer.Outcome, answer.Cause)
		b.metrics.waited(b.kind, waited)
	}
	return all
}

func (c *batchCall) refuse(refusal *api.Answer) {
	c.response = refusal.Response()
	c.answered.Store(true)
}

func (c *batchCall) Reply(response *api.Response) {
	c.batch.noteStuck(&c.call.Call, response)
	c.response = response
	c.settle()
}

var _ call.EncodedReplier = (*batchCall)(nil)

// ReplyEncoded implements [call.EncodedReplier]. It runs in the node's round, and so leaves decoding to collect.
func (c *batchCall) ReplyEncoded(e api.Encoded) {
	e.Term = 0 // Only the stream has hints.
	c.encoded = e.Append(c.room[:0], 0)
	c.settle()
}

func (c *batchCall) settle() {
	b := c.batch
	b.countOpen(b.pass.account, &c.call.Call, -1)
	c.answered.Store(true)
	if b.open.Add(-1) == 0 {
		close(b.settled)
	}
}

func (c *batchCall) recycle() {
	c.batch, c.response, c.encoded = nil, nil, nil
	c.answered.Store(false)
	c.call.Release()
	spareBatchCalls.Put(c)
}
