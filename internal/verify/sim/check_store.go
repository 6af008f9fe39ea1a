package sim

import (
	"bytes"
	"errors"
	"math"
	"reflect"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

func (s *realStore) differs(what string, got, want any) {
	s.process.world.violate(TrueStore, "%v has %s as %+v, and the model as %+v", s.process.machine, what, got, want)
}

// checkRecovered demands the very checkpoint that was last confirmed. Only a harmed disk may have lost shards.
func (s *realStore) checkRecovered(got, want state.Checkpoint) {
	if !sameCheckpoint(got, want) {
		s.differs("its checkpoint", got, want)
	}
	for _, summary := range got.Summaries {
		if s.lost[summary.Shard] = summary.Lost; summary.Lost {
			s.process.world.reach(ShardLost)
			s.process.world.checkFailure(s.process.machine, state.ErrDamaged, true)
		}
	}
}

func sameCheckpoint(a, b state.Checkpoint) bool {
	return a.ReplayFrom == b.ReplayFrom && slices.EqualFunc(a.Summaries, b.Summaries, func(a, b state.Summary) bool {
		return a.Shard == b.Shard && a.KeptFrom == b.KeptFrom && bytes.Equal(a.Data, b.Data)
	})
}

// checkNotLost demands that the node asks nothing of a shard that has lost data.
func (s *realStore) checkNotLost(shard uint32) {
	if s.lost[shard] {
		s.process.world.violate(TrueStore, "%v reads shard %d, which has lost data", s.process.machine, shard)
	}
}

// Head implements state.Reader.
func (s *realStore) Head(shard uint32, key string) ([]byte, error) {
	s.checkNotLost(shard)
	got, err := s.reader.Head(shard, key)
	if want, _ := s.model.Head(shard, key); err == nil && !reflect.DeepEqual(got, want) {
		s.differs("the head of "+key, got, want)
	}
	return got, err
}

// Latest implements state.Reader. Any heads are right, if they are the present ones.
func (s *realStore) Latest(shard uint32, limit int) ([]state.Head, error) {
	heads, err := s.real.Latest(shard, limit)
	for _, got := range heads {
		if want, _ := s.model.Head(shard, got.Key); !bytes.Equal(got.Value, want) {
			s.differs("the latest head of "+got.Key, got.Value, want)
		}
	}
	return heads, err
}

// Events implements state.Reader. Where the model lacks an event, the record was erased, and any answer is right.
func (s *realStore) Events(shard uint32, key, field string, first, last uint64) ([]*api.Event, error) {
	got, err := s.reader.Events(shard, key, field, first, last)
	want, erased := s.model.Events(shard, key, field, first, last)
	if answered := err == nil || errors.Is(err, state.ErrNoEvent); answered && erased == nil && !slices.EqualFunc(got, want, (*api.Event).EqualVT) {
		s.differs("the history of "+key, got, want)
	}
	return got, err
}

// Find implements state.Reader.
func (s *realStore) Find(shard uint32, query state.Query) (state.Found, error) {
	got, err := s.reader.Find(shard, query)
	if err != nil || query.Seq < s.keptFrom[shard] {
		return got, err
	}
	want, _ := s.model.Find(shard, query)
	right := reflect.DeepEqual(got.Record, want.Record)
	if right && want.Record == nil {
		// Only the side of the query's seq counts. Below keptFrom the real store may know more.
		mayKnowMore := want.Latest == 0 && query.Since <= got.Latest && got.Latest < s.keptFrom[shard]
		right = (got.Latest > query.Seq) == (want.Latest > query.Seq) && ((got.Latest == 0) == (want.Latest == 0) || mayKnowMore)
	}
	if !right {
		s.differs("the completion records of "+query.Client, got, want)
	}
	return got, nil
}

// Decided implements state.Reader.
func (s *realStore) Decided(shard uint32, prefix string, since uint64, visit func(state.Decision)) error {
	return s.real.Decided(shard, prefix, since, visit)
}

// DecidedPiece makes the pieces tiny, so that checkpoints and merges come between them.
func (s *realStore) DecidedPiece(shard uint32, from string, since uint64, _ int, visit func(state.Decision)) (string, error) {
	return s.real.DecidedPiece(shard, from, since, 8, visit)
}

// Due implements state.Reader.
func (s *realStore) Due(shard uint32, after state.Deadline, now uint64, limit int) ([]state.Deadline, error) {
	got, err := s.real.Due(shard, after, now, limit)
	if want, _ := s.model.Due(shard, after, now, limit); err == nil && !slices.Equal(got, want) {
		s.differs("its deadlines", got, want)
	}
	return got, err
}

// audit reads all of a shard, as followers would otherwise never be asked. It returns the store's errors.
func (s *realStore) audit(shard uint32) error {
	w := s.process.world
	l := w.ledgers[shard]
	if s.lost[shard] {
		return nil
	}
	var errs []error
	note := func(_ any, err error) { errs = append(errs, err) }
	for _, key := range w.keys {
		if w.ledgerOf(key) != l {
			continue
		}
		head, err := s.Head(shard, key)
		note(head, err)
		if head != nil {
			note(s.Events(shard, key, historyField, 1, record.Read(head).Histories[historyField]))
		}
	}
	for _, key := range feedKeys {
		for _, field := range feedFields {
			if w.shape.feeds > 0 && w.ledgerOf(key) == l {
				note(keptEvents(s, shard, key, field))
			}
		}
	}
	for _, id := range l.ids {
		note(s.Find(shard, state.Query{Client: id.client, Seq: id.seq, Since: id.seq}))
	}
	for _, c := range w.clients {
		note(s.Find(shard, state.Query{Client: c.name, Seq: max(c.lastSeq+1, s.keptFrom[shard])}))
	}
	note(s.Latest(shard, math.MaxInt))
	note(s.Due(shard, state.Deadline{}, math.MaxInt64, math.MaxInt))

	err := errors.Join(errs...)
	if err != nil {
		w.checkFailure(s.process.machine, err, errors.Is(err, state.ErrDamaged))
	}
	return err
}

// checkAtRest demands that tidying comes to an end, and harms nothing on the way.
func (s *realStore) checkAtRest() {
	const enoughSteps = 100_000
	w, m := s.process.world, s.process.machine
	for steps := 0; steps == 0 || !s.tidier.idle && !s.tidier.ended; steps++ {
		if s.tidier.resume(); steps > enoughSteps {
			w.violate(Liveness, "%v never stops tidying its store", m)
		}
	}
	if err := s.tidier.err; err != nil {
		w.checkFailure(m, err, errors.Is(err, state.ErrDamaged))
	}
	for _, l := range w.ledgers {
		_ = s.audit(l.shard) // It has judged the error.
	}
}
