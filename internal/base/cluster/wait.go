package cluster

import (
	"fmt"
	"strings"
)

// Wait is for a node's word, by replicas that can't show that their disks have not gone back in time.
type Wait struct {
	For NodeID `json:"for"`
	// Shards are in order.
	Shards []uint32 `json:"shards"`
	// Silent is set if that node is not live to the one that waits: it is down, ignored or cut off, or takes no part.
	Silent bool `json:"silent,omitempty"`
}

// DescribeWaits tells an operator who is waited for, and how to end that.
func (m *Map) DescribeWaits(waits []Wait) string {
	var parts, names []string
	for _, w := range waits {
		names = append(names, m.NameOf(w.For))
		parts = append(parts, fmt.Sprintf("%s for %s", describeWaiting(w.Shards), m.NameOf(w.For)))
	}
	return fmt.Sprintf("after a reboot or on an old disk, %s, which may hold writes that no other node has. "+
		"Start %s on its own disk, or if that is gone for good or damaged too, run `waybill node do-without %s --accept-loss`",
		strings.Join(parts, ", and "), strings.Join(names, " and "), strings.Join(names, " "))
}

func describeWaiting(shards []uint32) string {
	const named = 8
	list := strings.ReplaceAll(strings.Trim(fmt.Sprint(shards[:min(len(shards), named)]), "[]"), " ", ",")
	switch {
	case len(shards) == 0:
		return "a node waits"
	case len(shards) == 1:
		return "a replica of shard " + list + " waits"
	case len(shards) > named:
		list += fmt.Sprintf(" and %d more", len(shards)-named)
	}
	return "replicas of shards " + list + " wait"
}

// NameOf returns a node's name, or its number if it was removed.
func (m *Map) NameOf(id NodeID) string {
	if n, ok := m.Node(id); ok {
		return n.Name
	}
	return fmt.Sprintf("#%d", id)
}
