package outbox

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
)

// The library waits out the network by itself. These pauses are for what it
// gives up on, such as a refused token, and for the disk.
const (
	firstPause = 100 * time.Millisecond
	maxPause   = 30 * time.Second
)

// send delivers the first write of each shard, and so on, until the outbox is closed.
func (o *Outbox) send() {
	c := o.client
	if !o.persist(func() error { return c.Connect(o.life) }) {
		return
	}

	lanes := lanes{byShard: map[uint32][]uint64{}}
	readQueue := func() error {
		return o.file.eachUnsettled(lanes.last, func(number uint64, e entry) {
			lanes.add(api.ShardOf(e.Write.ID.Key, c.Shards()), number, e.Write.ID.Seq != 0)
		})
	}
	// Each shard has one delivery at most, so this never fills.
	delivered := make(chan uint32, c.Shards())
	for o.persist(readQueue) {
		var places seats
		if len(lanes.ready) > 0 {
			places = o.places
		}
		select {
		case places <- struct{}{}:
			shard, number := lanes.take()
			o.sending.Go(func() {
				if o.deliver(number) {
					delivered <- shard
				}
			})
		case shard := <-delivered:
			lanes.advance(shard)
		case <-o.queued:
		case <-o.life.Done():
		}
	}
}

// persist tries until it succeeds, and returns false only if the outbox is closed.
func (o *Outbox) persist(try func() error) bool {
	for pause := firstPause; o.life.Err() == nil; pause = min(2*pause, maxPause) {
		err := try()
		if err == nil {
			return true
		}
		o.mu.Lock()
		o.trouble = err
		o.mu.Unlock()
		select {
		case <-time.After(pause/2 + rand.N(pause/2)):
		case <-o.life.Done():
		}
	}
	return false
}

// lanes holds the numbers of the unsettled writes, in order, for each shard.
type lanes struct {
	byShard map[uint32][]uint64
	// ready has the shards whose first write is not in flight. They take turns.
	ready []uint32
	last  uint64
}

func (l *lanes) add(shard uint32, number uint64, hasID bool) {
	switch {
	case len(l.byShard[shard]) > 0:
	case hasID: // It was in flight before a restart, and has its place back before any other gets an id.
		l.ready = slices.Insert(l.ready, 0, shard)
	default:
		l.ready = append(l.ready, shard)
	}
	l.byShard[shard] = append(l.byShard[shard], number)
	l.last = number
}

func (l *lanes) take() (shard uint32, number uint64) {
	shard, l.ready = l.ready[0], l.ready[1:]
	return shard, l.byShard[shard][0]
}

// advance drops a shard's first write, which is settled.
func (l *lanes) advance(shard uint32) {
	if rest := l.byShard[shard][1:]; len(rest) > 0 {
		l.byShard[shard] = rest
		l.ready = append(l.ready, shard)
	} else {
		delete(l.byShard, shard)
	}
}
