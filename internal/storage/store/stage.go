package store

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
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
	slot            slot
	chunks          []chunk
	size            int
	byKey, byClient sorted
	// done gets the result of the piece's commit.
	done chan error
}

// newPiece does the sorting, which is over half the work, and which snapshots can do side by side.
func newPiece(slot slot, chunks []chunk) *piece {
	p := &piece{slot: slot, chunks: chunks, done: make(chan error, 1)}
	var s sorters
	var w entry.Write
	for i, chunk := range chunks {
		s.add(i, chunk, &w)
		p.size += len(chunk.writes)
	}
	p.byKey, p.byClient = sortNow(&s.byKey), sortNow(&s.byClient)
	return p
}

// sharedCommit is the size at which a commit takes no more pieces. If it took all,
// their snapshots would end together, and the disk would idle while the next ones came.
const sharedCommit = 16 << 20

// pieces wait for a commit. A commit costs several syncs, and a node that
// starts empty takes thousands of small snapshots, so those that wait share one.
type pieces struct {
	// turn is full while one of the waiting snapshots commits for the others.
	turn chan struct{}

	mu      sync.Mutex
	waiting []*piece
}

func (ps *pieces) add(p *piece) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.waiting = append(ps.waiting, p)
}

// take returns the oldest pieces, in order of slot. A snapshot has only one at a time.
func (ps *pieces) take() (taken []*piece, size int) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range ps.waiting {
		if size < sharedCommit {
			taken, size = append(taken, p), size+p.size
		}
	}
	ps.waiting = slices.Delete(ps.waiting, 0, len(taken))
	slices.SortFunc(taken, func(a, b *piece) int { return cmp.Compare(a.slot, b.slot) })
	return taken, size
}

func (s *Store) stagePiece(slot slot, chunks []chunk) error {
	p := newPiece(slot, chunks)
	s.pieces.add(p)
	for len(p.done) == 0 {
		select {
		case err := <-p.done:
			return err
		case s.pieces.turn <- struct{}{}:
		}
		err := s.holding(&s.building, s.commitPieces)
		<-s.pieces.turn
		if err != nil {
			return err
		}
	}
	return <-p.done
}

// commitPieces returns an error only if the store must fail, which all that wait will then find.
func (s *Store) commitPieces() error {
	taken, size := s.pieces.take()
	if len(taken) == 0 {
		return nil
	}
	next := s.planEpoch()
	b, err := s.newBatch(size)
	if err != nil {
		return err
	}
	for _, p := range taken {
		b.addInOrder(p.slot, p.chunks, p.byKey, p.byClient)
	}
	// Until its tables are whole, a snapshot can fail without harm to the store.
	paths, result := closeTables(append(b.end(next), s.writeNotes(next, nil))...)
	if result == nil {
		if err := s.exclusively(func() error { return s.commit(paths, next, nil) }); err != nil {
			return err
		}
	}
	for _, p := range taken {
		p.done <- result
	}
	return nil
}
