package server

import "time"

const (
	// enoughBytes of replies make a packet cheap enough to go at once.
	enoughBytes = 512
	// swampedPatience is how long a swamped node waits for all of a turn's replies,
	// if the stream's next requests are waiting anyway.
	swampedPatience = 100 * time.Millisecond
)

// gather is the time that a request and its reply may spend, together, waiting
// for others to share their packets. A nil gather allows none.
//
// Most of it goes to the client, as requests that come together are mostly
// answered together. The rest lets a reply wait for those that are a round late.
type gather func() time.Duration

func (g gather) requests() time.Duration { return g.total() - g.replies() }

func (g gather) micros() uint32 { return uint32(g.requests().Microseconds()) }

func (g gather) replies() time.Duration { return g.total() / 4 }

func (g gather) total() time.Duration {
	if g == nil {
		return 0
	}
	return g()
}

// awaitsCompany reports whether replies that have waited so long should wait for more that are coming.
func (st *stream) awaitsCompany(waited, patience time.Duration) bool {
	if st.open.Load() == 0 {
		return false
	}
	if st.held.Load() && st.server.gate.swamped.Load() {
		return waited < swampedPatience
	}
	return waited < patience && st.out.unsent.Load() < enoughBytes
}
