package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// Env is what the Rafts on one goroutine share: one record of the shared log for
// all that they write in a round, and all that waits for it to reach the disk.
type Env struct {
	Limits *limit.Table
	Batch  raftlog.Batch
	// Fallbacks counts the times that a replica left the fast path.
	Fallbacks uint64

	// synced is how far the shared log is known to be on disk.
	synced uint64
	// owed waits for Batch, and unsynced for earlier records, oldest first.
	owed     promises
	unsynced []promises
	// spare is a delivered list, kept for its memory.
	spare []acknowledgement
	// waiting has the replicas that can go no further until more of their own log is synced.
	waiting []*Raft

	// outgoing is scratch space, so that a message costs no allocation.
	outgoing wire.RaftMessage
}

// promises are votes and acknowledgements, a replica's to itself included.
// They count only once the shared log is synced to end.
type promises struct {
	end     uint64
	fast    []acknowledgement
	library []responses
}

// acknowledgement is complete in itself, so that a whole packet's go out without a look at any replica.
type acknowledgement struct {
	shard       uint32
	from, to    membership.ReplicaID
	term, index uint64
}

type responses struct {
	raft     *Raft
	messages []*pb.Message
}

// SharedLog is the node's log. Append copies the record and returns its position.
type SharedLog interface {
	raftlog.Appender
	End() uint64
}

// Flush adds what the replicas have written to the shared log.
func (env *Env) Flush(shared SharedLog) {
	env.Batch.Flush(shared)
	if len(env.owed.fast)+len(env.owed.library) > 0 {
		env.owed.end = shared.End()
		env.unsynced = append(env.unsynced, env.owed)
		env.owed, env.spare = promises{fast: env.spare}, nil
	}
}

// Due returns about how many things Synced would do.
func (env *Env) Due(synced uint64) (count int) {
	if synced > env.synced {
		count = len(env.waiting)
	}
	for _, p := range env.unsynced {
		if p.end > synced {
			break
		}
		count += len(p.fast) + len(p.library)
	}
	return count
}

// Synced delivers all that waited for the shared log to be synced this far. It gives
// acknowledgements to send, and names to advance each shard that may have work for Advance.
func (env *Env) Synced(synced uint64, send func(shard uint32, m *wire.RaftMessage), advance func(shard uint32)) {
	progress := synced > env.synced
	env.synced = synced
	for len(env.unsynced) > 0 && env.unsynced[0].end <= synced {
		p := env.unsynced[0]
		env.unsynced = slices.Delete(env.unsynced, 0, 1)
		for _, a := range p.fast {
			env.outgoing = wire.RaftMessage{Type: pb.MsgAppResp, From: uint64(a.from), To: uint64(a.to), Term: a.term, Index: a.index}
			send(a.shard, &env.outgoing)
		}
		env.spare = p.fast[:0]
		for _, owed := range p.library {
			if owed.raft.deliverAll(owed.messages) {
				advance(owed.raft.log.Shard)
			}
		}
	}
	if progress {
		// Advance puts back those that must wait on.
		for _, r := range env.waiting {
			r.waits = false
			advance(r.log.Shard)
		}
		clear(env.waiting)
		env.waiting = env.waiting[:0]
	}
}

// synced returns how far this node's disk holds the replica's log.
func (r *Raft) synced() uint64 { return r.log.Synced(r.env.synced) }

// awaitSync has the replica advanced after the next sync.
func (r *Raft) awaitSync() {
	if !r.waits {
		r.waits = true
		r.env.waiting = append(r.env.waiting, r)
	}
}
