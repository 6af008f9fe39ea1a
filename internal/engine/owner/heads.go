package owner

import (
	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// Cache keeps applied heads for all the owners on a node. It may forget a key
// at any time, but must never return any value but the last one set.
type Cache interface {
	Get(dst, key []byte) (value []byte, ok bool)
	Set(key, value []byte)
}

// head is a record's head as the owner knows it. It is empty for a key never written.
type head struct {
	// applied is what reads see, and latest what the next write builds on.
	applied, latest []byte
	// pins counts the pending writes that keep the head out of the cache's hands.
	pins int
}

// heads holds the heads that an owner has in memory.
//
// While a head is being loaded, it is neither pinned nor cached, so no write to
// its key can be evaluated. What the load returns is therefore still current.
type heads struct {
	cache  Cache
	limits *limit.Table
	// cacheKey starts with the shard and the ownership, so that heads cached in an
	// earlier ownership, which another owner may have changed since, are never found.
	cacheKey []byte
	prefix   int
	pinned   map[string]head
	loading  map[string][]*task
	warming  warming
}

func newHeads(env *Env, shard uint32, ownership uint64) heads {
	prefix := codec.AppendUint(codec.AppendUint(nil, shard), ownership)
	return heads{
		cache:    env.Cache,
		limits:   env.Limits,
		cacheKey: prefix,
		prefix:   len(prefix),
		pinned:   make(map[string]head),
		loading:  make(map[string][]*task),
	}
}

func (h *heads) keyInCache(key string) []byte {
	h.cacheKey = append(h.cacheKey[:h.prefix], key...)
	return h.cacheKey
}

func (h *heads) get(key string) (head, bool) {
	if pinned, ok := h.pinned[key]; ok {
		return pinned, true
	}
	cached, ok := h.cache.Get(nil, h.keyInCache(key))
	return head{applied: cached, latest: cached}, ok
}

// change pins the key's head, which get returned as was, with a new latest value.
func (h *heads) change(key string, was head, latest []byte) {
	h.pinned[key] = head{applied: was.applied, latest: latest, pins: was.pins + 1}
}

// release undoes the oldest pin, whose value is now applied.
func (h *heads) release(key string, applied []byte) {
	h.warming.overtake(key, h.limits)
	pinned := h.pinned[key]
	if pinned.pins > 1 {
		h.pinned[key] = head{applied: applied, latest: pinned.latest, pins: pinned.pins - 1}
		return
	}
	delete(h.pinned, key)
	h.cache.Set(h.keyInCache(key), applied)
}

// loadHead makes t wait for a head that is not in memory.
func (o *Owner) loadHead(key string, t *task) {
	waiting, started := o.heads.loading[key]
	o.heads.loading[key] = append(waiting, t)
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

func (o *Owner) headLoaded(key string, loaded []byte) {
	waiting := o.heads.loading[key]
	delete(o.heads.loading, key)

	// The pin keeps even the smallest cache from losing the head before it is used.
	o.heads.change(key, head{applied: loaded}, loaded)
	o.eraseIfExpired(key, o.heads.pinned[key])
	for _, t := range waiting {
		if t.answered() {
			continue
		}
		if _, isWrite := t.call.Request.Request.(*api.Request_Write); isWrite {
			o.decide(t)
		} else {
			o.readRecord(t)
		}
	}
	o.heads.release(key, loaded)
}
