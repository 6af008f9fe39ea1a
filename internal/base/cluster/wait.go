package cluster

import (
	"fmt"
	"slices"
	"strings"
)

// Wait is for a node's word, by replicas that can't show that their disks have not gone back in time.
type Wait struct {
	For NodeID `json:"for"`
	// Shards are in order.
	Shards []uint32 `json:"shards"`
	// Silent is set if that node is not live to the one that waits: it is down, ignored or cut off, or takes no part.
	Silent bool `json:"silent,omitempty"`
	// Accuses is set if that node is silent, and has shown that it remembers more of the waiting disk than that does.
	Accuses bool `json:"accuses,omitempty"`
	// Witness is a node whose mark has shown that the waiting disk is behind, or 0.
	Witness NodeID `json:"witness,omitempty"`
	// OtherVolume is set if the waiting disk is on another volume than it last ran on, as one that was made from a snapshot is.
	OtherVolume bool `json:"other_volume,omitempty"`
	// Member is set if only the node's member of the catalog waits, as statements have let its replicas go on.
	Member bool `json:"member,omitempty"`
}

// OnOtherVolume explains Wait.OtherVolume.
const OnOtherVolume = "A waiting node's data is on another volume than it was written to, which may have been made from a snapshot"

// DescribeWaits tells an operator who is waited for, and how to end that.
func (m *Map) DescribeWaits(waits []Wait) string {
	var parts, names, accusers []string
	var witness NodeID
	for _, w := range waits {
		witness = max(witness, w.Witness)
		names = append(names, m.NameOf(w.For))
		parts = append(parts, fmt.Sprintf("%s for %s", w.describeWaiting(), m.NameOf(w.For)))
		if w.Accuses {
			accusers = append(accusers, m.NameOf(w.For))
		}
	}
	text := fmt.Sprintf("after a reboot or a long stop, or on an old disk, %s, which may hold writes that no other node has. Start or resume %s on its own disk",
		strings.Join(parts, ", and "), strings.Join(names, " and "))
	if len(accusers) > 0 {
		return fmt.Sprintf("%s. %s has shown that a waiting disk lacks something, so unless it is from a copy of the cluster, "+
			"`waybill node do-without %s` is likely to lose acknowledged writes, and refuses", text, strings.Join(accusers, " and "), strings.Join(accusers, " "))
	}
	if slices.ContainsFunc(waits, func(w Wait) bool { return w.OtherVolume }) {
		return fmt.Sprintf("%s. %s, so `waybill node do-without %s` may well lose acknowledged writes, and refuses without --anyway", text, OnOtherVolume, strings.Join(names, " "))
	}
	text += fmt.Sprintf(", or if that is gone for good or damaged too, give up any such writes with `waybill node do-without %s --accept-loss`", strings.Join(names, " "))
	if slices.ContainsFunc(waits, func(w Wait) bool { return w.Silent }) {
		// One node can't tell a peer that is gone from one that is ignored or cut off.
		text += ". Ask `waybill status` first, as that is refused for a node that runs unheard"
	}
	if witness != 0 {
		text += fmt.Sprintf(". %s remembers more of a waiting disk than that does, and its history would prevail: if it is from a copy of the cluster, first stop it, and do without it too", m.NameOf(witness))
	}
	return text
}

const howToChoose = "They ignore each other, and both keep their data. " +
	"To choose, stop either %[1]s or %[2]s, whichever has the history to give up, move its directory away, and start it on an empty one"

// DescribeFork tells an operator that the witness remembers other runs of some nodes' disks than those have made, and how to choose.
func DescribeFork(witness, forked string) string {
	return fmt.Sprintf("the disk of %[2]s has forked: it has served, and so has another copy of it, which %[1]s remembers. "+howToChoose, witness, forked)
}

// DescribeUndecidedFork is for a disk that may only have been put back.
func DescribeUndecidedFork(witness, accused string) string {
	return fmt.Sprintf("%[1]s remembers a run that the disk of %[2]s lacks, so they ignore each other. If that disk was only put back, this ends "+
		"once both are in touch with all the other nodes that they share shards with, so bring those back first. If it does not end then, "+
		"or one of those is lost for good: ", witness, accused) + DescribeFork(witness, accused)
}

// DescribeForkedLogs is for a fork that only the replicas' logs show. That tells against neither side.
func DescribeForkedLogs(one, others string) string {
	return fmt.Sprintf("a shard has forked: one history of it is on %[1]s, and another on %[2]s. Either may be from a copy of the cluster. "+howToChoose, one, others)
}

func (w Wait) describeWaiting() string {
	const named = 8
	shards := w.Shards
	list := strings.ReplaceAll(strings.Trim(fmt.Sprint(shards[:min(len(shards), named)]), "[]"), " ", ",")
	switch {
	case len(shards) == 0 && w.Member:
		return "a member of the catalog waits"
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
