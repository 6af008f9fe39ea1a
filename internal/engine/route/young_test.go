package route_test

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

func TestARouterIsPolledOnlyWhileAForwardedCallIsLate(t *testing.T) {
	r := newRig(t)
	r.follow(2, 5)
	r.submit(write(1, 1))
	r.wait(timeout.Overdue / 2)
	r.submit(write(2, 1))
	r.submit(write(3, 1))
	sent := r.sent(2, wire.Forward)
	r.Replied(2, sent[0].ID, applied())
	r.wait(timeout.Overdue / 2)
	r.Replied(2, sent[2].ID, applied())
	r.False(r.Busy())
	r.True(r.env.HasYoungFlights())

	r.wait(timeout.Overdue / 2)
	r.True(r.Busy())
	r.False(r.env.HasYoungFlights())

	r.submit(write(4, 1))
	r.Replied(2, sent[1].ID, applied())
	r.Replied(2, r.sent(2, wire.Forward)[0].ID, applied())
	r.False(r.Busy())
	r.wait(time.Second)
	r.False(r.Busy() || r.env.HasYoungFlights())
}

func TestAYoungCallToANodeThatHasEndedIsTakenBackAtOnce(t *testing.T) {
	r := newRig(t)
	r.follow(2, 5)
	r.submit(write(1, 1))
	r.env.Peers.Gone(2, r.env.Now.Mono)
	r.wait(time.Millisecond)
	r.Equal(1, r.Parked())
}
