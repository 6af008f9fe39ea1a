package store

import (
	"fmt"
	"io"
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/storage/legacy"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// staged is a snapshot in a slot that no shard points at yet.
type staged struct {
	store *Store
	slot  slot
	// newcomer is set if the shard has its replicas elsewhere.
	newcomer bool
	// hasPointers is set once any of its events may have gone to event files.
	hasPointers bool
}

// Discard implements state.Staged.
func (s *staged) Discard() {
	if s.store.slots.claim(s.slot) == nil {
		s.store.slots.vacate(s.slot)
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
	if s.askFormats != nil && s.askFormats().Uses(cluster.Format9) {
		s.inFormat9.Store(true)
	}
	result.slot = s.slots.stage()
	in := &intake{staged: result, piece: result.newPiece()}
	defer in.close()
	err := readFrames(r, in.takeAnyVersion)
	if err == nil {
		err = in.endOldParts()
	}
	if err == nil {
		err = in.commit()
	}
	if err != nil {
		result.Discard()
		return nil, fmt.Errorf("staging shard %d: %w", shard, err)
	}
	return result, nil
}

// An intake takes a snapshot's frames to the disk.
type intake struct {
	*staged
	inspector
	piece *piece
	// rows is set for a large shard, whose records go straight to segments of their own on the bottom level.
	rows *straightWriter
	// unmeasured bytes have gone there since the last look at the disk's room.
	unmeasured int
	// spool is set while an old snapshot's records arrive.
	spool *legacy.Spool
}

func (in *intake) take(f frame) error {
	s := in.store
	firstWrites := f.part == partWrites && in.part != partWrites
	if !in.passes(f) {
		return errCorruptSnapshot
	}
	full := in.piece.size >= s.sizes.stagePiece || s.pieces.held.Load() >= s.pieces.memory
	var err error
	switch {
	case f.part == partRows && full && in.rows == nil:
		err = in.goStraight()
	case f.part != partRows && (full || firstWrites):
		err = in.commit()
	}
	if err != nil {
		return err
	}
	if in.rows != nil {
		return in.addStraight(f)
	}
	s.pieces.held.Add(int64(len(f.items)))
	f.items = slices.Clone(f.items)
	in.piece.frames, in.piece.size = append(in.piece.frames, f), in.piece.size+len(f.items)
	return nil
}

// goStraight commits the piece, less its rows. Those begin the shard's own segments, as no record may be split between two.
func (in *intake) goStraight() error {
	frames := in.piece.frames
	first := slices.IndexFunc(frames, func(f frame) bool { return f.part == partRows })
	if first < 0 {
		return in.commit()
	}
	in.piece.frames = frames[:first]
	err := in.commit()
	in.rows = in.store.newStraightWriter(in.slot)
	in.hasPointers = in.rows.runs != nil
	for _, f := range frames[first:] {
		if err == nil {
			err = in.addStraight(f)
		}
	}
	return err
}

func (in *intake) addStraight(f frame) error {
	if err := in.claimRoom(len(f.items)); err != nil {
		return err
	}
	return in.rows.addFrame(f.items)
}

// claimRoom comes before bytes are written other than by a piece.
func (in *intake) claimRoom(size int) error {
	if in.unmeasured += size; in.unmeasured >= in.store.sizes.stagePiece/16 {
		if !in.fits(in.unmeasured) {
			return ErrNoRoom
		}
		in.unmeasured = 0
	}
	return nil
}

// commit makes all that was taken part of the store.
func (in *intake) commit() error {
	s, p, rows := in.store, in.piece, in.rows
	if in.rows = nil; rows != nil {
		return s.commitStaged(rows.endUnless(nil))
	}
	in.piece = in.newPiece()
	defer s.pieces.held.Add(-int64(p.size))
	return s.stagePiece(p)
}

func (in *intake) close() {
	in.store.pieces.held.Add(-int64(in.piece.size))
	if in.rows != nil {
		_, _ = in.rows.endUnless(errCorruptSnapshot) // The snapshot has failed with its own error.
	}
	if in.spool != nil {
		in.spool.Close()
	}
}
