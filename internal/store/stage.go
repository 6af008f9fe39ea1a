package store

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/parcelwise/waybill/internal/state"
)

// staged is a snapshot in a slot that no shard points at yet.
type staged struct {
	store *Store
	slot  slot
}

// Discard implements state.Staged.
func (s *staged) Discard() {
	if s.store.slots.claim(s.slot) == nil {
		s.store.slots.vacated.Store(true)
		s.store.wakeTidier()
	}
}

// Stage implements state.Store. It buffers the snapshot's writes and commits
// them a piece at a time, as checkpoints would.
func (s *Store) Stage(shard uint32, r io.Reader) (state.Staged, error) {
	result := &staged{s, s.slots.stage()}
	var piece []chunk
	size := 0
	err := readFrames(r, func(c chunk) error {
		piece = append(piece, c)
		size += len(c.writes)
		if size < s.sizes.stagePiece {
			return nil
		}
		full := piece
		piece, size = nil, 0
		return s.stagePiece(result.slot, full)
	})
	if err == nil && len(piece) > 0 {
		err = s.stagePiece(result.slot, piece)
	}
	if err != nil {
		result.Discard()
		return nil, fmt.Errorf("staging shard %d: %w", shard, err)
	}
	return result, nil
}

// piece is part of a snapshot, on its way to the disk.
type piece struct {
	slot   slot
	chunks []chunk
	err    error
}

// pieces wait for the next commit. A commit costs several syncs, and a node that
// starts empty takes thousands of small snapshots, so all that wait share one.
type pieces struct {
	mu      sync.Mutex
	waiting []*piece
}

func (ps *pieces) add(p *piece) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.waiting = append(ps.waiting, p)
}

// take returns the pieces in order of slot. A snapshot has only one at a time.
func (ps *pieces) take() []*piece {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	taken := ps.waiting
	ps.waiting = nil
	slices.SortFunc(taken, func(a, b *piece) int { return cmp.Compare(a.slot, b.slot) })
	return taken
}

func (s *Store) stagePiece(slot slot, chunks []chunk) error {
	p := &piece{slot: slot, chunks: chunks}
	s.pieces.add(p)
	if err := s.holding(&s.building, s.commitPieces); err != nil {
		return err
	}
	return p.err
}

func (s *Store) commitPieces() error {
	taken := s.pieces.take()
	if len(taken) == 0 {
		return nil
	}
	next, size := s.planEpoch(), 0
	for _, p := range taken {
		for _, c := range p.chunks {
			size += len(c.writes)
		}
	}
	b, err := s.newBatch(size)
	if err != nil {
		return err
	}
	for _, p := range taken {
		b.add(p.slot, p.chunks)
	}
	paths, err := closeTables(append(b.end(next), s.writeNotes(next, nil))...)
	if err == nil {
		return s.exclusively(func() error { return s.commit(paths, next, nil) })
	}
	// Until its tables are whole, a snapshot can fail without harm to the store.
	for _, p := range taken {
		p.err = err
	}
	return nil
}
