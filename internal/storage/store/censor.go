package store

import (
	"bytes"
	"errors"

	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A Censor revises the answers in a snapshot, by what the completion records of one client say.
type Censor interface {
	Informant() (client []byte)
	Learn(seq uint64, note entry.Completion)
	Revise(seq uint64, answer []byte) []byte
}

// Censored has a snapshot from Export pass a censor. The writes since the last checkpoint are not revised.
func Censored(exported state.Snapshot, censor Censor) state.Snapshot {
	pinned := exported.(*snapshot)
	pinned.censor = censor
	return pinned
}

var errInformed = errors.New("the informant has no more records")

func (s *snapshot) informCensor() error {
	from := &record{slot: s.slot, client: s.censor.Informant()}
	err := s.store.eachRecordFrom(s.records(), from, s.slot, func(r *record) error {
		if !bytes.Equal(r.client, from.client) {
			return errInformed
		}
		s.censor.Learn(r.seq, r.Completion)
		return nil
	})
	if errors.Is(err, errInformed) {
		return nil
	}
	return err
}
