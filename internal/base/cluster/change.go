package cluster

import (
	"fmt"
	"maps"
	"slices"
)

// safeReplicas is the fewest with which a shard outlives a node.
const safeReplicas = 3

// Configure changes one setting of a map that is not shared yet, or else nothing.
// Only with keepLess may the cluster come to keep less than it does.
func (m *Map) Configure(name, text string, keepLess bool) error {
	option, err := OptionNamed(name)
	if err != nil {
		return err
	}
	next := m.Settings
	if err := option.Set(&next, text); err != nil {
		return fmt.Errorf("%s can't be %q: %w", name, text, err)
	}
	if err := m.allows(next); err != nil {
		return err
	}
	if loss := m.lossBy(next); loss != "" && !keepLess {
		return fmt.Errorf("%s is %s now. With %s, %s. Give --keep-less to accept that", name, option.Get(&m.Settings), option.Get(&next), loss)
	}
	if next.Replicas > m.Replicas && len(m.Generations) > 0 {
		latest, before := slices.Max(m.Generations), map[uint64]int{}
		maps.Copy(before, m.ReplicasBefore)
		before[latest] = m.ReplicasToOpen(latest)
		m.ReplicasBefore = before
	}
	m.Settings = next
	return nil
}

func (m *Map) staying() []Node {
	return slices.DeleteFunc(slices.Clone(m.Nodes), func(n Node) bool { return n.Draining || n.Gone })
}

func (m *Map) allows(next Settings) error {
	staying := m.staying()
	if next.Replicas > max(m.Replicas, len(staying)) {
		return fmt.Errorf("%d replicas need as many nodes, and %d stay in the cluster: add nodes first", next.Replicas, len(staying))
	}
	if next.OwnerZones != m.OwnerZones {
		return next.OwnerZones.CheckOn(staying)
	}
	return next.Check()
}

// lossBy says what would be given up, if anything.
func (m *Map) lossBy(next Settings) string {
	switch {
	case next.KeepOutcomes < m.KeepOutcomes:
		return "a client that is away for longer can't learn whether its last writes applied"
	case next.KeepLog < m.KeepLog:
		return "older changes can't be read again, and a node or a backup that is further behind needs a whole copy"
	case next.Replicas < min(m.Replicas, safeReplicas):
		return "the loss of one node stops its shards, and may lose their data"
	case m.outlivesAZone(m.Replicas) && !m.outlivesAZone(next.Replicas):
		return "one zone has half of a shard's replicas or more, so its loss stops that shard"
	}
	return ""
}

// outlivesAZone reports whether so many replicas can be placed with a minority in each zone.
func (m *Map) outlivesAZone(replicas int) bool {
	places, inZone := 0, map[string]int{}
	for _, n := range m.staying() {
		if inZone[n.Zone]++; 2*inZone[n.Zone] < replicas {
			places++
		}
	}
	return places >= replicas
}

// SpreadsAsWell reports whether enough nodes stay for a group of a larger size, and that group outlives a zone if a smaller one does.
func (m *Map) SpreadsAsWell(larger, smaller int) bool {
	return len(m.staying()) >= larger && (m.outlivesAZone(larger) || !m.outlivesAZone(smaller))
}

// ReplicasToOpen returns how many replicas a restored or recovered generation is measured against before it serves.
// That is the fewest that the cluster has wanted since, or to want more would close shards that are serving.
func (m *Map) ReplicasToOpen(generation uint64) int {
	fewest := m.Replicas
	for latest, replicas := range m.ReplicasBefore {
		if generation <= latest {
			fewest = min(fewest, replicas)
		}
	}
	return fewest
}

// ShardsOnOneZone returns, by zone, the shards whose placements leave no majority without it. It has none if no placement could do better.
func (m *Map) ShardsOnOneZone() map[string][]int {
	if !m.outlivesAZone(m.Replicas) {
		return nil
	}
	shards := map[string][]int{}
	for shard, p := range m.Placements {
		inZone := map[string]int{}
		for _, id := range p.Nodes {
			if n, listed := m.Node(id); listed {
				inZone[n.Zone]++
			}
		}
		for zone, replicas := range inZone {
			if 2*replicas >= len(p.Nodes) {
				shards[zone] = append(shards[zone], shard)
			}
		}
	}
	return shards
}
