package store

import (
	"fmt"
	"io"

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
		piece, size = append(piece, c), size+len(c.writes)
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

func (s *Store) stagePiece(slot slot, piece []chunk) error {
	// Until its tables are whole, a snapshot can fail without harm to the store.
	var tablesErr error
	err := s.exclusively(func() error {
		next, b := s.view.next(), s.newBatch()
		b.add(slot, piece)
		var paths []string
		if paths, tablesErr = closeTables(append(b.end(next), s.writeNotes(next, nil))...); tablesErr != nil {
			return nil
		}
		return s.commit(paths, next, nil)
	})
	if err != nil {
		return err
	}
	return tablesErr
}
