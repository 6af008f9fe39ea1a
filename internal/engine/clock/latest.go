package clock

import (
	"errors"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// Cluster time stays ahead of mended wall clocks for a hundred times their error. A start of all then resumes from
// a log, and does not count the time that this log's node was away. Nodes that are lost went on, and a fence must cover them.
//
// So a node that has been away takes the others to be as far ahead of the wall clocks as it last was itself, until it has met them again.
// That holds unless those clocks were stepped meanwhile. Where that shows, only a machine that stayed up or an operator can say by how much.

const (
	// maxMissed is the longest that a shard is closed on that reckoning. The clocks may have been slow instead, by years, and been mended.
	maxMissed = 5 * time.Minute
	// anyTime is what others may have reached if the wall clocks have gone back, as nothing then measures the time away.
	anyTime = 1 << 62
)

var (
	// ErrTied lasts until the clocks are mended, or more of them are heard.
	ErrTied = errors.New("the nodes' clocks disagree, so the lost ids can't be fenced: mend them, or start more nodes")
	// ErrStepped lasts until an operator gives their word.
	ErrStepped = errors.New("the nodes' clocks are wrong, or were once, so the survivor can't tell how far the time of the lost nodes had got")
)

type fence struct {
	// ahead is Saved's, and walls the offset of most wall clocks when that was worked out.
	ahead, walls int64
	// missed is the offset that others may have gone on with while the node was away, or 0. It came back at missedAt.
	missed, missedAt int64
	// atStart is that offset by the last run's time, and the machine's boot clock.
	atStart int64
}

// tied reports whether the time may be behind, as the wall clocks disagree.
func (c *Clock) tied() bool {
	return c.wallsHigh-c.lag-max(c.wallsLow, c.offset) > slack
}

// Latest returns a time that has surely not passed, as a fence needs.
// WasAhead, if not nil, is an operator's word for how far any node's time has been ahead of the wall clocks as they are now.
func (c *Clock) Latest(wasAhead *time.Duration) (uint64, error) {
	if !c.now.Sure() || c.tied() {
		return 0, ErrTied
	}
	own, missed := max(c.offset, c.wallsHigh), c.fence.missed
	if wasAhead != nil {
		missed = c.wallsHigh + wasAhead.Microseconds()
	} else if missed-own > maxMissed.Microseconds() {
		return 0, ErrStepped
	}
	return uint64(c.own.mono + max(own, missed)), nil
}

// Rejoined says that the node has heard from the owners of all its shards, so none of them has a time that it has missed.
// One that has only just come back may think so too, by old news.
func (c *Clock) Rejoined() {
	if c.own.mono-c.fence.missedAt > timeout.Longest.Microseconds() {
		c.fence.missed = 0
	}
}

// Ahead returns how far cluster time is ahead of most wall clocks, in µs, or 0 if it is no more than they usually differ.
func (c *Clock) Ahead() uint64 {
	if ahead := c.offset - c.wallsHigh; ahead > tolerance {
		return uint64(ahead)
	}
	return 0
}

// wentBack reports whether a wall clock's reading is earlier than most were, when the node last knew the time.
func (c *Clock) wentBack(wall int64) bool {
	return wall+c.fence.ahead+Lead(len(c.rows)).Microseconds() < c.own.logged
}

func (c *Clock) weighAhead() {
	f := &c.fence
	if c.tied() {
		return
	}
	// A machine that stood still sees the wall clocks leap.
	if f.missedAt == 0 || c.wallsLow-f.walls > slack {
		if f.missed = c.wallsHigh + f.ahead; c.wentBack(c.own.mono + c.wallsHigh) {
			f.missed = anyTime
		} else if f.missedAt == 0 && f.atStart > f.missed+slack {
			f.missed = f.atStart + Lead(len(c.rows)).Microseconds()
		}
		f.missedAt = c.own.mono
	}
	f.walls, f.ahead = c.wallsHigh, max(max(c.offset, f.missed)-c.wallsHigh, 0)
}
