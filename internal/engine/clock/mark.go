package clock

import "time"

const (
	// maxLeap is the longest gap that a mark crosses at once. Tokens allow as much for their issuer's clock.
	maxLeap = 5 * time.Minute
	// markWait is how long the clocks must insist on a longer one.
	markWait = 10 * time.Minute
)

// Mark is the time up to which tokens have ended for good. It never goes back: nodes log it, and pass it on.
//
// It follows the time that both the floor and the vote on wall clocks have reached, and runs on if those clocks are set back.
// The time that a node tells would not do: a small leap of its own clock puts that ahead, and all nodes would take the mark.
// A start on fast clocks looks like an outage, and would end every token. So it crosses a long gap only after a wait, in which they can be mended.
type Mark struct {
	// At is in µs since 1970, or 0 in a cluster that has never told the time.
	At uint64
	// own and ran are At and the stopwatch as of the last Follow. Waited is how long the present gap has stood.
	own         uint64
	ran, waited time.Duration
	// atStart is what the mark was as the process started, by the monotonic clocks of its machine alone.
	atStart uint64
	// rebooted is set if those did not count the time for which the node was stopped, or if its disk had no mark.
	rebooted bool
}

// Raise takes a mark from a peer or from the log.
func (m *Mark) Raise(at uint64) { m.At = max(m.At, at) }

// Follow moves the mark on, at a node that tells time. Walls is the vote on wall clocks, and ran the node's stopwatch.
func (m *Mark) Follow(now, walls uint64, ran time.Duration) {
	passed := ran - m.ran
	if m.own != 0 { // It runs on from its own last value, as a peer's has counted that span already.
		m.Raise(min(m.own+uint64(passed.Microseconds()), now))
	}
	m.waited += passed
	if shown := min(now, walls); m.At == 0 || shown <= m.At+uint64(maxLeap.Microseconds()) || m.waited >= markWait {
		m.Raise(shown)
		m.waited = 0
	}
	m.own, m.ran = m.At, ran
}

// Reckoned returns how far the mark would have got if the node had kept the time. Only its own machine vouches for that.
func (c *Clock) Reckoned() uint64 { return c.mark.atStart + uint64(c.own.uptime) }

// Rebooted reports whether only the node's own wall clock says how long it was stopped.
func (c *Clock) Rebooted() bool { return c.mark.rebooted && c.now.Cluster == 0 }

// crossOutage spares the mark its wait, as far as the machine has itself counted a gap.
func (c *Clock) crossOutage() {
	if m := &c.mark; m.At != 0 {
		m.Raise(min(c.Reckoned(), uint64(c.floor), c.Walls()))
		m.atStart = m.At - uint64(c.own.uptime)
	}
}
