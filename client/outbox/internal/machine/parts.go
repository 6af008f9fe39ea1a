package machine

import "slices"

// An owner keeps a stream's order only among the writes that have its shard as their home, which is the shard of their own key.
// A write with parts also visits the shards of those, where it could pass an earlier write, or be passed by a later one.
// So a write gets no id while an earlier one has another home, and shares a shard with it.

// visit lists e in the shards of its parts, apart from its home.
func (m *Machine) visit(e *entry) {
	e.visits = nil
	for _, key := range e.With {
		if shard := m.shardOf(key); shard != e.home && !slices.Contains(e.visits, shard) {
			e.visits, m.visitors[shard] = append(e.visits, shard), append(m.visitors[shard], e)
		}
	}
}

// forget is for a write that has ended, or whose put has failed.
func (m *Machine) forget(e *entry) {
	delete(m.entries, e.Number)
	for _, shard := range e.visits {
		list := m.visitors[shard]
		copy(list[1:], list[:slices.Index(list, e)]) // It is usually the first of a long list.
		m.visitors[shard] = list[1:]
	}
}

// wouldCross reports whether e must wait for an earlier write before it gets an id.
func (m *Machine) wouldCross(e *entry) bool {
	isVisited := func(shard int64) bool {
		first := slices.IndexFunc(m.visitors[shard], func(other *entry) bool { return other.home != e.home || other == e })
		return first >= 0 && m.visitors[shard][first].Number < e.Number
	}
	return isVisited(e.home) || slices.ContainsFunc(e.visits, func(shard int64) bool {
		return isVisited(shard) || m.lanes[shard] != nil && m.lanes[shard].writes[0].Number < e.Number
	})
}
