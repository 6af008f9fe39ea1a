package core

import (
	"fmt"
	"io"

	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/storage/longlog"
)

// A lost replica may get a snapshot that is behind it (shard/lost.go). Its node must then add the missing entries before ReceiveSnapshot.

// Lose takes a running replica out of service, until a snapshot mends it.
func (c *Core) Lose(id uint32) {
	if s := c.slots[id]; s.replica != nil && !s.replica.Lost() {
		s.flushedReplica().Lose()
		s.touch()
	}
}

// LostAhead returns the summary of this node's replica, if that is lost and has applied more of the same history than a snapshot has.
func (c *Core) LostAhead(snapshot shard.Summary) (own *shard.Summary) {
	r := c.slots[snapshot.Shard].replica
	if r == nil || !r.Lost() || r.Summary().Replica != snapshot.Replica || r.Summary().Applied.Index <= snapshot.Applied.Index {
		return nil
	}
	if r.Withstands(snapshot.Past(), snapshot.Group.Nodes()...) {
		return nil
	}
	return new(*r.Summary())
}

// AppliedSince returns a source of the entries of writes that follow a snapshot, up to an index.
// The source reads the long log, and may run on any goroutine.
func (c *Core) AppliedSince(snapshot shard.Summary, through uint64) func() ([]byte, error) {
	const readSize = 4 << 20
	last := longlog.Mark{Index: snapshot.Applied.Index, Term: snapshot.Applied.Term}
	var entries []longlog.Entry
	return func() ([]byte, error) {
		for last.Index < through {
			if len(entries) == 0 {
				at := longlog.Cursor{Shard: snapshot.Shard, Generation: snapshot.Replica.Generation(), Next: last.Index + 1}
				run := c.long.Read([]longlog.Cursor{at}, readSize)[0]
				if entries = run.Entries; run.Status != longlog.Found || len(entries) == 0 || run.Before.Term != last.Term {
					return nil, fmt.Errorf("the snapshot of shard %d is behind its damaged copy here, and the long log lacks entry %d", at.Shard, at.Next)
				}
			}
			next := entries[0]
			if entries, last = entries[1:], (longlog.Mark{Index: next.Index, Term: next.Term}); len(next.Writes()) > 0 {
				return next.Writes(), nil
			}
		}
		return nil, io.EOF
	}
}

// RemainsOf returns the summary of this node's replica of a shard, lost or not, or nil. It also says whether that knows of a leader.
func (c *Core) RemainsOf(id uint32) (_ *shard.Summary, hasLeader bool) {
	if int(id) >= len(c.slots) || c.slots[id].replica == nil {
		return nil, false
	}
	r := c.slots[id].replica
	leader, _ := r.Leader()
	return new(*r.Summary()), leader != 0
}

// SharesHistory reports whether all that another node's replica and this node's have both applied is the same.
func (c *Core) SharesHistory(other *shard.Summary) bool {
	r := c.slots[other.Shard].replica
	return r != nil && r.SharesHistory(other)
}

// EntriesAfter is that of this node's replica, if it has one.
func (c *Core) EntriesAfter(id uint32, last raftlog.EntryID, size int) []raftlog.Entry {
	if r := c.slots[id].flushedReplica(); r != nil {
		return r.EntriesAfter(last, size)
	}
	return nil
}

// TakeLogEnd is that of this node's replica, if it has one, and heeds the sender's node as it would for Raft's messages.
func (c *Core) TakeLogEnd(from *shard.Summary, after raftlog.EntryID, entries []raftlog.Entry) (last raftlog.EntryID, waits bool) {
	if int(from.Shard) >= len(c.slots) || c.slots[from.Shard].replica == nil {
		return last, false
	}
	s, node := c.slots[from.Shard], from.Replica.Node()
	if !c.peers.Live(node) || !c.statements.table.Listens(node, c.peers.Mark(node).Disk) {
		return last, false
	}
	defer s.touch()
	return s.flushedReplica().TakeLogEnd(from, after, entries)
}
