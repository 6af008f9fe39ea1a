package owner

import (
	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/clock"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// narrowEntrySize closes an entry while entries wait for a link, so that no one of them fills it.
const narrowEntrySize = 16 << 10

// pending lists the owner's entries in log order. The unsent ones are those that Raft has yet to accept.
type pending struct {
	batches
	// applied is the number of the last applied entry.
	applied uint64
	size    int
	// highest is the highest seq in the shard's log.
	highest uint64
	// heldBack is set while an entry waits for room on a link.
	heldBack bool
	// joining is set while the open entry must stay open.
	joining bool
	// wasLong is set if the last applied entry was.
	wasLong bool
}

func (p *pending) numbered(number uint64) *batch {
	e := p.first
	for e.number != number {
		e = e.next
	}
	return e
}

// charge counts bytes that an entry holds until it is applied.
func (o *Owner) charge(e *batch, size int) {
	e.size += size
	o.grow(size)
}

// add puts w into the open entry, and returns that entry's number.
func (o *Owner) add(w *entry.Write) uint64 {
	if api.IsStream(w.Client) && w.Completes() && !w.IsNote() {
		o.trackStream()
	}
	p, open := &o.pending, o.open()
	before := len(open.data)
	open.data = entry.AppendWrite(open.data, w)
	open.highest, p.highest = max(open.highest, w.Seq), max(p.highest, w.Seq)
	if !p.joining {
		o.closeIfFull(open)
	}
	o.charge(open, len(open.data)-before)
	return open.number
}

func (o *Owner) closeIfFull(open *batch) {
	size := len(open.data)
	open.closed = o.env.Limits.Reached(limit.EntryBytes, size) || o.pending.heldBack && size >= narrowEntrySize
}

// inOneEntry has all that log adds commit together, or none of it.
func (o *Owner) inOneEntry(log func()) {
	o.times() // This closes an entry that is too old.
	nested := o.pending.joining
	o.pending.joining = true
	log()
	o.pending.joining = nested
	if open := o.pending.open(); open != nil && !nested {
		o.closeIfFull(open)
	}
}

// open returns the entry that takes new writes, and starts one if need be.
func (o *Owner) open() *batch {
	p := &o.pending
	if open := p.open(); open != nil {
		return open
	}
	open := o.env.newBatch(p.wasLong)
	open.opened, open.checkpoints, open.times = o.env.Now.Mono, o.env.created.checkpoints, *o.times()
	o.counted, o.jumped = clock.Moment(o.env.Now.Stopwatch), o.env.Now.Jumped
	open.data = entry.AppendTimes(open.data, open.times)
	open.number = p.applied + 1
	if !p.empty() {
		open.number = p.last.number + 1
	}
	p.push(open)
	o.charge(open, len(open.data))
	return open
}

// Propose offers the new entries to Raft, which must copy them, for as long as there
// is room. After an error the pending state no longer matches the log, and the owner must resign.
func (o *Owner) Propose(hasRoom func() bool, propose func(data []byte) error) error {
	p := &o.pending
	p.heldBack = false
	for ; p.unsent != nil; p.unsent = p.unsent.next {
		if !hasRoom() {
			p.heldBack = true
			break
		}
		o.takeNewReads(p.unsent)
		if err := propose(p.unsent.data); err != nil {
			return err
		}
	}
	return nil
}

// Applied tells the owner that the oldest entry it proposed is committed and
// in the store. This is the only place where a write is first acknowledged.
func (o *Owner) Applied() {
	o.leaveOutStandstill()
	e := o.pending.pop()
	o.pending.applied, o.pending.wasLong = e.number, e.isLong()
	o.grow(-e.size)
	o.applied.Times, o.applied.Highest = e.times, max(o.applied.Highest, e.highest)

	for _, keyHash := range e.unlocked {
		o.parts.locks.endApplied(keyHash)
	}
	o.applyChanges(e)
	o.giveAnswers(e)
	for _, r := range e.replies {
		o.reply(r.task, r.response)
	}
	if o.parts != nil {
		o.parts.locks.applied()
	}
	if e.queued != 0 {
		o.followUps.source.queue.Commit(e.queued)
		o.followUps.source.send()
	}
	o.decideRetries(e)
	for _, t := range e.reads {
		o.read(t)
	}
	o.env.recycle(e)
}
