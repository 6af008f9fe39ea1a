package shard

import (
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
)

// apply takes entries that are committed, and synced on this node too.
func (r *Replica) apply(entries []*pb.Entry) {
	for _, e := range entries {
		r.state.Applied = raftlog.EntryID{Index: e.GetIndex(), Term: e.GetTerm()}
		var err error
		switch {
		case e.GetType() != pb.EntryNormal:
			err = r.applyChange(e.Data)
		case len(e.Data) > 0:
			err = r.applyWrites(e.Data)
		}
		if err != nil {
			// Checksums passed, so the entry is from a newer version or a bug.
			// Skipping it would make this replica differ from the others.
			panic(fmt.Sprintf("shard %d cannot apply entry %d: %v", r.state.Shard, e.GetIndex(), err))
		}
	}
	r.env.Stats.EntriesApplied += uint64(len(entries))
	r.log.Release(r.state.Applied.Index)
}

// applyWrites stores the effects that the owner decided. A follower decides nothing.
func (r *Replica) applyWrites(data []byte) error {
	reader := entry.Read(data)
	for w := &r.env.write; reader.Next(w); {
		r.state.Highest = max(r.state.Highest, w.Seq)
		r.state.Expiring = r.state.Expiring || record.Marked(w.Head)
	}
	if err := reader.Err(); err != nil {
		return err
	}
	r.state.Times = reader.Times
	r.env.Time = max(r.env.Time, reader.Times.Time)
	r.env.Store.Apply(r.state.Shard, data)
	if r.owner != nil {
		r.owner.Applied()
	}
	return nil
}

func (r *Replica) applyChange(data []byte) error {
	change := &pb.ConfChangeV2{}
	if err := proto.Unmarshal(data, change); err != nil {
		return err
	}
	group, err := membership.Changed(change)
	if err != nil {
		return err
	}
	if err := r.library().ApplyConfChange(change).Equivalent(group.ConfState()); err != nil {
		return err
	}
	before := r.state.Group
	r.state.Group = group
	r.env.Regrouped = true
	if r.role == raft.StateLeader {
		r.regrouped(&before)
	}
	return nil
}
