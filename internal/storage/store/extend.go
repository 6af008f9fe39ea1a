package store

import (
	"io"

	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// Extend applies to a staged snapshot the entries that followed it, until next returns io.EOF.
// After an error the snapshot must be discarded.
func (s *Store) Extend(data state.Staged, next func() ([]byte, error)) error {
	var writes []byte
	commit := func() error {
		p := data.(*staged).newPiece()
		p.frames, p.size = []frame{{part: partWrites, items: writes}}, len(writes)
		writes = nil
		return s.stagePiece(p)
	}
	for {
		logged, err := next()
		if err == io.EOF {
			return commit()
		} else if err != nil {
			return err
		}
		r := entry.Read(logged)
		added := logged[len(logged)-r.Len():]
		if r.Err() != nil || !wellFormed(added) {
			return errCorruptSnapshot
		}
		if writes = append(writes, added...); len(writes) >= s.sizes.stagePiece {
			if err := commit(); err != nil {
				return err
			}
		}
	}
}
