package server

import (
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/model/call"
)

// A request for a shard without an owner waits for one, so that a failover is only a pause. But over HTTP it holds a
// connection meanwhile, and holds back the answer to its batch. So once the backend has called a shard stuck, the door
// refuses that shard's requests at once. One call of its own waits in their place, and ends this as soon as there is an owner.
//
// Shards seldom die alone, and a client would wait once for each. So the first that is stuck has the door ask about all.

// stuckMemory is how long that goes on after the last request for the shard. It outlasts any client's pause between attempts.
const stuckMemory = time.Minute

type stuckShards struct {
	// count is the size of asked, for those that need not lock while it is 0.
	count atomic.Int32
	mu    sync.Mutex
	asked map[uint32]*stuckShard
	// surveyed is when the door last asked about all shards.
	surveyed time.Time
}

// stuckShard has when it was found to be so, and when a client last wanted it.
type stuckShard struct{ since, wanted time.Time }

// list lets an outbox give no id to a write that could only wait.
func (s *stuckShards) list() []uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.asked))
}

// stuckRefusal returns the answer to a request for a key, if its shard is stuck. A stale read passes while a replica may still have a proof for it.
func (d *door) stuckRefusal(key string, maxStaleMillis uint32) *api.Answer {
	s := &d.stuck
	if s.count.Load() == 0 {
		return nil
	}
	shard := api.ShardOf(key, int(d.shards.Load()))
	s.mu.Lock()
	defer s.mu.Unlock()
	its, maxStale := s.asked[shard], time.Duration(maxStaleMillis)*time.Millisecond
	if its == nil || time.Since(its.since)+timeout.Call < maxStale*3/4 {
		return nil
	}
	its.wanted = time.Now()
	refusal := api.Refusal(api.Cause_NO_OWNER, "the shard has had no owner for some time: retry the same id after a pause")
	refusal.Stuck = true
	return refusal
}

// noteStuck takes the response to one of the door's calls, or a stream's. It does not block.
func (d *door) noteStuck(c *call.Call, response *api.Response) {
	if !response.GetAnswer().GetStuck() || d.shards.Load() == 0 {
		return
	}
	s, shard := &d.stuck, c.Shard(int(d.shards.Load()))
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, known := s.asked[shard]; !known {
		s.asked[shard] = &stuckShard{time.Now(), time.Now()}
		s.count.Add(1)
		go d.awaitOwner(shard, string(c.Brief().Key()))
		if time.Since(s.surveyed) > stuckMemory/2 {
			s.surveyed = time.Now()
			go d.survey(shard)
		}
	}
}

// survey asks for the owner of every shard but one, as far as there is room. Their replies go to noteStuck as any do.
func (d *door) survey(but uint32) {
	asked := make([]bool, d.shards.Load())
	asked[but] = true
	var calls []*call.Call
	replies := make(chan *httpCall, len(asked))
	for i := 0; len(calls) < len(asked)-1 && !d.quota.full(); i++ {
		key := strconv.Itoa(i)
		if shard := api.ShardOf(key, len(asked)); !asked[shard] {
			asked[shard], calls = true, append(calls, &d.newCall(new(pass), routeOf(key), replies).call)
		}
	}
	d.backend.Submit(calls...)
}

func routeOf(key string) *api.Request {
	return &api.Request{Request: &api.Request_Route{Route: &api.KeyRequest{Key: key}}}
}

// awaitOwner does not spin, as the backend says that a shard is stuck only of a call that has waited its whole time.
func (d *door) awaitOwner(shard uint32, key string) {
	s := &d.stuck
	for stuck := true; stuck; {
		response := d.ask(new(pass), routeOf(key), nil)
		s.mu.Lock()
		if stuck = response.GetAnswer().GetStuck() && time.Since(s.asked[shard].wanted) < stuckMemory && !d.hasStopped(); !stuck {
			delete(s.asked, shard)
			s.count.Add(-1)
		}
		s.mu.Unlock()
	}
}
