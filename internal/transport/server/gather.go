package server

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
)

const (
	// enoughBytes of replies make a packet cheap enough to go at once.
	enoughBytes = 3 << 9
	// crudePatience lets the answers to a turn's copies and to its new writes share one packet.
	crudePatience = 100 * time.Millisecond
)

// gather is the time that a request and its reply may spend, together, waiting
// for others to share their packets. A nil gather allows none.
//
// Most of it goes to the client, as requests that come together are mostly
// answered together. The rest lets a reply wait for those that are a round late.
type gather func() time.Duration

func (g gather) requests() time.Duration { return g.total() * 5 / 6 }

func (g gather) micros() uint32 { return uint32(g.requests().Microseconds()) }

// replies is longer once calls have lately taken longer than the whole wait. They then queue, and those of one
// packet are answered many rounds apart. Were each sent alone, a node that fell behind would have more to do for that.
func (g gather) replies(taken time.Duration) time.Duration {
	total := g.total()
	return min(max((taken-total)/3, total/6), total)
}

func (g gather) total() time.Duration {
	if g == nil {
		return 0
	}
	return g()
}

// patience is how long a reply may wait for company, if others may wait for usual.
// A client that sends no copies needs its answers to send the rest of its backlog.
func (st *stream) patience(usual time.Duration) time.Duration {
	if st.share.Crude {
		return crudePatience
	}
	return usual
}

// gathers reports whether replies that have waited so long should wait for more.
func (st *stream) gathers(waited, usual, lap time.Duration) bool {
	if st.open.Load() == 0 || st.out.unsent.Load() >= enoughBytes {
		return false
	}
	// The answers to a later packet are a lap away.
	return waited < st.patience(usual) && (lap <= usual || st.share.Crude || !st.calls.allYoung())
}

// appendTurn adds to an encoded response when the next turn came after its request was read, unless there are no turns.
func (s *Server) appendTurn(response []byte, read time.Time) []byte {
	last, lap := s.turn()
	if lap == 0 {
		return response
	}
	next := (last.Sub(read)%lap + lap) % lap
	turn := api.Response{TurnMicros: uint32(next.Microseconds()), LapMicros: uint32(lap.Microseconds())}
	start, size := len(response), turn.SizeVT()
	response = slices.Grow(response, size)[:start+size]
	_, _ = turn.MarshalToSizedBufferVT(response[start:]) // It can't fail. Unlike AppendMessage, it leaves turn on the stack.
	return response
}
