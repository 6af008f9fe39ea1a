package store

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/parcelwise/waybill/internal/storage/state"
)

// staged is a snapshot in a slot that no shard points at yet.
type staged struct {
	store *Store
	slot  slot
	// homes has one for each piece with texts.
	homes []home
	// newcomer is set if the shard has its replicas elsewhere.
	newcomer bool
}

// Discard implements state.Staged.
func (s *staged) Discard() {
	if s.store.slots.claim(s.slot) == nil {
		s.store.slots.vacated.Store(true)
		s.store.wakeTidier()
	}
}

// Stage implements state.Store. It commits the snapshot a piece at a time, into a slot of its own.
func (s *Store) Stage(shard uint32, r io.Reader) (state.Staged, error) {
	return s.stage(shard, r, false)
}

// StageNewcomer is Stage for a shard that does not live on this node yet. It leaves more of the disk free.
func (s *Store) StageNewcomer(shard uint32, r io.Reader) (state.Staged, error) {
	return s.stage(shard, r, true)
}

func (s *Store) stage(shard uint32, r io.Reader, newcomer bool) (state.Staged, error) {
	result := &staged{store: s, newcomer: newcomer}
	if !result.fits(0) {
		return nil, fmt.Errorf("staging shard %d: %w", shard, ErrNoRoom)
	}
	result.slot = s.slots.stage()
	p := result.newPiece()
	defer func() { s.pieces.held.Add(-int64(p.size)) }()
	var in inspector
	err := readFrames(r, func(f frame) error {
		firstWrites := f.part == partWrites && in.part != partWrites
		if !in.passes(f) {
			return errCorruptSnapshot
		}
		if firstWrites || p.size >= s.sizes.stagePiece || s.pieces.held.Load() >= s.pieces.memory {
			if err := s.stagePiece(p); err != nil {
				return err
			}
			s.pieces.held.Add(-int64(p.size))
			p = result.newPiece()
		}
		s.pieces.held.Add(int64(len(f.items)))
		p.frames, p.size = append(p.frames, f), p.size+len(f.items)
		return nil
	})
	if err == nil {
		err = s.stagePiece(p)
	}
	if err != nil {
		result.Discard()
		return nil, fmt.Errorf("staging shard %d: %w", shard, err)
	}
	return result, nil
}

func (s *staged) newPiece() *piece { return &piece{staged: s, done: make(chan error, 1)} }

// sharedCommit is the size at which a commit takes no more pieces. If it took all,
// their snapshots would end together, and the disk would idle while the next ones came.
const sharedCommit = 32 << 20

// pieces wait for a commit. A commit costs several syncs, and a node that
// starts empty takes thousands of small snapshots, so those that wait share one.
type pieces struct {
	// turn is full while one of the waiting snapshots commits for the others.
	turn chan struct{}

	// held is the bytes in all pieces. Once that is memory, each snapshot commits what it has before it takes another frame.
	held   atomic.Int64
	memory int64

	mu      sync.Mutex
	waiting []*piece
}

func (ps *pieces) add(p *piece) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.waiting = append(ps.waiting, p)
}

// take returns the oldest pieces, in order of slot. A snapshot has only one at a time.
func (ps *pieces) take() (taken []*piece) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	size := 0
	for _, p := range ps.waiting {
		if size < sharedCommit {
			taken, size = append(taken, p), size+p.size
		}
	}
	ps.waiting = slices.Delete(ps.waiting, 0, len(taken))
	slices.SortFunc(taken, func(a, b *piece) int { return cmp.Compare(a.slot, b.slot) })
	return taken
}

func (s *Store) stagePiece(p *piece) error {
	if p.size == 0 {
		return nil
	}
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
	var taken []*piece
	size := 0
	for _, p := range s.pieces.take() {
		if p.fits(size + p.size) {
			taken, size = append(taken, p), size+p.size
		} else {
			p.done <- ErrNoRoom
		}
	}
	if len(taken) == 0 {
		return nil
	}
	next := s.planEpoch()
	b, err := s.newBatch()
	if err != nil {
		return err
	}
	for _, p := range taken {
		b.addPiece(p)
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
