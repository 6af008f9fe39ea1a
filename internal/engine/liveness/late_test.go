package liveness_test

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// talkLate runs for a while, with a's packets queueing ever longer, up to a limit.
// It returns whether contact lasted throughout.
func (p *pair) talkLate(d, limit time.Duration) bool {
	var queue [][]byte
	lasted := true
	for beat := range d / timeout.Heartbeat {
		p.wait(timeout.Heartbeat)
		queue = append(queue, p.a.heartbeat())
		if beat%2 == 0 || time.Duration(len(queue))*timeout.Heartbeat > limit {
			_, err := p.deliver(p.b, queue[0])
			p.NoError(err)
			queue = queue[1:]
		}
		p.send(p.b, p.a)
		lasted = lasted && p.a.InContact(2)
	}
	return lasted
}

func pairWithoutTheThird(t *testing.T) *pair {
	p := livePair(t)
	p.a.Watch([]cluster.NodeID{2, 3})
	p.talk()
	p.True(p.a.AnyLost())
	return p
}

func TestLateAcksEndContactWhileOthersCanTakeOver(t *testing.T) {
	p := livePair(t)
	p.False(p.talkLate(10*time.Second, 2*time.Second))
}

func TestLateAcksKeepContactOnceANodeIsLost(t *testing.T) {
	p := pairWithoutTheThird(t)
	p.True(p.talkLate(10*time.Second, 2*time.Second))

	for range timeout.Contact / timeout.Heartbeat {
		p.wait(timeout.Heartbeat)
		p.send(p.b, p.a)
	}
	p.False(p.a.InContact(2), "a one-way cut takes no longer to show")
}

func TestAcksMayBeOnlySoLate(t *testing.T) {
	p := pairWithoutTheThird(t)
	p.False(p.talkLate(20*time.Second, 5*time.Second))
}

func TestLateAcksKeepContactWhileANodeCatchesUp(t *testing.T) {
	p := livePair(t)
	p.b.own.Ready = false
	p.talk()
	p.True(p.talkLate(10*time.Second, 2*time.Second))
}
