package owner

import (
	"bytes"
	"slices"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/base/prefetch"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A write changes its head in the cache as soon as it is decided, so its commit need not visit the
// head again. Each pending entry keeps the heads that it changes as it found them. Those are what
// reads see, and with the entry's writes they make up for a head that the cache has lost.

// Cache keeps the latest heads for the owners on one goroutine, as package cache does. It
// may forget a key at any time, but must never return any value but the last one set.
type Cache interface {
	Get(key [2]uint64) (value []byte, version uint64, ok bool)
	Set(key [2]uint64, value []byte, version uint64)
	PrefetchIndex(key [2]uint64)
	PrefetchEntry(key [2]uint64)
}

// head is a record's head as an owner knows it. There is only one, which the next look-up overwrites.
type head struct {
	key []byte
	id  call.KeyID
	// latest is what the next write builds on. It is empty if there is no record.
	latest []byte
	// entry is the number of the entry that last changed it, or 0 if that was applied long ago.
	entry uint64
}

// change is a write's change to a head.
type change struct {
	id call.KeyID
	// before is set in an entry's first change to each head.
	before    []byte
	creates   bool
	hasEvents bool
}

// prefetchedHead is about how much of a head comes with Cache.PrefetchEntry.
const prefetchedHead = 96

// cacheKey includes the ownership, so that heads which another owner may have changed since are never found.
func (o *Owner) cacheKey(id call.KeyID) [2]uint64 { return [2]uint64{id.Secret, id.Hash + o.ownership} }

// head returns a key's head, unless that takes a read of the store.
func (o *Owner) head(key string) (h *head, ok bool) {
	return o.headOf(codec.View(key), call.IDOf(key))
}

func (o *Owner) headOf(key []byte, id call.KeyID) (h *head, ok bool) {
	h = &o.env.head
	h.key, h.id = key, id
	h.latest, h.entry, ok = o.env.Cache.Get(o.cacheKey(id))
	if !ok {
		return h, o.findUncached(h)
	}
	if len(h.latest) > prefetchedHead && h.entry <= o.pending.applied {
		// A search for a field would wait for one line of a large head after another.
		prefetch.From(&h.latest[0], uintptr(len(h.latest)))
	}
	return h, true
}

// findUncached fills in a head that the cache lacks, if it can. While a head is being
// loaded it never can. So no write to it is evaluated, and the load stays current.
func (o *Owner) findUncached(h *head) (ok bool) {
	h.latest = nil
	if _, loading := o.loading[h.id]; loading {
		return false
	}
	if o.isNew(h) {
		return true
	}
	for e := o.pending.first; e != nil; e = e.next {
		if before, changes := e.headBefore(h.id); changes {
			o.replay(h, e, before)
			return true
		}
	}
	if loaded := &o.env.loaded; loaded.id == h.id {
		h.latest = o.env.copyHead(loaded.latest)
		return true
	}
	return false
}

// replay rebuilds a head from the pending entries, from the first that changes it.
func (o *Owner) replay(h *head, first *batch, before []byte) {
	h.latest = o.env.copyHead(before)
	var write entry.Write
	for e := first; e != nil; e = e.next {
		for r := entry.Read(e.data); r.Next(&write); {
			if bytes.Equal(write.Key, h.key) {
				h.latest, h.entry = record.Apply(h.latest, write.Head), e.number
			}
		}
	}
	o.env.Cache.Set(o.cacheKey(h.id), h.latest, h.entry)
}

// copyHead returns a copy that is good until the next. A small one has room to grow.
func (env *Env) copyHead(head []byte) []byte {
	return append(env.headSpace[:0], head...)
}

// headBefore returns a head as the entry found it, if the entry changes it.
func (e *batch) headBefore(id call.KeyID) (head []byte, changes bool) {
	for i := range e.changes {
		if c := &e.changes[i]; c.id == id {
			return c.before, true
		}
	}
	return nil, false
}

// appliedHead returns a head as reads must see it.
func (o *Owner) appliedHead(h *head) []byte {
	for e := o.pending.first; h.entry > o.pending.applied; e = e.next {
		if before, changes := e.headBefore(h.id); changes {
			return before
		}
	}
	return h.latest
}

// change gives a head an effect, or an erasure's, in the open entry. It gives w what to log:
// the patch only if the head is large, since a store reads a whole head from one place.
func (o *Owner) change(h *head, effect *record.Effect, w *entry.Write) {
	open := o.open()
	c := change{id: h.id, creates: len(h.latest) == 0, hasEvents: len(effect.Events) > 0}
	if effect.Ended != nil {
		o.noteEnds(h, effect)
	}
	for _, event := range effect.Events {
		if before := event.DropsBefore(); before != 0 && before != entry.All {
			open.lose(historyID{h.id, string(event.Field)}, trimmed)
		}
	}
	if h.entry != open.number {
		h.entry, c.before = open.number, open.keep(h.latest)
		o.charge(open, len(h.latest))
	}
	open.changes = append(open.changes, c)
	if c.creates {
		o.env.noteCreated(h.id)
	}

	deadline := record.ExpiresAt(h.latest)
	if o.env.Limits.Reached(limit.WholeHeadBytes, len(h.latest)) {
		h.latest, w.Head = effect.ApplyTo(h.latest), effect.Patch
	} else {
		h.latest = effect.ApplyTo(o.env.copyHead(h.latest))
		w.Head = h.latest
	}
	o.env.Cache.Set(o.cacheKey(h.id), h.latest, h.entry)
	if record.Marked(w.Head) {
		o.applied.Expiring, o.deadlineSet = true, o.env.Now.Mono
		if set := record.ExpiresAt(w.Head); set != 0 && set != deadline {
			o.standstill.noteDeadline(open)
		}
	}
	w.Key, w.Events = h.key, effect.Events
}

// applyChanges tells all who watch for an entry's changes.
func (o *Owner) applyChanges(e *batch) {
	if e.checkpoints != o.env.created.checkpoints {
		// The notes must last until a checkpoint that begins from now on has finished.
		for _, c := range e.changes {
			if c.creates {
				o.env.noteCreated(c.id)
			}
		}
	}
	for _, l := range e.losses {
		if p := o.paging[l.id]; p != nil {
			p.changes[l.loss]++
		}
	}
	if o.HasReaders() {
		o.wake(e)
	}
	if o.warming.overtaken != nil {
		for _, c := range e.changes {
			o.warming.overtake(c.id, o.env.Limits)
		}
	}
}

// loadHead makes t wait for a head that is not in memory.
func (o *Owner) loadHead(h *head, t *task) {
	waiting, started := o.loading[h.id]
	o.loading[h.id] = append(waiting, t)
	if started {
		return
	}
	o.env.Stats.HeadLoads++
	l := o.env.newHeadLoad()
	l.owner, l.head = o, head{key: append(l.key, h.key...), id: h.id}
	o.env.LoadHead(o.shard, l.read, l.done)
	o.considerWarmUp()
}

// A headLoad serves one read of the store after another, as nearly every write to an old store needs one.
type headLoad struct {
	owner *Owner
	head
	read func(state.Reader) error
	done func()
	next *headLoad
}

func (env *Env) newHeadLoad() *headLoad {
	if l := env.spareLoads; l != nil {
		env.spareLoads = l.next
		return l
	}
	l := new(headLoad)
	l.read = func(store state.Reader) (err error) {
		l.latest, err = store.Head(l.owner.shard, codec.ViewString(l.key))
		return err
	}
	l.done = func() {
		if !l.owner.resigned {
			l.owner.headLoaded(l.head)
		}
		l.owner, l.head, l.next, env.spareLoads = nil, head{key: l.key[:0]}, env.spareLoads, l
	}
	return l
}

// prefetchHead has a head loaded that a write will soon need.
func (o *Owner) prefetchHead(key string) {
	h, ok := o.head(key)
	if _, started := o.loading[h.id]; !ok && !started {
		o.loadHead(h, &task{})
	}
}

func (o *Owner) headLoaded(loaded head) {
	waiting := o.loading[loaded.id]
	delete(o.loading, loaded.id)

	// Not even the smallest cache can then lose the head before it is used.
	o.env.loaded = loaded
	o.env.Cache.Set(o.cacheKey(loaded.id), loaded.latest, 0)
	h, _ := o.headOf(loaded.key, loaded.id)
	if waiting = slices.DeleteFunc(waiting, (*task).answered); len(waiting) > 0 {
		o.eraseIfExpired(h)
	} else {
		o.eraseUnasked(h)
	}
	for _, t := range waiting {
		if t.answered() {
			continue
		}
		if logs(t.call) {
			o.decide(t)
		} else {
			o.readRecord(t)
		}
	}
	o.env.loaded = head{}
	o.warming.overtake(loaded.id, o.env.Limits)
}
