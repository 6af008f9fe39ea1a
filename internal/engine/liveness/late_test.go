package liveness_test

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// talkLate runs for a while, with a's packets queueing ever longer, up to a limit.
// It returns whether contact lasted throughout.
func (p *pair) talkLate(d, limit time.Duration, others ...*node) bool {
	var queue [][]byte
	lasted := true
	for beat := range d / timeout.Heartbeat {
		p.wait(timeout.Heartbeat)
		queue = append(queue, p.a.heartbeat())
		if beat%2 == 0 || time.Duration(len(queue))*timeout.Heartbeat > limit {
			p.deliver(p.b, queue[0])
			queue = queue[1:]
		}
		p.send(p.b, p.a)
		for _, other := range others {
			p.exchange(p.a, other)
		}
		lasted = lasted && p.a.InContact(2)
	}
	return lasted
}

// exchange has two nodes that are not the pair hear each other at once.
func (p *pair) exchange(a, b *node) {
	b.Advance(p.now, b.own, b.pace)
	for _, way := range [][2]*node{{a, b}, {b, a}} {
		h := way[0].Heartbeat(way[1].id, 0)
		way[1].Receive(way[0].id, &h, identity.Sound, p.now)
	}
}

func pairAndThird(t *testing.T) (*pair, *node) {
	p, third := pairWithoutTheThird(t), &node{id: 3, disk: identity.Identity{Disk: 103}}
	p.boot(third)
	for range 4 {
		p.wait(time.Millisecond)
		p.exchange(p.a, third)
	}
	return p, third
}

func pairWithoutTheThird(t *testing.T) *pair {
	p := livePair(t)
	p.a.Watch([]cluster.NodeID{2, 3})
	p.talk()
	return p
}

func TestLateAcksEndContactWhileOthersCanTakeOver(t *testing.T) {
	p, third := pairAndThird(t)
	p.False(p.talkLate(10*time.Second, 2*time.Second, third))
}

func TestLateAcksKeepContactOnceANodeIsLost(t *testing.T) {
	p := pairWithoutTheThird(t)
	p.True(p.talkLate(10*time.Second, 2*time.Second))

	for range timeout.Longest / timeout.Heartbeat {
		p.wait(timeout.Heartbeat)
		p.send(p.b, p.a)
	}
	p.False(p.a.InContact(2), "a one-way cut shows within the longest time-out, which a late link has earned")
}

func TestAcksMayBeOnlySoLate(t *testing.T) {
	p := pairWithoutTheThird(t)
	p.False(p.talkLate(20*time.Second, 5*time.Second))
}

func TestLateAcksKeepContactWhileANodeCatchesUp(t *testing.T) {
	p, third := pairAndThird(t)
	third.own.Ready = false
	p.True(p.talkLate(10*time.Second, 2*time.Second, third))
}
