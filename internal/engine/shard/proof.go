package shard

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/wire"
)

// A replica asks its owner how fresh it is, so that it may answer stale reads. Package stale has the rules.
// The owner's own replica asks too, and so no answer depends on its lease.

// maxQuestions bounds those that an owner keeps. More are dropped, as the network might have done.
const maxQuestions = 32

// question waits at the owner, with its answer, until the confirmation of that number.
type question struct {
	wire.Proof
	number uint64
	// lags is set if the asker had not applied the answer's index.
	lags bool
}

// Proves reports whether the replica may answer a read with a max_stale, which has just arrived. It must be flushed afterwards.
func (r *Replica) Proves(maxStale time.Duration) bool {
	env, applied := r.roster.env, r.state.Applied.Index
	env.Demand.Note(maxStale, env.ProofTime)
	if !r.mayProve() {
		return false
	}
	if r.proofs.AskAfterRead(maxStale, env.ProofTime, applied) {
		r.askForProof(true)
	}
	return r.proofs.Hold(maxStale, env.ProofTime, applied)
}

// mayProve is false if the replica's data may not be whole, or not be of the history that clients are now served from.
func (r *Replica) mayProve() bool {
	return !r.Superseded() && !r.roster.env.Owners.Closed && !r.InDoubt() && !r.silenced()
}

// tickProofs asks only if the link has nothing better to carry. On a thin one, these questions would cost a sixth of the writes.
func (r *Replica) tickProofs() {
	env, leader := r.roster.env, r.raft.Leader().Node()
	if leader != 0 && r.mayProve() && (r.raft.Leads() || env.HasSpareRoom(leader) && !env.Peers.LinksLate()) {
		if ask, urgent := r.proofs.AskAtTick(env.Demand, env.ProofTime, r.state.Applied.Index); ask {
			r.askForProof(urgent)
		}
	}
}

func (r *Replica) askForProof(urgent bool) {
	env := r.roster.env
	asked := wire.Proof{Replica: uint64(r.state.Replica), Run: env.Nonce, AskedAt: env.ProofTime, Index: r.state.Applied.Index, Urgent: urgent}
	if leader := r.raft.Leader().Node(); r.raft.Leads() {
		r.AskedForProof(asked)
	} else if leader != 0 && env.Peers.Live(leader) {
		r.roster.tell(leader, asked.Message(wire.HowFresh, env.proof[:0]))
	}
}

// AskedForProof takes a replica's question. An owner takes it only if it would take a strong read.
func (r *Replica) AskedForProof(asked wire.Proof) {
	o := &r.leader.ownership
	_, member := r.state.Group.Member(membership.ReplicaID(asked.Replica))
	if !member || !o.owns() || !o.owner.Serves() || o.env.Owners.Now.Stale || len(o.confirmations.questions) >= maxQuestions {
		return
	}
	c, commit := &o.confirmations, max(r.state.Applied.Index, r.raft.Log().Hard.Commit)
	lags := asked.Index < commit
	asked.Index = commit
	c.asked++
	c.questions, o.urged = append(c.questions, question{asked, c.asked, lags}), o.urged || asked.Urgent
	o.confirm(r.state.Replica, c.asked)
}

// answerQuestions answers those that are confirmed. All but the urgent wait for a tick, when a packet leaves anyway.
func (o *ownership) answerQuestions(atTick bool) {
	c := &o.confirmations
	c.questions = slices.DeleteFunc(c.questions, func(q question) bool {
		if q.number > c.confirmed || !q.Urgent && !atTick {
			return false
		}
		if to := membership.ReplicaID(q.Replica); to == o.state.Replica {
			o.proofs.Told(q.AskedAt, q.Index, o.state.Applied.Index)
		} else {
			if q.Urgent && q.lags {
				o.raft.TellCommit(to) // The next entry or heartbeat may be a second away.
			}
			o.tell(to.Node(), q.Message(wire.Fresh, o.env.proof[:0]))
		}
		return true
	})
}

// TellCommit has an owner tell its followers how far the log has committed, ahead of the next entry or heartbeat.
func (r *Replica) TellCommit() {
	for _, m := range r.state.Group.Members {
		if m.ID != r.state.Replica {
			r.raft.TellCommit(m.ID)
		}
	}
}

// ToldProof takes the owner's answer.
func (r *Replica) ToldProof(told wire.Proof) {
	if told.Run == r.roster.env.Nonce && told.Replica == uint64(r.state.Replica) {
		r.proofs.Told(told.AskedAt, told.Index, r.state.Applied.Index)
	}
}
