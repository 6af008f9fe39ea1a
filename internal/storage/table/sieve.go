package table

import (
	"sync"
	"sync/atomic"
)

// A key is asked of up to two dozen tables of checkpoints, and is seldom in any. Each filter costs three waits for memory.
// So about tablesPerSieve such tables share a sieve, which turns most keys away from all of them with one wait.
const tablesPerSieve = 12

// A sieve is a blocked Bloom filter with a byte for each hash, and four bits in one word. It admits one in thirty others.
// It is only in memory. A table may use it once all its own hashes are in, while those of later tables are added.
type sieve struct{ words []atomic.Uint64 }

const hashesPerWord = 8

// locate takes the word from the bits that choose a filter's slice, so that one slice's words lie together.
func (s *sieve) locate(hash uint64) (word *atomic.Uint64, bits uint64) {
	return &s.words[sliceOf(hash, len(s.words))], 1<<(hash>>32&63) | 1<<(hash>>40&63) | 1<<(hash>>48&63) | 1<<(hash>>56&63)
}

func (s *sieve) add(hashes []uint64) {
	for _, hash := range hashes {
		word, bits := s.locate(hash)
		word.Or(bits)
	}
}

func (s *sieve) admits(hash uint64) bool {
	word, bits := s.locate(hash)
	return word.Load()&bits == bits
}

// sieves has the one that is being filled. The others go with their last tables.
type sieves struct {
	mu      sync.Mutex
	present *sieve
	room    int
}

// withRoomFor makes none of more than most bytes, unless the hashes need that.
func (s *sieves) withRoomFor(hashes, most int) *sieve {
	s.mu.Lock()
	defer s.mu.Unlock()
	if hashes > s.room {
		s.room = max(min(tablesPerSieve*hashes, most), hashes)
		s.present = &sieve{make([]atomic.Uint64, s.room/hashesPerWord+1)}
	}
	s.room -= hashes
	return s.present
}
