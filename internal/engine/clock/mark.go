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
// It follows the time that both cluster time and the vote on wall clocks have reached, and runs on if those clocks are set back.
// A start on fast clocks looks like an outage, and would end every token. So it crosses a long gap only after a wait, in which they can be mended.
type Mark struct {
	// At is in µs since 1970, or 0 in a cluster that has never told the time.
	At uint64
	// ran is the stopwatch at the last Follow, and waited how long the present gap has stood.
	ran, waited time.Duration
}

// Raise takes a mark from a peer or from the log.
func (m *Mark) Raise(at uint64) { m.At = max(m.At, at) }

// Follow moves the mark on, at a node that tells time. Walls is the vote on wall clocks, and ran the node's stopwatch.
func (m *Mark) Follow(now, walls uint64, ran time.Duration) {
	passed := ran - m.ran
	m.ran, m.waited = ran, m.waited+passed
	if shown := min(now, walls); m.At == 0 || shown <= m.At+uint64(maxLeap.Microseconds()) || m.waited >= markWait {
		m.At, m.waited = max(shown, m.runOn(now, passed)), 0
	} else {
		m.At = m.runOn(now, passed)
	}
}

func (m *Mark) runOn(now uint64, passed time.Duration) uint64 {
	return max(m.At, min(m.At+uint64(passed.Microseconds()), now))
}
