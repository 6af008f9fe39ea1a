package store

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
)

const (
	// A filter has from once to twice this many bits for each key, which lets fewer than one in 2,000 others through.
	// A new key is tried in every segment, and each that admits it costs a block from the disk. If memory is short, fitFilters halves them.
	filterBitsPerKey = 32
	// filterPiece is how many words go under one key.
	filterPiece = 4 << 10
)

// A filter says which keys a segment of heads surely lacks. It is a Bloom
// filter that keeps all of a key's bits in one word, so a test waits for memory
// once. Its length is a power of two. It and its hash are part of the disk format.
type filter []uint64

func filterHash(slot slot, key []byte) uint64 {
	return xxhash.Sum64(key) + uint64(slot)*0x9e3779b97f4a7c15
}

func (f filter) word(hash uint64) *uint64 { return &f[hash&uint64(len(f)-1)] }

func filterBits(hash uint64) uint64 {
	return 1<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63) | 1<<(hash>>40&63) | 1<<(hash>>34&63) | 1<<(hash>>28&63)
}

func (f filter) admits(hash uint64) bool { return filterBits(hash)&^*f.word(hash) == 0 }

func (s *Store) filterWords(keys int) int {
	return min(1<<bits.Len(uint(keys*filterBitsPerKey/64)), s.maxFilterWords())
}

// foldedTo returns a filter of at most so many words, which admits all that f does.
func (f filter) foldedTo(words int) filter {
	if len(f) <= words {
		return f
	}
	folded := make(filter, words)
	for i, word := range f {
		*folded.word(uint64(i)) |= word
	}
	return folded
}

// filterBuilder sets bits for many keys at a time, so that its waits for memory overlap.
type filterBuilder struct {
	// words may start too large, and shrinks to fit. If it starts nil, all hashes are kept until the end.
	words  filter
	hashes []uint64
}

func (b *filterBuilder) add(hash uint64) {
	if len(b.hashes) == cap(b.hashes) {
		b.hashes = doubled(b.hashes)
	}
	b.hashes = append(b.hashes, hash)
	if len(b.hashes) == 1024 && b.words != nil {
		b.flush()
	}
}

func (b *filterBuilder) flush() {
	for _, hash := range b.hashes {
		*b.words.word(hash) |= filterBits(hash)
	}
	b.hashes = b.hashes[:0]
}

func (b *filterBuilder) finish(words int) filter {
	if b.words == nil {
		b.words = make(filter, words)
	}
	b.flush()
	return b.words.foldedTo(words)
}

// setFilter follows the last pack.
func (w *segmentWriter) setFilter(f filter) {
	w.segment.filter = f
	w.segment.filterWords = len(f)
	var piece []byte
	for at := 0; at < len(f); at += filterPiece {
		piece = piece[:0]
		for _, word := range f[at:min(at+filterPiece, len(f))] {
			piece = binary.LittleEndian.AppendUint64(piece, word)
		}
		w.set(filterKey(w.segment.last, at), piece)
	}
}

// loadFilter reads a segment's filter into at most maxWords.
func loadFilter(iter *pebble.Iterator, s *segment, maxWords int) error {
	f, at := make(filter, min(s.filterWords, maxWords)), 0
	for range span(iter, filterKey(s.last, 0), s.key()) {
		for piece := iter.Value(); len(piece) >= 8 && len(f) > 0; piece, at = piece[8:], at+1 {
			*f.word(uint64(at)) |= binary.LittleEndian.Uint64(piece)
		}
	}
	if at == 0 || at != s.filterWords {
		return cmp.Or(iter.Error(), damaged("the filter of %q has %d words of %d", s.key(), at, s.filterWords))
	}
	s.filter = f
	return nil
}

// maxFilterWords bounds one filter to half of the memory for all.
func (s *Store) maxFilterWords() int { return 1 << (bits.Len(uint(max(s.filterMemory/16, 1))) - 1) }

// fitFilters halves filters until all fit their memory. It takes each time the
// one that sends the fewest more reads to the disk in vain, for the words freed.
func (s *Store) fitFilters(heads []*segment) {
	for {
		total, least := 0, math.Inf(1)
		var cheapest *segment
		for _, segment := range heads {
			words := len(segment.filter)
			total += words
			harm := (falseAlarms(segment.items, words/2) - falseAlarms(segment.items, words)) / float64(words)
			if words > 1 && harm < least {
				cheapest, least = segment, harm
			}
		}
		if 8*total <= s.filterMemory || cheapest == nil {
			return
		}
		cheapest.filter = cheapest.filter.foldedTo(len(cheapest.filter) / 2)
	}
}

// falseAlarms is about the share of absent keys that a filter admits, with its six bits a key.
func falseAlarms(keys, words int) float64 {
	return math.Pow(1-math.Exp(-6*float64(keys)/float64(64*words)), 6)
}
