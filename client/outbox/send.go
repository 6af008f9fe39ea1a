package outbox

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/parcelwise/waybill/api"
)

// The library waits out the network by itself. These pauses are for what it
// gives up on, such as a refused token, and for the disk.
const (
	firstPause = 100 * time.Millisecond
	maxPause   = 30 * time.Second
)

// firstPatience is how long a write keeps its place for a shard that does not answer. A failover is over sooner.
const firstPatience = 2 * time.Second

// send delivers the first write of each shard, and so on, until the outbox is closed.
func (o *Outbox) send() {
	c := o.client
	if !o.persist(func() error { return c.Connect(o.life) }) {
		return
	}

	lanes := newLanes(o.config.MaxInFlight)
	readQueue := func() error {
		return o.file.eachUnsettled(lanes.last, func(number uint64, e entry) {
			lanes.add(api.ShardOf(e.Write.ID.Key, c.Shards()), number)
		})
	}
	// Each shard has one delivery at most, and each delivery one place, so no channel fills.
	delivered, failed, freed := make(chan turn, c.Shards()), make(chan turn, c.Shards()), make(chan turn, o.config.MaxInFlight)
	for o.persist(readQueue) {
		for t, ok := lanes.take(); ok; t, ok = lanes.take() {
			o.sending.Go(func() {
				free := sync.OnceFunc(func() { freed <- t })
				defer free()
				if o.deliver(t, free) {
					delivered <- t
				} else {
					failed <- t
				}
			})
		}
		select {
		case t := <-delivered:
			lanes.advance(t.shard)
		case t := <-failed:
			lanes.putBack(t)
		case t := <-freed:
			lanes.free(t)
		case <-o.queued:
		case <-o.life.Done():
		}
	}
}

// persist tries until it succeeds, and returns false only if the outbox is closed.
func (o *Outbox) persist(try func() error) bool {
	for failures := 0; o.life.Err() == nil; failures++ {
		err := try()
		if err == nil {
			return true
		}
		o.pause(err, failures)
	}
	return false
}

// pause follows a failure, which so many others came before.
func (o *Outbox) pause(trouble error, failures int) {
	o.mu.Lock()
	o.trouble = trouble
	o.mu.Unlock()
	pause := min(firstPause<<min(failures, 16), maxPause)
	select {
	case <-time.After(pause/2 + rand.N(pause/2)):
	case <-o.life.Done():
	}
}
