package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A view is the database as one commit left it. It never changes once published.
type view struct {
	// pin holds Pebble's tables of that moment. It is only ever cloned, under
	// Store.mu, and is closed when the next view is published.
	pin *pebble.Iterator

	shards map[uint32]tenancy
	// The segments, in order of epoch.
	heads, records, texts []*segment
	// filters are those of heads, side by side, so that a test of them all waits for memory about twice.
	filters           []filter
	epoch, replayFrom uint64
	// nextPack is above the number of every pack of texts. So the numbers rise
	// with the epochs in each slot, and a pack can keep its number in another store.
	nextPack uint64
}

// tenancy is a shard's slot, and the KeptFrom of its durable summary.
type tenancy struct {
	slot     slot
	keptFrom uint64
	// lost means that some of the slot's packs are missing: see salvage.go.
	lost bool
}

// encode leaves keptFrom to the summary.
func (t tenancy) encode() []byte { return codec.AppendBool(codec.AppendUint(nil, t.slot), t.lost) }

func readTenancy(r *codec.Reader) tenancy { return tenancy{slot: slot(r.Uint()), lost: r.Bool()} }

// next returns a copy of v to be changed and published.
func (v *view) next() *view {
	return &view{
		shards:     maps.Clone(v.shards),
		heads:      slices.Clone(v.heads),
		records:    slices.Clone(v.records),
		texts:      slices.Clone(v.texts),
		epoch:      v.epoch,
		replayFrom: v.replayFrom,
		nextPack:   v.nextPack,
	}
}

var segmentKinds = []byte{kindHeads, kindRecords, kindTexts}

func (v *view) segments(kind byte) *[]*segment {
	switch kind {
	case kindHeads:
		return &v.heads
	case kindRecords:
		return &v.records
	default:
		return &v.texts
	}
}

// publish makes v the view of the database as it is now. The buffers that v has
// made needless must go in the same step, which is what dropBuffers is for.
// The caller holds s.writing.
func (s *Store) publish(v *view, dropBuffers func()) (err error) {
	if v.pin, err = s.db.NewIter(nil); err != nil {
		return err
	}
	s.fitFilters(v.heads)
	v.filters = make([]filter, len(v.heads))
	for i, segment := range v.heads {
		v.filters[i] = segment.filter
	}
	s.mu.Lock()
	old := s.view
	s.view = v
	if dropBuffers != nil {
		dropBuffers()
	}
	s.mu.Unlock()
	if old == nil {
		return nil
	}
	return old.pin.Close()
}

func (s *Store) current() *view {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.view
}

// pinned returns the present view, and an iterator on it.
func (s *Store) pinned() (*view, *pebble.Iterator, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	iter, err := s.view.pin.Clone(pebble.CloneOptions{})
	return s.view, iter, err
}

// A reading is one consistent look at one shard.
type reading struct {
	// backlogs follow on from the view, and the newest comes first.
	backlogs []backlog
	view     *view
	tenancy
	iter *pebble.Iterator
}

func (s *Store) read(shard uint32) (reading, error) {
	return s.readIf(shard, func(*view, slot) bool { return true })
}

// readIf returns a reading that has an iterator only if it needs the disk.
func (s *Store) readIf(shard uint32, needsDisk func(*view, slot) bool) (r reading, err error) {
	if err := s.failure.check(); err != nil {
		return r, err
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.view.shards[shard].lost {
		return r, damaged("shard %d has lost some of its data", shard)
	}
	for _, tape := range []*tape{s.active.Load(), s.frozen} {
		if b := tape.backlog(shard); b.buffer != nil {
			tape.holders.Add(1)
			r.backlogs = append(r.backlogs, b)
		}
	}
	r.view, r.tenancy = s.view, s.view.shards[shard]
	if needsDisk(r.view, r.slot) {
		r.iter, err = s.view.pin.Clone(pebble.CloneOptions{})
	}
	return r, err
}

// finish ends a reading, and adds its error to the one that its user returns.
func (r *reading) finish(err *error) {
	r.releaseBacklogs()
	if r.iter != nil {
		finish(r.iter, err)
	}
}

func (r *reading) releaseBacklogs() {
	for _, b := range r.backlogs {
		b.tape.release()
	}
	r.backlogs = nil
}

// span moves cursor to each key from start up to end, and yields it.
func span(cursor *pebble.Iterator, start, end []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for cursor.SeekGE(start); cursor.Valid() && bytes.Compare(cursor.Key(), end) < 0 && yield(cursor.Key()); {
			cursor.Next()
		}
	}
}

// eachWithin visits a range with a clone of iter. It sets bounds, or its last step would pass the tombstones that follow.
func eachWithin(iter *pebble.Iterator, start, end []byte, visit func(key, value []byte) error) (err error) {
	if iter, err = iter.Clone(pebble.CloneOptions{}); err != nil {
		return err
	}
	defer finish(iter, &err)
	iter.SetBounds(start, end)
	for iter.First(); iter.Valid() && err == nil; iter.Next() {
		err = visit(iter.Key(), iter.Value())
	}
	return err
}

// finish closes an iterator, and adds its error to the one that its user returns.
func finish(iter *pebble.Iterator, err *error) {
	*err = classify(errors.Join(*err, iter.Close()))
}

// load reads the view and the checkpoint from a database that was just opened.
func (s *Store) load() (v *view, c state.Checkpoint, err error) {
	iter, err := s.db.NewIter(nil)
	if err != nil {
		return nil, c, err
	}
	defer finish(iter, &err)
	v = &view{shards: map[uint32]tenancy{}}
	for iter.SeekGE([]byte{kindProgress}); iter.Valid() && iter.Key()[0] <= kindSummary; iter.Next() {
		key, value := iter.Key(), codec.NewReader(iter.Value())
		switch key[0] {
		case kindProgress:
			s.epoch = value.Uint()
			v.epoch = s.epoch
			s.slots.last = slot(value.Uint())
			v.replayFrom, v.nextPack = value.Uint(), value.Uint()
		case kindSlot:
			v.shards[binary.BigEndian.Uint32(key[1:])] = readTenancy(&value)
		case kindSummary:
			shard := binary.BigEndian.Uint32(key[1:])
			summary := state.Summary{Shard: shard, KeptFrom: value.Uint(), Data: bytes.Clone(value.Bytes())}
			t := v.shards[shard]
			t.keptFrom, summary.Lost = summary.KeptFrom, t.lost
			v.shards[shard] = t
			c.Summaries = append(c.Summaries, summary)
		}
		if value.Err() != nil {
			return nil, c, damaged("the value of %q: %v", key, value.Err())
		}
	}
	if err := iter.Error(); err != nil {
		return nil, c, err
	}
	c.ReplayFrom = v.replayFrom
	for _, kind := range segmentKinds {
		if *v.segments(kind), err = loadSegments(iter, kind); err != nil {
			return nil, c, err
		}
	}
	for i, segment := range v.heads {
		if err := loadFilter(iter, segment, s.maxFilterWords()); err != nil {
			return nil, c, err
		}
		s.fitFilters(v.heads[:i+1])
	}
	return v, c, nil
}
