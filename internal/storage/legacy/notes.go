package legacy

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/parcelwise/waybill/internal/base/codec"
)

// Notes are what the last commit left, besides the data.
type Notes struct {
	Epoch, ReplayFrom uint64
	LastSlot          uint32
	Shards            map[uint32]Shard
	// Records has the segments of completion records, oldest first.
	Records []Segment
	// These count garbage too.
	Heads, HeadBytes, EventBytes int
	// FirstDeadline is not above any record's.
	FirstDeadline uint64
}

// Shard is a shard's slot and summary.
type Shard struct {
	Slot             uint32
	Lost, Summarized bool
	KeptFrom         uint64
	Summary          []byte
}

// A Segment is the packs of one kind from a range of epochs, of which Epoch is the last.
type Segment struct {
	Epoch, MaxSeq uint64
	Size, Items   int

	filterWords int
	// filter is nil if it admits everything.
	filter []uint64
}

// Notes reads a block for each slot that has lists, and few besides.
func (s *Store) Notes() (*Notes, error) {
	n := &Notes{Shards: map[uint32]Shard{}, FirstDeadline: math.MaxUint64}
	err := s.each(0, []byte{kindProgress}, []byte{kindSummary + 1}, n.take)
	if err != nil {
		return nil, wholly(err)
	}
	if n.Records, err = s.segments(kindRecords); err != nil {
		return nil, wholly(err)
	}
	slices.Reverse(n.Records)
	for _, heads := range s.heads {
		n.Heads, n.HeadBytes = n.Heads+heads.Items, n.HeadBytes+heads.Size
	}
	for _, shard := range n.Shards {
		start := append(slotPrefix(kindList, shard.Slot), afterNames)
		if key, _, err := s.first(shard.Slot, start, slotPrefix(kindList, shard.Slot+1)); err != nil {
			n.FirstDeadline = 0 // The heads have them too.
		} else if len(key) >= len(start)+8 {
			n.FirstDeadline = min(n.FirstDeadline, binary.BigEndian.Uint64(key[len(start):]))
		}
	}
	size, _ := s.db.EstimateDiskUsage([]byte{kindEvents}, []byte{kindEvents + 1}) // Conversion will meet any damage.
	n.EventBytes = int(size)
	return n, nil
}

func (n *Notes) take(key, value []byte) error {
	r := codec.NewReader(value)
	if key[0] == kindProgress {
		n.Epoch, n.LastSlot, n.ReplayFrom = r.Uint(), uint32(r.Uint()), r.Uint()
	} else {
		id := binary.BigEndian.Uint32(key[1:])
		shard := n.Shards[id]
		if key[0] == kindSlot {
			shard.Slot, shard.Lost = uint32(r.Uint()), r.More() && r.Bool()
		} else {
			shard.Summarized, shard.KeptFrom, shard.Summary = true, r.Uint(), bytes.Clone(r.Bytes())
		}
		n.Shards[id] = shard
	}
	if r.Err() != nil {
		return fmt.Errorf("the value of %q: %w", key, errMalformed)
	}
	return nil
}

// segments returns those of a kind, newest first. It hops from the end of each to the end of the one before.
func (s *Store) segments(kind byte) (segments []Segment, err error) {
	iter, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte{kind}, UpperBound: []byte{kind + 1}})
	if err != nil {
		return nil, err
	}
	defer func() { err = cmp.Or(err, iter.Close()) }()
	for end := []byte{kind + 1}; iter.SeekLT(end); {
		r := codec.NewReader(iter.Value())
		first, found := r.Uint(), Segment{Epoch: r.Uint(), Size: int(r.Uint()), MaxSeq: r.Uint(), Items: int(r.Uint()), filterWords: int(r.Uint())}
		if r.Err() != nil || first > found.Epoch || !bytes.Equal(iter.Key(), packPrefix(kind, found.Epoch, noSlot)) {
			return nil, fmt.Errorf("the end of a segment at %q: %w", iter.Key(), errMalformed)
		}
		segments, end = append(segments, found), packPrefix(kind, first, 0)
	}
	return segments, nil
}

// loadFilters does without any that is damaged.
func (s *Store) loadFilters() error {
	for i := range s.heads {
		heads := &s.heads[i]
		words := make([]uint64, 0, heads.filterWords)
		err := s.scan(packPrefix(kindHeads, heads.Epoch, filterSlot), packPrefix(kindHeads, heads.Epoch, noSlot), func(_, piece []byte) bool {
			for ; len(piece) >= 8; piece = piece[8:] {
				words = append(words, binary.LittleEndian.Uint64(piece))
			}
			return true
		})
		if err != nil && !isDamage(err) {
			return err
		}
		if len(words) > 0 && len(words) == heads.filterWords {
			heads.filter = words
		}
	}
	return nil
}

func filterHash(slot uint32, key []byte) uint64 {
	return xxhash.Sum64(key) + uint64(slot)*0x9e3779b97f4a7c15
}

// admits asks a Bloom filter that keeps all of a key's bits in one word.
func (s *Segment) admits(hash uint64) bool {
	bits := uint64(1)<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63) | 1<<(hash>>40&63) | 1<<(hash>>34&63) | 1<<(hash>>28&63)
	return s.filter == nil || bits&^s.filter[hash&uint64(len(s.filter)-1)] == 0
}

// MayHave is false only for a record that the store lacks. It reads nothing.
func (s *Store) MayHave(slot uint32, key []byte) bool {
	hash := filterHash(slot, key)
	return slices.ContainsFunc(s.heads, func(heads Segment) bool { return heads.admits(hash) })
}
