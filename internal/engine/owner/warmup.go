package owner

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// WarmUp says how a new owner fills the cache. It has no heads in memory, and reading them
// one by one doubles the cost of a write just when a backlog waits. Read together they
// cost far less. So once a shard proves busy, its owner caches those that were written last.
type WarmUp struct {
	// After is how many heads an owner loads one by one first.
	After int
	// Size is how many bytes of heads it then reads at once. With 0 it reads none.
	Size int
}

const (
	// maxWarmUps bounds those that the owners on one goroutine have under way.
	maxWarmUps = 8
	// warmUpGap lies between them unless the node is overloaded. All at once would delay a new owner's first writes.
	warmUpGap = 100 * time.Millisecond
)

// warming is an owner's one reading of many heads.
type warming struct {
	loads int
	begun bool
	// overtaken has the keys whose heads were applied while the store was read. It is nil at other times.
	overtaken map[call.KeyID]bool
}

func (w *warming) overtake(key call.KeyID, limits *limit.Table) {
	switch {
	case w.overtaken == nil:
	case !limits.Reached(limit.OvertakenKeys, len(w.overtaken)):
		w.overtaken[key] = true
	default:
		w.overtaken = nil
	}
}

// considerWarmUp is called for each head that is loaded alone.
func (o *Owner) considerWarmUp() {
	w, env := &o.warming, o.env
	w.loads++
	if w.begun || w.loads < env.WarmUp.After || !env.mayWarmUp() {
		return
	}
	w.begun, w.overtaken = true, make(map[call.KeyID]bool)
	env.warmUps++
	env.nextWarmUp = env.Now.Mono + warmUpGap

	var latest []state.Head
	read := func(store state.Reader) (err error) {
		latest, err = store.Latest(o.shard, env.WarmUp.Size)
		return err
	}
	env.Scan(o.shard, read, func() {
		env.warmUps--
		if !o.resigned {
			o.warm(latest)
		}
	})
}

func (env *Env) mayWarmUp() bool {
	return env.WarmUp.Size > 0 && env.warmUps < maxWarmUps && (env.Overloaded || env.Now.Mono >= env.nextWarmUp)
}

// warm caches those of the heads that are known to be current still.
func (o *Owner) warm(latest []state.Head) {
	overtaken := o.warming.overtaken
	if overtaken == nil {
		return
	}
	o.warming.overtaken = nil
	for e := o.pending.first; e != nil; e = e.next {
		for _, c := range e.changes {
			overtaken[c.id] = true
		}
	}
	for _, head := range latest {
		id := call.IDOf(head.Key)
		if _, loading := o.loading[id]; !loading && !overtaken[id] {
			o.env.Cache.Set(o.cacheKey(id), head.Value, 0)
		}
	}
}
