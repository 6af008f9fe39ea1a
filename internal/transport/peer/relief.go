package peer

import (
	"errors"
	"net"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/recycle"
)

// A segment that is lost three times keeps its strand silent for 0.7 s, and a fourth time for 1.6 s. All later chunks
// would wait for it, and to give the link up would drop them. So a strand that falls silent is relieved: its chunks are sent
// again on another, which also shows whether the other machine is there. See journal/bugs/one-strand-ends-a-link.md.

// unconfirmed has a strand's latest chunks, oldest first, which the other machine may lack.
type unconfirmed struct {
	chunks [][]byte
	size   int
}

// keep takes a chunk over, before it is written.
func (b *braid) keep(s *strand, chunk []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	s.kept.chunks, s.kept.size = append(s.kept.chunks, chunk), s.kept.size+len(chunk)
}

// confirm frees the chunks that had been acknowledged at the strand's last look. What TLS adds only keeps them longer.
func (b *braid) confirm(s *strand) {
	b.mu.Lock()
	defer b.mu.Unlock()
	done := 0
	for _, chunk := range s.kept.chunks {
		if s.kept.size-len(chunk) <= s.state.unacknowledged {
			break
		}
		s.kept.size -= len(chunk)
		recycle.Put(chunk)
		done++
	}
	s.kept.chunks = slices.Delete(s.kept.chunks, 0, done)
}

func (b *braid) besides(s *strand) []*strand {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(b.strands), func(other *strand) bool { return other == s })
}

// relieve has an idle strand repeat the chunks of a silent one. An empty chunk follows, so there is always something to acknowledge.
func (b *braid) relieve(silent *strand) {
	others := b.besides(silent)
	idle := slices.IndexFunc(others, func(s *strand) bool {
		state, known := readTCPState(s.socket)
		return known && !state.pending
	})
	if idle < 0 {
		return
	}
	b.mu.Lock()
	chunks := silent.kept.chunks // The sender may still be writing the last, so these are never recycled.
	silent.kept = unconfirmed{}
	b.mu.Unlock()
	for _, chunk := range append(chunks, appendFrameHeader(nil, 0, 0)) {
		if _, err := others[idle].Write(chunk); errors.Is(err, net.ErrClosed) {
			return // It was spare, and these are only copies.
		} else if err != nil {
			b.link.end(err)
			return
		}
	}
}

// vouches reports whether the other strands speak against the machine's silence: one has been answered within limit, or none has asked.
func (b *braid) vouches(silent *strand, limit time.Duration) bool {
	others, asked := b.besides(silent), false
	for _, s := range others {
		state, known := readTCPState(s.socket)
		if known && state.sinceAck < limit {
			return true
		}
		asked = asked || state.owed
	}
	return len(others) > 0 && !asked
}
