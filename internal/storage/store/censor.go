package store

import (
	"bytes"
	"errors"

	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A Censor revises the answers in a snapshot, by what the completion records of one client say.
// Neither need fit in memory. It previews as many answers as it has room for, learns what concerns those, revises them, and so on.
type Censor interface {
	// Forget begins such a turn.
	Forget()
	Preview(seq uint64, answer []byte) (hasRoom bool)
	// Informant returns the client whose records it must learn from a seq on, or nil.
	Informant() (client []byte, from uint64)
	Learn(seq uint64, note entry.Completion)
	Revise(seq uint64, answer []byte) []byte
}

// pulseEvery counts the records that are read and not sent.
const pulseEvery = 1 << 15

type censorship struct {
	Censor
	pulse func() error
	// previewed counts the answers that are left of this turn.
	previewed, read int
}

// Censored has a snapshot from Export pass a censor. The writes since the last checkpoint are not revised.
// It calls pulse while it has nothing to send, and ends if that fails.
func Censored(exported state.Snapshot, censor Censor, pulse func() error) state.Snapshot {
	pinned := exported.(*snapshot)
	pinned.censor = &censorship{Censor: censor, pulse: pulse}
	return pinned
}

func (s *snapshot) censors(r *record) bool {
	return s.censor != nil && r.seq >= s.keptFrom && !entry.IsPrivate(r.client)
}

func (s *snapshot) revise(r *record) error {
	if s.censor.previewed == 0 {
		if err := s.informCensor(r); err != nil {
			return err
		}
	}
	s.censor.previewed--
	r.Answer = s.censor.Revise(r.seq, r.Answer)
	return nil
}

func (s *snapshot) informCensor(next *record) error {
	c := s.censor
	c.Forget()
	err := s.readAhead(next, func(r *record) bool {
		if !s.censors(r) {
			return true
		}
		c.previewed++
		return c.Preview(r.seq, r.Answer)
	})
	informant, from := c.Informant()
	if err != nil || informant == nil {
		return err
	}
	return s.readAhead(&record{slot: s.slot, client: informant, seq: from}, func(r *record) bool {
		informs := bytes.Equal(r.client, informant)
		if informs {
			c.Learn(r.seq, r.Completion)
		}
		return informs
	})
}

var errReadEnough = errors.New("no more records are wanted")

func (s *snapshot) readAhead(from *record, visit func(*record) (more bool)) error {
	err := s.store.eachRecordFrom(s.records(), from, s.slot, func(r *record) error {
		if s.censor.read++; s.censor.read%pulseEvery == 0 {
			if err := s.censor.pulse(); err != nil {
				return err
			}
		}
		if !visit(r) {
			return errReadEnough
		}
		return nil
	})
	if errors.Is(err, errReadEnough) {
		return nil
	}
	return err
}
