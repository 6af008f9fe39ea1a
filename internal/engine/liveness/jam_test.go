package liveness_test

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/liveness"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// jam lets the round trip grow to a length, half of it each way. It returns whether contact lasted throughout.
func (p *pair) jam(trip time.Duration) bool {
	var queue [][2]liveness.Heartbeat
	lasted := true
	for beat := range time.Minute / timeout.Heartbeat {
		p.wait(timeout.Heartbeat)
		queue = append(queue, [2]liveness.Heartbeat{p.a.Heartbeat(2, 0), p.b.Heartbeat(1, 0)})
		if beat%4 != 3 || time.Duration(len(queue))*timeout.Heartbeat > trip/2 {
			p.b.Receive(1, &queue[0][0], identity.Sound, p.now)
			p.a.Receive(2, &queue[0][1], identity.Sound, p.now)
			queue = queue[1:]
		}
		lasted = lasted && p.a.InContact(2)
	}
	return lasted
}

func TestAJamKeepsContactOnlyWhileNewAcksCome(t *testing.T) {
	p := livePair(t)
	p.True(p.jam(6 * time.Second))
	for range timeout.Longest / timeout.Heartbeat {
		p.wait(timeout.Heartbeat)
	}
	p.False(p.a.InContact(2))
}

func TestAJamMayBeOnlySoLong(t *testing.T) {
	p := livePair(t)
	p.False(p.jam(13 * time.Second))
}

func TestALateLinkKeepsContactThroughASecondBurst(t *testing.T) {
	p := livePair(t)
	var queue [][2]liveness.Heartbeat
	// carry delays what is sent by so many heartbeats.
	carry := func(d time.Duration, beats int) {
		for range d / timeout.Heartbeat {
			p.wait(timeout.Heartbeat)
			p.True(p.a.InContact(2))
			queue = append(queue, [2]liveness.Heartbeat{p.a.Heartbeat(2, 0), p.b.Heartbeat(1, 0)})
			for ; len(queue) > beats; queue = queue[1:] {
				p.b.Receive(1, &queue[0][0], identity.Sound, p.now)
				p.a.Receive(2, &queue[0][1], identity.Sound, p.now)
			}
		}
	}
	for length := 1; length <= 6; length++ {
		carry(time.Second, length)
	}
	carry(4*time.Second, 1)
	carry(2*time.Second, 20)
}

func TestAPauseIsFoundQuicklyAfterABurstOnALinkWithinThePromise(t *testing.T) {
	const step = 5 * time.Millisecond
	p := livePair(t)
	var queue [][2]liveness.Heartbeat
	carry := func(d, oneWay time.Duration) {
		for range d / step {
			p.wait(step)
			queue = append(queue, [2]liveness.Heartbeat{p.a.Heartbeat(2, 0), p.b.Heartbeat(1, 0)})
			for ; len(queue) > int(oneWay/step); queue = queue[1:] {
				p.b.Receive(1, &queue[0][0], identity.Sound, p.now)
				p.a.Receive(2, &queue[0][1], identity.Sound, p.now)
			}
		}
	}
	carry(time.Second, 0)
	carry(2*time.Second, 40*time.Millisecond)
	carry(3*time.Second, 400*time.Millisecond)
	carry(6*time.Second, 40*time.Millisecond)
	p.True(p.a.InContact(2))
	p.True(p.a.LinksLate())
	for range 12 {
		p.wait(timeout.Heartbeat)
	}
	p.False(p.a.InContact(2))
}
