package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"slices"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// A Memory's snapshot is the length of its body, the body's checksum and the
// body. Only another Memory can read it.
const memorySnapshotHeaderSize = 8

type memorySnapshot struct{ shard *memoryShard }

type memoryStaged struct{ shard *memoryShard }

func (memorySnapshot) Close() error { return nil }

func (memoryStaged) Discard() {}

// Export implements Store.
func (m *Memory) Export(shard uint32) Snapshot {
	m.mu.Lock()
	defer m.mu.Unlock()
	return memorySnapshot{m.shard(shard).clone()}
}

func (s memorySnapshot) WriteTo(w io.Writer) (int64, error) {
	body := s.shard.encode()
	header := binary.LittleEndian.AppendUint32(nil, uint32(len(body)))
	header = binary.LittleEndian.AppendUint32(header, crc32.ChecksumIEEE(body))
	n, err := w.Write(append(header, body...))
	return int64(n), err
}

// Extend applies to a staged snapshot the entries that followed it, until next returns io.EOF.
func (m *Memory) Extend(data Staged, next func() ([]byte, error)) error {
	for {
		logged, err := next()
		if err == nil {
			err = data.(memoryStaged).shard.apply(bytes.Clone(logged))
		}
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// Stage implements Store.
func (m *Memory) Stage(_ uint32, r io.Reader) (Staged, error) {
	var header [memorySnapshotHeaderSize]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, fmt.Errorf("reading a snapshot: %w", err)
	}
	size, checksum := binary.LittleEndian.Uint32(header[:]), binary.LittleEndian.Uint32(header[4:])
	body, err := io.ReadAll(io.LimitReader(r, int64(size)))
	if err != nil {
		return nil, fmt.Errorf("reading a snapshot: %w", err)
	}
	if len(body) != int(size) || crc32.ChecksumIEEE(body) != checksum {
		return nil, errors.New("the snapshot is cut short or corrupt")
	}
	shard, err := decodeMemoryShard(body)
	if err != nil {
		return nil, fmt.Errorf("reading a snapshot: %w", err)
	}
	return memoryStaged{shard}, nil
}

func (s *memoryShard) encode() []byte {
	buf := codec.AppendUint(nil, len(s.heads))
	for _, key := range slices.Sorted(maps.Keys(s.heads)) {
		buf = codec.AppendBytes(buf, key)
		buf = codec.AppendBytes(buf, s.heads[key])
	}
	buf = codec.AppendUint(buf, len(s.histories))
	for _, id := range slices.SortedFunc(maps.Keys(s.histories), historyID.compare) {
		buf = codec.AppendBytes(buf, id.key)
		buf = codec.AppendBytes(buf, id.field)
		buf = codec.AppendUint(buf, len(s.histories[id]))
		for _, event := range s.histories[id] {
			buf = codec.AppendBytes(buf, event.text)
			buf = codec.AppendBytes(buf, event.client)
			buf = codec.AppendUint(codec.AppendUint(buf, event.seq), event.position)
		}
	}
	buf = codec.AppendUint(buf, len(s.records))
	for _, client := range slices.Sorted(maps.Keys(s.records)) {
		buf = codec.AppendBytes(buf, client)
		buf = codec.AppendUint(buf, len(s.records[client]))
		for _, record := range s.records[client] {
			buf = codec.AppendUint(buf, record.seq)
			buf = codec.AppendFixed(buf, record.Fingerprint)
			buf = codec.AppendBytes(buf, record.Answer)
		}
	}
	return buf
}

func (id historyID) compare(other historyID) int {
	return cmp.Or(cmp.Compare(id.key, other.key), cmp.Compare(id.field, other.field))
}

func decodeMemoryShard(body []byte) (*memoryShard, error) {
	s, r := newMemoryShard(), codec.NewReader(body)
	for range r.Count() {
		key := string(r.Bytes())
		s.heads[key] = r.Bytes()
	}
	for range r.Count() {
		id := historyID{key: string(r.Bytes()), field: string(r.Bytes())}
		s.histories[id] = nil // It may be trimmed to nothing.
		for range r.Count() {
			event := memoryEvent{text: string(r.Bytes()), client: string(r.Bytes()), seq: r.Uint(), position: r.Uint()}
			s.histories[id] = append(s.histories[id], event)
		}
	}
	for range r.Count() {
		client := string(r.Bytes())
		for range r.Count() {
			record := memoryRecord{r.Uint(), entry.Completion{Fingerprint: r.Fixed(), Answer: r.Bytes()}}
			s.records[client] = append(s.records[client], record)
		}
	}
	return s, r.Err()
}
