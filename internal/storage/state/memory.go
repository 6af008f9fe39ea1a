package state

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/parcelwise/waybill/api"
)

// Memory is a deterministic Store without a disk, for the simulator and as the
// model that the real store is tested against. It drops completion records as
// soon as it may, so that a caller who counts on them for longer is found out.
type Memory struct {
	mu sync.Mutex
	// changed holds the shards that were applied to since a checkpoint last began.
	changed  map[uint32]bool
	buffered int64
	live     map[uint32]*memoryShard

	// What survives a crash. These shards are never changed in place.
	durable    map[uint32]*memoryShard
	summaries  map[uint32]Summary
	replayFrom uint64
}

var _ Store = (*Memory)(nil)

// NewMemory returns an empty store.
func NewMemory() *Memory {
	return &Memory{
		changed:   map[uint32]bool{},
		live:      map[uint32]*memoryShard{},
		durable:   map[uint32]*memoryShard{},
		summaries: map[uint32]Summary{},
	}
}

// Crash returns the store that a restart would find: what finished checkpoints
// and Replaces made durable. The summaries are in order of shard. It leaves m as it is.
func (m *Memory) Crash() (*Memory, Checkpoint) {
	m.mu.Lock()
	defer m.mu.Unlock()
	after := NewMemory()
	after.durable = maps.Clone(m.durable)
	after.summaries = maps.Clone(m.summaries)
	after.replayFrom = m.replayFrom
	for id, shard := range m.durable {
		after.live[id] = shard.clone()
	}
	checkpoint := Checkpoint{ReplayFrom: m.replayFrom}
	for _, id := range slices.Sorted(maps.Keys(m.summaries)) {
		checkpoint.Summaries = append(checkpoint.Summaries, m.summaries[id].clone())
	}
	return after, checkpoint
}

func (s Summary) clone() Summary {
	s.Data = bytes.Clone(s.Data)
	return s
}

func (m *Memory) shard(id uint32) *memoryShard {
	if m.live[id] == nil {
		m.live[id] = newMemoryShard()
	}
	return m.live[id]
}

// Head implements Reader.
func (m *Memory) Head(shard uint32, key string) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return bytes.Clone(m.shard(shard).heads[key]), nil
}

// Latest implements Reader. It goes by the order of keys, as it does not know that of writes.
func (m *Memory) Latest(shard uint32, limit int) (latest []Head, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	heads := m.shard(shard).heads
	for _, key := range slices.Sorted(maps.Keys(heads)) {
		if limit > 0 {
			latest = append(latest, Head{Key: key, Value: bytes.Clone(heads[key])})
			limit -= len(key) + len(heads[key])
		}
	}
	return latest, nil
}

// Events implements Reader.
func (m *Memory) Events(shard uint32, key, field string, first, last uint64) ([]*api.Event, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.shard(shard).page(historyID{key, field}, first, last)
}

// Find implements Reader.
func (m *Memory) Find(shard uint32, query Query) (Found, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.shard(shard).find(query), nil
}

// Decided implements Reader.
func (m *Memory) Decided(shard uint32, prefix string, since uint64, visit func(Decision)) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for client, records := range m.shard(shard).records {
		for _, r := range records {
			if r.seq >= since && strings.HasPrefix(client, prefix) {
				visit(Decision{client, r.seq, r.Completion})
			}
		}
	}
	return nil
}

// DecidedPiece implements Reader.
func (m *Memory) DecidedPiece(shard uint32, from string, since uint64, limit int, visit func(Decision)) (string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	records := m.shard(shard).records
	for _, client := range slices.Sorted(maps.Keys(records)) {
		if client < from {
			continue
		} else if limit <= 0 {
			return client, nil
		}
		for _, r := range records[client] {
			if limit--; r.seq >= since {
				visit(Decision{client, r.seq, r.Completion})
			}
		}
	}
	return "", nil
}

// Due implements Reader.
func (m *Memory) Due(shard uint32, after Deadline, now uint64, limit int) ([]Deadline, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.durable[shard] == nil {
		return nil, nil
	}
	due := m.durable[shard].due(after, now)
	return due[:min(limit, len(due))], nil
}

// Apply implements Store. It panics on an entry that breaks the store's contract.
func (m *Memory) Apply(shard uint32, data []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.shard(shard).apply(bytes.Clone(data)); err != nil {
		panic(fmt.Sprintf("shard %d: %v", shard, err))
	}
	m.changed[shard] = true
	m.buffered += int64(len(data))
}

// Lacks implements Store.
func (m *Memory) Lacks(shard uint32, key string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.durable[shard] == nil || len(m.durable[shard].heads[key]) == 0
}

// Buffered implements Store.
func (m *Memory) Buffered() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.buffered
}

// BeginCheckpoint implements Store.
func (m *Memory) BeginCheckpoint(c Checkpoint) func() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	marked := map[uint32]*memoryShard{}
	for id := range m.changed {
		marked[id] = m.live[id].clone()
	}
	clear(m.changed)
	m.buffered = 0
	var summaries []Summary
	for _, summary := range c.Summaries {
		summaries = append(summaries, summary.clone())
	}

	return func() error {
		if err := c.RunBeside(); err != nil {
			return err
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		maps.Copy(m.durable, marked)
		m.replayFrom = c.ReplayFrom
		for _, summary := range summaries {
			m.save(summary)
		}
		return nil
	}
}

// save makes a summary durable, and drops the completion records that it gives up.
func (m *Memory) save(summary Summary) {
	m.summaries[summary.Shard] = summary
	m.shard(summary.Shard).expire(summary.KeptFrom)
	if durable := m.durable[summary.Shard]; durable != nil {
		durable = durable.clone()
		durable.expire(summary.KeptFrom)
		m.durable[summary.Shard] = durable
	}
}

// Replace implements Store.
func (m *Memory) Replace(replacements []Replacement) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, replacement := range replacements {
		shard := newMemoryShard()
		if replacement.Data != nil {
			shard = replacement.Data.(memoryStaged).shard
		}
		id := replacement.Summary.Shard
		m.live[id], m.durable[id] = shard.clone(), shard
		delete(m.changed, id)
		m.save(replacement.Summary.clone())
	}
	return nil
}
