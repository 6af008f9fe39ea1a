package shard

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// A replica that is away while the others elect a leader may be left with entries that the new leader has overwritten.
// If the others then lose their disks, its own log can't show a forced recovery that those entries never committed.
// So each new owner tells a few nodes outside the shard where the latest terms began, and they keep that (node/terms.go).
// Nothing waits for them: without their word, the recovery lists those entries as in doubt.
// See journal/bugs/recovery-applies-a-refused-write.md.

const (
	// termWitnesses is how many nodes an owner tells.
	termWitnesses = 3
	// witnessedTerms is how many terms it tells them of.
	witnessedTerms = 8
)

// tellTerms tells the witnesses. Each shard begins to look for them at another node, which spreads them over the cluster.
func (r roster) tellTerms() {
	if !r.env.Map.Formats.Uses(cluster.Format9) {
		return
	}
	past := r.state.Past()
	past.terms = past.terms.last(witnessedTerms)
	message := wire.Message{Kind: wire.Terms, Body: past.append(nil)}
	nodes, told := r.env.Map.Nodes, 0
	for i := 0; i < len(nodes) && told < termWitnesses; i++ {
		node := nodes[(int(r.state.Shard)+i)%len(nodes)].ID
		isOnNode := func(m membership.Member) bool { return m.ID.Node() == node }
		if r.env.Peers.InContact(node) && !slices.ContainsFunc(r.state.Group.Members, isOnNode) {
			r.tell(node, message)
			told++
		}
	}
}

// repeatTerms tells the witnesses again while a member is away, since a packet may be lost or a witness may restart.
func (r roster) repeatTerms() {
	if slices.ContainsFunc(r.state.Group.Members, func(m membership.Member) bool { return !r.isLive(m) }) {
		r.tellTerms()
	}
}

// TermStarts are the first entries of some of a shard's terms. All of them have committed.
type TermStarts []raftlog.EntryID

// After returns what a witness knows once it has had the body of a wire.Terms.
func (t TermStarts) After(body []byte) TermStarts {
	past, whole := ReadPast(body)
	if !whole || len(past.terms) == 0 || len(t) > 0 && past.terms[len(past.terms)-1].number <= t[len(t)-1].Term {
		return t
	}
	var starts TermStarts
	for _, term := range past.terms.last(witnessedTerms) {
		starts = append(starts, raftlog.EntryID{Term: term.number, Index: term.first})
	}
	return starts
}

// Keeps returns the last index of a survivor's log that may have committed, or WholeLog if no witness rules any out.
// The survivor's log is known to have committed up to the index committed. A witness that contradicts this has heard
// from another history, such as a copy of the cluster, and then no witness is believed.
func (t TermStarts) Keeps(survivor Remains, committed uint64) uint64 {
	first, nextGeneration := survivor.Last.Index+1, membership.FirstTerm(survivor.Replica.Generation()+1)
	for _, start := range t {
		if survivor.Last.Term < start.Term && start.Term < nextGeneration {
			first = min(first, start.Index)
		}
	}
	if first <= committed || first > survivor.Last.Index {
		return WholeLog
	}
	return first - 1
}
