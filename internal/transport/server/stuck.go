package server

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
)

// A request for a shard without an owner waits for one, so that a failover is only a pause. But over HTTP it holds a
// connection meanwhile, and holds back the answer to its batch. So once the backend has called a shard stuck, the door
// refuses that shard's requests at once. One call of its own waits in their place, and ends this as soon as there is an owner.

// stuckMemory is how long that goes on after the last request for the shard. It outlasts any client's pause between attempts.
const stuckMemory = time.Minute

type stuckShards struct {
	// count is the size of asked, for those that need not lock while it is 0.
	count atomic.Int32
	mu    sync.Mutex
	// asked has, for each stuck shard, when a client last wanted it.
	asked map[uint32]time.Time
}

// list lets an outbox give no id to a write that could only wait.
func (s *stuckShards) list() []uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.asked))
}

// stuckRefusal returns the answer to a request for a key, if its shard is stuck.
func (d *door) stuckRefusal(key string) *api.Answer {
	s := &d.stuck
	if s.count.Load() == 0 {
		return nil
	}
	shard := api.ShardOf(key, int(d.shards.Load()))
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, stuck := s.asked[shard]; !stuck {
		return nil
	}
	s.asked[shard] = time.Now()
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
		s.asked[shard] = time.Now()
		s.count.Add(1)
		go d.awaitOwner(shard, string(c.Brief().Key()))
	}
}

// awaitOwner does not spin, as the backend says that a shard is stuck only of a call that has waited its whole time.
func (d *door) awaitOwner(shard uint32, key string) {
	s := &d.stuck
	for stuck := true; stuck; {
		response := d.ask(new(pass), &api.Request{Request: &api.Request_Route{Route: &api.KeyRequest{Key: key}}})
		s.mu.Lock()
		if stuck = response.GetAnswer().GetStuck() && time.Since(s.asked[shard]) < stuckMemory && !d.hasStopped(); !stuck {
			delete(s.asked, shard)
			s.count.Add(-1)
		}
		s.mu.Unlock()
	}
}
