package store

import (
	"bytes"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/codec"
	"github.com/parcelwise/waybill/internal/entry"
	"github.com/parcelwise/waybill/internal/state"
)

// Head implements state.Reader.
func (s *Store) Head(shard uint32, key string) ([]byte, error) {
	return s.get(headKey(nil, shard, key))
}

// Events implements state.Reader.
func (s *Store) Events(shard uint32, key, field string, first, last uint64) ([]*api.Event, error) {
	if first > last {
		return nil, nil
	}
	var page []*api.Event
	size := 0
	start, end := eventKey(nil, shard, key, field, first), eventKey(nil, shard, key, field, last+1)
	err := s.scan(start, end, func(key, value []byte) bool {
		r := codec.NewReader(value)
		event := &api.Event{Position: lastNumber(key), Client: string(r.Bytes()), Seq: r.Fixed(), Event: string(r.Bytes())}
		page = append(page, event)
		size += len(event.Event)
		return size < api.MaxPageSize
	})
	if err == nil && size < api.MaxPageSize && uint64(len(page)) != last-first+1 {
		err = fmt.Errorf("history %q of %q lacks events between %d and %d", field, key, first, last)
	}
	return page, err
}

// Find implements state.Reader.
func (s *Store) Find(shard uint32, query state.Query) (found state.Found, err error) {
	start, end := recordKey(nil, shard, query.Client, query.Since), recordKey(nil, shard, query.Client, math.MaxUint64)
	iter, err := s.iterate(start, end)
	if err != nil {
		return found, err
	}
	if iter.SeekGE(recordKey(nil, shard, query.Client, query.Seq)) || (iter.Error() == nil && iter.Last()) {
		if seq := lastNumber(iter.Key()); seq != query.Seq {
			found.Latest = seq
		} else {
			r := codec.NewReader(iter.Value())
			found.Record = &entry.Completion{Fingerprint: r.Fixed(), Answer: bytes.Clone(r.Bytes())}
		}
	}
	return found, classify(iter.Close())
}

func (s *Store) iterate(start, end []byte) (*pebble.Iterator, error) {
	// After a failure, an Apply may have been lost.
	if err := s.failure.check(); err != nil {
		return nil, err
	}
	return s.db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end, UseL6Filters: true})
}

// get returns a copy of a key's value, or nil.
func (s *Store) get(key []byte) (value []byte, err error) {
	iter, err := s.iterate(nil, nil)
	if err != nil {
		return nil, err
	}
	if iter.SeekPrefixGE(key) {
		value = append([]byte{}, iter.Value()...)
	}
	return value, classify(iter.Close())
}

// scan visits the keys from start up to end, until visit returns false.
func (s *Store) scan(start, end []byte, visit func(key, value []byte) bool) error {
	iter, err := s.iterate(start, end)
	if err != nil {
		return err
	}
	for iter.First(); iter.Valid() && visit(iter.Key(), iter.Value()); {
		iter.Next()
	}
	return classify(iter.Close())
}
