package store

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/parcelwise/waybill/internal/codec"
)

// Head implements state.Reader.
func (s *Store) Head(shard uint32, key string) (head []byte, err error) {
	r, err := s.read(shard)
	if err != nil {
		return nil, err
	}
	defer finish(r.iter, &err)
	for _, b := range r.backlogs {
		if head := b.head(key); len(head) > 0 {
			return head, nil
		} else if erased := head != nil; erased {
			return nil, nil
		}
	}
	if !r.iter.SeekPrefixGE(headKey(nil, r.slot, key)) {
		return nil, nil
	}
	head, _, err = splitHead(r.iter.Value())
	return append([]byte{}, head...), err
}

// splitHead takes apart the value of a head's key.
func splitHead(value []byte) (head, stretches []byte, err error) {
	r := codec.NewReader(value)
	head = r.Bytes()
	if r.Err() != nil {
		return nil, nil, damaged("a head: %v", r.Err())
	}
	return head, value[len(value)-r.Len():], nil
}

// headMerger joins the values that checkpoints wrote for one head: the newest
// head wins, and the stretches add up. So a write to a record with short
// histories costs one key, and no checkpoint has to read what came before.
var headMerger = &pebble.Merger{
	Name: "waybill.head",
	Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		m := headMerges.Get().(*headMerge)
		m.value = append(m.value[:0], value...)
		return m, nil
	},
}

var headMerges = sync.Pool{New: func() any { return new(headMerge) }}

type headMerge struct{ value []byte }

// MergeOlder implements pebble.ValueMerger.
func (m *headMerge) MergeOlder(older []byte) error {
	_, stretches, err := splitHead(older)
	m.value = append(m.value, stretches...)
	return err
}

// MergeNewer implements pebble.ValueMerger.
func (m *headMerge) MergeNewer(newer []byte) error {
	older := m.value
	m.value = append([]byte{}, newer...)
	return m.MergeOlder(older)
}

// Finish implements pebble.ValueMerger.
func (m *headMerge) Finish(bool) ([]byte, io.Closer, error) { return m.value, m, nil }

// Close is called when Pebble is done with the merged value.
func (m *headMerge) Close() error {
	headMerges.Put(m)
	return nil
}
