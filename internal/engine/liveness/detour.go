package liveness

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

const (
	// lateFor is how long packets must stay late. A window that was merely too large has shrunk by then.
	lateFor = timeout.Contact / timeout.Multiple
	// maxDetour each way leaves the round trip of a full link within timeout.Longest.
	maxDetour = (timeout.Longest - timeout.Contact) / 2
)

// detour is a delay on the way to a peer that sending less does not cure, as after a change of route.
// If it passed for our own queue, the window would stay at its least for as long as it lasted.
//
// On a very thin link even the least window makes packets late. So if they stay late, the window closes.
// A queue then drains, and the window opens again as it does. A detour is what remains.
type detour struct {
	length time.Duration
	// lateSince is set while every packet is late, and least is by how much.
	lateSince, least time.Duration
	// carried is the most that has been on its way meanwhile.
	carried int
	// closedAt is set while the window is closed. That wastes a little of a thin link, so it is not done again before nextAt.
	closedAt, nextAt time.Duration
}

// note takes a packet, how much longer it took than the quickest ever, and whether the window
// shrinks for that. If it has found a detour, it returns how large the window may be at once.
func (d *detour) note(p sentPacket, now, extra time.Duration, shrinks bool) (size int) {
	d.length = max(min(d.length, extra), 0)
	if extra <= d.length+queueTime {
		d.lateSince, d.closedAt = 0, 0
		return 0
	}
	if d.lateSince == 0 {
		d.lateSince, d.least, d.carried = now, extra, 0
	}
	d.least, d.carried = min(d.least, extra), max(d.carried, p.inFlight)
	switch {
	case d.closedAt != 0 && p.at >= d.closedAt+d.least:
		d.length, d.lateSince, d.closedAt = min(d.least, maxDetour), 0, 0
		return d.carried
	case d.closedAt == 0 && shrinks && now >= max(d.lateSince+lateFor, d.nextAt):
		d.closedAt, d.nextAt = now, now+timeout.Longest
	}
	return 0
}
