package client

import (
	"time"

	"github.com/parcelwise/waybill/api"
)

// A busy node gives its owners their calls only at turns, which are a lap apart. A packet that would
// wait there for a turn may as well wait here, where later requests can join it. See journal/sending-for-the-turn.md.
const (
	// turnMargin is how much later than the sampled packet another may be read, and still make its turn.
	turnMargin = 3 * time.Millisecond
	// maxLap bounds the wait that a node can bring about.
	maxLap = 25 * time.Millisecond
	// sampleLaps is how long a sample holds, as the lap changes with the node's load.
	sampleLaps = 8
)

// turns is what a connection knows of its node's turns. It goes by samples of its own
// packets, so it needs neither the node's clock nor the time that the network takes.
type turns struct {
	// A packet that was sent at the time `at` would just have made a turn. The lap is 0 while none is known.
	at, lap time.Duration
	// The request with this tag began the packet that was sent at sentAt, and its response will be the next sample.
	tag    uint64
	sentAt time.Duration
}

// sent notes a packet that begins with tag.
func (t *turns) sent(tag uint64, now time.Duration) {
	if t.tag == 0 || now-t.sentAt > 2*maxLap {
		t.tag, t.sentAt = tag, now
	}
}

// answered takes any response.
func (t *turns) answered(r *api.Response) {
	if r.Tag != t.tag || t.tag == 0 {
		return
	}
	t.tag = 0
	if lap := time.Duration(r.LapMicros) * time.Microsecond; lap != 0 && lap <= maxLap {
		t.at, t.lap = t.sentAt+time.Duration(r.TurnMicros)*time.Microsecond%lap, lap
	}
}

// stretch lengthens a packet's wait as far as it still makes the same turn.
func (t *turns) stretch(now, wait time.Duration) time.Duration {
	since := now + wait - t.at
	if t.lap == 0 || since > sampleLaps*t.lap {
		return wait
	}
	toTurn := (t.lap - since%t.lap) % t.lap
	return wait + max(toTurn-turnMargin, 0)
}
