package liveness_test

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// gap returns how long a's next packet waits.
func (p *pair) gap() (waited time.Duration) {
	p.wait(time.Millisecond)
	for p.a.heartbeat(); p.a.AwaitsCompany(2); waited += time.Millisecond {
		p.wait(time.Millisecond)
	}
	return waited
}

func TestPacketsForALateLinkWaitForCompany(t *testing.T) {
	p := livePair(t)
	p.Zero(p.gap())
	p.talkLate(3*time.Second, 400*time.Millisecond)
	p.Equal(25*time.Millisecond, p.gap())
	p.talk()
	p.False(p.a.AwaitsCompany(2), "the queue has gone")
}

func TestPacketsWaitForCompanyOnlyIfTheirReceiverIsTheSlowerNode(t *testing.T) {
	gap := func(own, theirs time.Duration) time.Duration {
		p := livePair(t)
		p.a.pace.Round, p.b.pace.Round = own, theirs
		for range 30 {
			p.wait(timeout.Heartbeat)
			p.talk()
		}
		return p.gap()
	}
	p := livePair(t)
	p.Equal(16*time.Millisecond, gap(2*time.Millisecond, 40*time.Millisecond))
	p.Zero(gap(40*time.Millisecond, 40*time.Millisecond))
}
