package owner

import (
	"sync"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// Cache keeps applied heads for all the owners on a node. It may forget a key
// at any time, but must never return any value but the last one set. It copies both ways.
type Cache interface {
	Get(dst, key []byte) (value []byte, ok bool)
	Set(key, value []byte)
	// Prefetch is a hint that one of those will soon be called.
	Prefetch(key []byte)
}

// head is a record's head as an owner knows it. It is empty for a key never written.
//
// A head with pending writes is pinned: it is in Env.pinned, and the cache's copy does not count. Any
// other is only a copy from the cache, which the next look-up overwrites. While a head is being
// loaded it is neither pinned nor cached, so no write to it is evaluated, and the load stays current.
type head struct {
	// name is the key in the cache. It starts with the shard and the ownership, so that
	// heads which were cached before another owner may have changed them are never found.
	name []byte
	// applied is what reads see. While the head is pinned, pending is what the next write builds on.
	applied, pending []byte
	pins             int
	// size is what the head counts for among the pending bytes.
	size int
}

// spareHeads keeps their buffers, as a head may be large and is pinned only for a moment.
var spareHeads = sync.Pool{New: func() any { return new(head) }}

func (h *head) latest() []byte {
	if h.pins == 0 {
		return h.applied
	}
	return h.pending
}

// looseHead returns the one head that is not pinned, under the name of a key.
func (o *Owner) looseHead(key string) *head {
	if o.env.loose == nil {
		o.env.loose = spareHeads.Get().(*head)
	}
	h := o.env.loose
	h.name = append(codec.AppendUint(codec.AppendUint(h.name[:0], o.shard), o.ownership), key...)
	return h
}

// head returns a key's head, if it is in memory.
func (o *Owner) head(key string) (h *head, ok bool) {
	h = o.looseHead(key)
	if pinned := o.env.pinned[string(h.name)]; pinned != nil {
		return pinned, true
	}
	h.applied, ok = o.env.Cache.Get(h.applied[:0], h.name)
	return h, ok
}

func (o *Owner) pin(h *head) {
	if h.pins++; h.pins > 1 {
		return
	}
	if o.env.pinned == nil {
		o.env.pinned = make(map[string]*head)
	}
	o.env.pinned[codec.ViewString(h.name)], o.env.loose = h, nil
	h.pending, h.size = append(h.pending[:0], h.applied...), 2*len(h.applied)
	o.grow(h.size)
}

// unpin undoes a pin. After the last, all of the head's writes are applied.
func (o *Owner) unpin(h *head) {
	if h.pins--; h.pins > 0 {
		return
	}
	if !o.resigned {
		o.env.Cache.Set(h.name, h.pending)
	}
	delete(o.env.pinned, codec.ViewString(h.name))
	o.grow(-h.size)
	spareHeads.Put(h)
}

// change gives a head an effect, or an erasure's empty one, in the open entry. It returns what to log:
// the patch only if the head is large, since a store reads a whole head from one place.
func (o *Owner) change(key string, h *head, effect record.Effect) (logged []byte) {
	patch := effect.Patch
	isLarge := o.env.Limits.Reached(limit.WholeHeadBytes, len(h.latest()))
	o.pin(h)
	h.pending = record.Apply(h.pending, patch)
	if logged = h.pending; isLarge {
		logged = patch
	}
	open := o.open()
	open.heads = append(open.heads, logged...)
	open.changes = append(open.changes, change{key: key, head: h, size: len(logged), loss: lossOf(effect), hasEvents: len(effect.Events) > 0})
	return logged
}

// applyChanges shows an entry's changes to reads.
func (o *Owner) applyChanges(e *pendingEntry) {
	rest := e.heads
	for _, c := range e.changes {
		logged := rest[:c.size]
		rest = rest[c.size:]
		o.applied.Expiring = o.applied.Expiring || record.Marked(logged)
		if c.loss != intact && o.paging[c.key] != nil {
			o.paging[c.key].changes[c.loss]++
		}
		applied := c.head.pending
		if c.head.pins > 1 {
			c.head.applied = record.Apply(c.head.applied, logged)
			applied = c.head.applied
		}
		if (c.hasEvents || c.loss != intact) && o.readers.keys[c.key] > 0 {
			o.wake(c.key, applied)
		}
		o.warming.overtake(c.key, o.env.Limits)
		o.unpin(c.head)
	}
}

// loadHead makes t wait for a head that is not in memory.
func (o *Owner) loadHead(key string, t *task) {
	waiting, started := o.loading[key]
	o.loading[key] = append(waiting, t)
	if started {
		return
	}
	o.env.Stats.HeadLoads++
	var loaded []byte
	read := func(store state.Reader) (err error) {
		loaded, err = store.Head(o.shard, key)
		return err
	}
	o.load(read, func() { o.headLoaded(key, loaded) })
	o.considerWarmUp()
}

// prefetchHead has a head loaded that a write will soon need.
func (o *Owner) prefetchHead(key string) {
	if _, started := o.loading[key]; started {
		return
	}
	if _, ok := o.head(key); !ok {
		o.loadHead(key, &task{})
	}
}

func (o *Owner) headLoaded(key string, loaded []byte) {
	waiting := o.loading[key]
	delete(o.loading, key)

	// The pin keeps even the smallest cache from losing the head before it is used.
	h := o.looseHead(key)
	h.applied = append(h.applied[:0], loaded...)
	o.pin(h)
	o.eraseIfExpired(key, h)
	for _, t := range waiting {
		if t.answered() {
			continue
		}
		if logs(t.call.Request) {
			o.decide(t)
		} else {
			o.readRecord(t)
		}
	}
	o.warming.overtake(key, o.env.Limits)
	o.unpin(h)
}
