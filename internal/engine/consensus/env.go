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
	// acknowledgements has those of unsynced, and then those of owed.
	acknowledgements []acknowledgement
	// waiting has the replicas that can go no further until more of their own log is synced.
	waiting []*Raft

	// outgoing is scratch space, so that a message costs no allocation.
	outgoing wire.RaftMessage
}

// promises are votes and acknowledgements, a replica's to itself included.
// They count only once the shared log is synced to end.
type promises struct {
	end uint64
	// fast counts the acknowledgements of the fast path.
	fast    int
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

// compose begins a message, which is good until the next is begun. Here and in promise, a struct is
// filled in where it lies. To copy one that was just written would wait for all earlier writes to memory.
func (env *Env) compose(kind pb.MessageType, from, to membership.ReplicaID, term uint64) *wire.RaftMessage {
	m := &env.outgoing
	*m = wire.RaftMessage{}
	m.Type, m.From, m.To, m.Term = kind, uint64(from), uint64(to), term
	return m
}

// promise has an acknowledgement sent once all that the batch holds is synced.
func (env *Env) promise(shard uint32, from, to membership.ReplicaID, term, index uint64) {
	env.owed.fast++
	env.acknowledgements = append(env.acknowledgements, acknowledgement{})
	a := &env.acknowledgements[len(env.acknowledgements)-1]
	a.shard, a.from, a.to, a.term, a.index = shard, from, to, term, index
}

// Flush adds what the replicas have written to the shared log.
func (env *Env) Flush(shared SharedLog) {
	env.Batch.Flush(shared)
	if env.owed.fast+len(env.owed.library) > 0 {
		env.owed.end = shared.End()
		env.unsynced = append(env.unsynced, env.owed)
		env.owed = promises{}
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
		count += p.fast + len(p.library)
	}
	return count
}

// Acknowledge is the part of Synced that looks at no replica, and so may be done at any time.
func (env *Env) Acknowledge(synced uint64, send func(shard uint32, m *wire.RaftMessage)) {
	due := 0
	for i := 0; i < len(env.unsynced) && env.unsynced[i].end <= synced; i++ {
		due, env.unsynced[i].fast = due+env.unsynced[i].fast, 0
	}
	for _, a := range env.acknowledgements[:due] {
		m := env.compose(pb.MsgAppResp, a.from, a.to, a.term)
		m.Index = a.index
		send(a.shard, m)
	}
	env.acknowledgements = slices.Delete(env.acknowledgements, 0, due)
}

// Synced delivers all that waited for the shared log to be synced this far. It gives
// acknowledgements to send, and names to advance each shard that may have work for Advance.
func (env *Env) Synced(synced uint64, send func(shard uint32, m *wire.RaftMessage), advance func(shard uint32)) {
	progress := synced > env.synced
	env.synced = synced
	env.Acknowledge(synced, send)
	for len(env.unsynced) > 0 && env.unsynced[0].end <= synced {
		p := env.unsynced[0]
		env.unsynced = slices.Delete(env.unsynced, 0, 1)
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
