package owner

import (
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/entry"
)

const (
	// narrowEntrySize closes an entry while entries wait for a link, so that no one of them fills it.
	narrowEntrySize = 16 << 10
	// maxOpenTime bounds how old the times may be that a write is decided by, in an entry that waits for a link.
	maxOpenTime = 500 * time.Millisecond
)

// pendingEntry is a log entry that is not yet applied, with all that waits for it.
type pendingEntry struct {
	entryState
	room entryRoom
}

type entryState struct {
	// The owner numbers its entries from 1.
	number uint64
	next   *pendingEntry
	opened time.Duration
	// closed is set when it is full, or its times are too old to decide any more writes by.
	closed  bool
	times   entry.Times
	highest uint64
	data    []byte
	changes []change
	answers []answer
	// kept has the bytes of those two.
	kept []byte
	// retries are other copies of ids that this entry settles.
	retries []*task
	// reads arrived before the entry was proposed, so its commit confirms them.
	reads   []*task
	replies []reply
	// queued is the number of the last follow-up that it queues, or 0.
	queued uint64
}

// answer is a final answer or a record, encoded. Its call is nil if that could not wait.
type answer struct {
	call    *call.Call
	encoded span
}

type reply struct {
	task     *task
	response *api.Response
}

// span is a part of what an entry has kept.
type span struct{ from, to uint32 }

func (s span) of(kept []byte) []byte { return kept[s.from:s.to] }

func (o *Owner) keep(e *pendingEntry, bytes []byte) span {
	from := len(e.kept)
	e.kept = append(e.kept, bytes...)
	o.grow(len(bytes))
	return span{uint32(from), uint32(len(e.kept))}
}

// entryRoom is where an entry of a few writes has all its parts, so that they can be prefetched together.
type entryRoom struct {
	answers [4]answer
	changes [4]change
	kept    [320]byte
	data    [1024]byte
}

// newEntry takes the spare entry that was used last, which is the most likely to be in the processor's cache.
func (env *Env) newEntry() *pendingEntry {
	if n := len(env.spareEntries); n > 0 {
		e := env.spareEntries[n-1]
		env.spareEntries, env.spareSize = env.spareEntries[:n-1], env.spareSize-e.memory()
		return e
	}
	e := new(pendingEntry)
	e.useRoom()
	return e
}

func (e *pendingEntry) useRoom() {
	room := &e.room
	e.answers, e.changes, e.kept, e.data = room.answers[:0], room.changes[:0], room.kept[:0], room.data[:0]
}

// memory is about how much an entry holds.
func (e *pendingEntry) memory() int { return 2*cap(e.data) + cap(e.kept) }

// recycle keeps an entry's larger buffers only if it has needed them.
func (env *Env) recycle(e *pendingEntry) {
	const maxSpareSize = 1 << 20
	clear(e.answers)
	if len(e.data) <= len(e.room.data) && len(e.kept) <= len(e.room.kept) {
		e.useRoom()
	}
	e.entryState = entryState{data: e.data[:0], changes: e.changes[:0], answers: e.answers[:0], kept: e.kept[:0]}
	if env.spareSize+e.memory() <= maxSpareSize {
		env.spareEntries, env.spareSize = append(env.spareEntries, e), env.spareSize+e.memory()
	}
}

// pending lists the owner's entries in log order.
type pending struct {
	// unproposed is the first that Raft has yet to accept. Each is nil if there is none.
	first, unproposed, last *pendingEntry
	// applied is the number of the last applied entry.
	applied uint64
	size    int
	// heldBack is set while an entry waits for room on a link.
	heldBack bool
	// joining is set while the open entry must stay open.
	joining bool
}

func (p *pending) empty() bool { return p.first == nil }

func (p *pending) numbered(number uint64) *pendingEntry {
	e := p.first
	for e.number != number {
		e = e.next
	}
	return e
}

// open returns the entry that takes new writes, or nil.
func (p *pending) open() *pendingEntry {
	if p.unproposed == nil || p.last.closed {
		return nil
	}
	return p.last
}

func (p *pending) push(e *pendingEntry) {
	if p.empty() {
		e.number, p.first = p.applied+1, e
	} else {
		e.number, p.last.next = p.last.number+1, e
	}
	if p.last = e; p.unproposed == nil {
		p.unproposed = e
	}
}

