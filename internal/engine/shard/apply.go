package shard

import (
	"fmt"

	"github.com/parcelwise/waybill/internal/engine/raftlog"
)

// Apply takes entries that are committed.
func (h host) Apply(entries []raftlog.Entry) {
	for i := range entries {
		h.apply(&entries[i])
	}
}

func (h host) apply(e *raftlog.Entry) {
	if e.Term != h.state.Applied.Term {
		h.state.terms, h.unnamedTerm = h.state.terms.begin(e.Term, e.Index), true
	}
	h.state.Applied = e.EntryID
	if h.raft.Leads() && e.Term == h.raft.Term() {
		h.roster.env.Leads[h.state.Shard].Note(e.Term, e.Index)
	}
	var err error
	switch {
	case e.ChangesMembers():
		err = h.applyChange(e)
	case len(e.Data) > 0:
		err = h.applyWrites(e.Data)
	}
	if err != nil {
		// Checksums passed, so the entry is from a newer version or a bug.
		// Skipping it would make this replica differ from the others.
		panic(fmt.Sprintf("shard %d cannot apply entry %d: %v", h.state.Shard, e.Index, err))
	}
	env := h.roster.env
	if coded, dictionary := env.Raft.Batch.Coded(e); dictionary != nil {
		env.LongLog.AppendCoded(h.state.Shard, e.Term, coded, dictionary)
	} else {
		env.LongLog.Append(h.state.Shard, e.Term, e.Type, e.Data)
	}
	env.Stats.EntriesApplied++
}

// applyWrites stores the effects that the owner decided. A follower decides nothing.
func (h host) applyWrites(data []byte) error {
	env, state := h.roster.env, &h.state
	if err := state.Take(data, &env.write); err != nil {
		return err
	}
	if h.unnamedTerm {
		state.terms, h.unnamedTerm = state.terms.name(data), false
	}
	env.Time = max(env.Time, state.Times.Time)
	env.Store.Apply(state.Shard, data)
	env.Stale.Applied(state.Shard, data)
	if state.Expiring {
		h.countFromLateCommit(data)
	}
	if h.raft.Leads() {
		h.leader.ownership.applied()
	}
	return nil
}

func (h host) applyChange(e *raftlog.Entry) error {
	group, err := h.raft.ApplyChange(e)
	if err != nil {
		return err
	}
	before := h.state.Group
	h.state.Group = group
	h.roster.env.Regrouped = true
	h.strangers.movedOn = false
	if h.raft.Leads() {
		h.leader.regrouped(&before)
	}
	return nil
}
