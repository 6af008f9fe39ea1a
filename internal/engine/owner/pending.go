package owner

import (
	"slices"
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/limit"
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
	opened time.Duration
	// closed is set when it is full, or its times are too old to decide any more writes by.
	closed  bool
	times   entry.Times
	highest uint64
	data    []byte
	changes []change
	// heads has what the changes have logged, end to end.
	heads   []byte
	answers []*task
	// retries are other copies of ids that this entry settles.
	retries []*task
	// reads arrived before the entry was proposed, so its commit confirms them.
	reads   []*task
	replies []reply
	// queued is the number of the last follow-up that it queues, or 0.
	queued uint64
}

type reply struct {
	task     *task
	response *api.Response
}

// change is a write's pin on a head, and the size of what it has logged of that.
type change struct {
	key       string
	head      *head
	size      int
	loss      loss
	hasEvents bool
}

// spareEntries keeps their buffers. The one that was used last is still in the processor's cache, where a shard's own would not be.
var spareEntries = sync.Pool{New: func() any { return new(pendingEntry) }}

// pending holds the owner's entries in log order. It numbers them from 1.
type pending struct {
	entries []*pendingEntry
	// applied is the number of the last applied entry.
	applied uint64
	// proposed counts the entries at the front that Raft has accepted.
	proposed int
	size     int
	// heldBack is set while an entry waits for room on a link.
	heldBack bool
	// joining is set while the open entry must stay open.
	joining bool
}

func (p *pending) numbered(number uint64) *pendingEntry {
	return p.entries[number-p.applied-1]
}

// open returns the entry that takes new writes, or nil.
func (p *pending) open() *pendingEntry {
	if len(p.entries) == p.proposed {
		return nil
	}
	if last := p.entries[len(p.entries)-1]; !last.closed {
		return last
	}
	return nil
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
	return p.applied + uint64(len(p.entries))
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
	if n := len(o.pending.entries); n > 0 {
		latest = o.pending.entries[n-1].times
	}
	return o.env.Policy.Advance(latest, max(o.env.Now.Cluster, o.notBefore))
}

// open returns the entry that takes new writes, and starts one if need be.
func (o *Owner) open() *pendingEntry {
	p := &o.pending
	if open := p.open(); open != nil {
		return open
	}
	open := spareEntries.Get().(*pendingEntry)
	open.opened, open.times = o.env.Now.Mono, o.times()
	open.data = entry.AppendTimes(open.data, open.times)
	p.entries = append(p.entries, open)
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
	for ; p.proposed < len(p.entries); p.proposed++ {
		if !hasRoom() {
			p.heldBack = true
			break
		}
		if err := propose(p.entries[p.proposed].data); err != nil {
			return err
		}
	}
	return nil
}

// Applied tells the owner that the oldest entry it proposed is committed and
// in the store. This is the only place where a write is first acknowledged.
func (o *Owner) Applied() {
	p := &o.pending
	e := p.entries[0]
	p.entries = slices.Delete(p.entries, 0, 1)
	p.applied++
	p.proposed--
	o.grow(-len(e.data))
	o.applied.Times, o.applied.Highest = e.times, max(o.applied.Highest, e.highest)

	o.applyChanges(e)
	for _, t := range e.answers {
		if !t.answered() {
			o.answer(t, t.answer)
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

	const maxSpareSize = 4 << 10
	if cap(e.data) <= maxSpareSize {
		clear(e.changes)
		clear(e.answers)
		*e = pendingEntry{data: e.data[:0], changes: e.changes[:0], heads: e.heads[:0], answers: e.answers[:0]}
		spareEntries.Put(e)
	}
}