func (p *pending) pop() *pendingEntry {
	e := p.first
	if p.applied, p.first = e.number, e.next; p.empty() {
		p.last = nil
	}
	return e
}

// add puts w into the open entry, and returns that entry's number.
func (o *Owner) add(w *entry.Write) uint64 {
	p, open := &o.pending, o.open()
	before := len(open.data)
	open.data = entry.AppendWrite(open.data, w)
	open.highest = max(open.highest, w.Seq)
	if !p.joining {
		o.closeIfFull(open)
	}
	o.grow(len(open.data) - before)
	return open.number
}

func (o *Owner) closeIfFull(open *pendingEntry) {
	size := len(open.data)
	open.closed = o.env.Limits.Reached(limit.EntryBytes, size) || o.pending.heldBack && size >= narrowEntrySize
}

// inOneEntry has all that log adds commit together, or none of it.
func (o *Owner) inOneEntry(log func()) {
	o.times() // This closes an entry that is too old.
	o.pending.joining = true
	log()
	o.pending.joining = false
	if open := o.pending.open(); open != nil {
		o.closeIfFull(open)
	}
}

// times returns the times that a write decided now is logged with.
func (o *Owner) times() entry.Times {
	if open := o.pending.open(); open != nil {
		open.closed = o.env.Now.Mono-open.opened > maxOpenTime || open.times.Time < o.notBefore
		if !open.closed {
			return open.times
		}
	}
	latest := o.applied.Times
	if last := o.pending.last; last != nil {
		latest = last.times
	}
	return o.env.Policy.Advance(latest, max(o.env.Now.Cluster, o.notBefore))
}

// open returns the entry that takes new writes, and starts one if need be.
func (o *Owner) open() *pendingEntry {
	p := &o.pending
	if open := p.open(); open != nil {
		return open
	}
	open := o.env.newEntry()
	open.opened, open.times = o.env.Now.Mono, o.times()
	open.data = entry.AppendTimes(open.data, open.times)
	p.push(open)
	o.grow(len(open.data))
	return open
}

// LogTime makes sure that an entry is proposed, if only to carry the time.
func (o *Owner) LogTime() { o.open() }

// Propose offers the new entries to Raft, which must copy them, for as long as there
// is room. After an error the pending state no longer matches the log, and the owner must resign.
func (o *Owner) Propose(hasRoom func() bool, propose func(data []byte) error) error {
	p := &o.pending
	p.heldBack = false
	for ; p.unproposed != nil; p.unproposed = p.unproposed.next {
		if !hasRoom() {
			p.heldBack = true
			break
		}
		if err := propose(p.unproposed.data); err != nil {
			return err
		}
	}
	return nil
}

// Applied tells the owner that the oldest entry it proposed is committed and
// in the store. This is the only place where a write is first acknowledged.
func (o *Owner) Applied() {
	e := o.pending.pop()
	o.grow(-len(e.data) - len(e.kept))
	o.applied.Times, o.applied.Highest = e.times, max(o.applied.Highest, e.highest)

	o.applyChanges(e.changes)
	for _, a := range e.answers {
		if a.call != nil {
			o.tasks.charge = o.tasks.charge.Minus(a.call.Charge())
			o.respondEncoded(a.call, a.encoded.of(e.kept))
		}
	}
	for _, r := range e.replies {
		o.reply(r.task, r.response)
	}
	if e.queued != 0 {
		o.followUps.queue.Commit(e.queued)
		o.sendFollowUps()
	}
	o.decideRetries(e)
	for _, t := range e.reads {
		o.read(t)
	}
	o.env.recycle(e)
}

// takeDecided takes from the entries those calls that unwanted picks, in log order.
func (o *Owner) takeDecided(unwanted func(*call.Call) bool) (calls []*call.Call) {
	for e := o.pending.first; e != nil; e = e.next {
		for i, a := range e.answers {
			if a.call != nil && unwanted(a.call) {
				o.tasks.charge = o.tasks.charge.Minus(a.call.Charge())
				calls, e.answers[i].call = append(calls, a.call), nil
			}
		}
	}
	return calls
}
